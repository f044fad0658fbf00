# Relays that vote: a model check, and an order in which to build it

No station follows these rules yet. `cargo test -p quiet-mesh-search --test voting` checks them in about 20 s of one core.

## The problem

Rovers vote, so nothing commits while most of them are off, and relays must fetch the snapshot from a rover. The design that cures this was put together from
several models, and mended by reading. None of the mends had been checked, and a mistake in them undoes committed runs.

## The rules that were checked

The numbers are the design's. Its rules 7 to 10 are about air and keys, and are not here.

| | Rule | Left out, it gives |
|---|---|---|
| 1 | The configuration names the voters. They have today's quorum with its spare disks, and change by a joint step | A run undone with no spare. Two results with no joint step, or if the vote moves before that step is known to have committed |
| 2 | A relay saves the proposal in both files before it votes, and can be behind. It enters under one list of acceptors a run, and under none in the run of its start | A run undone, for each of the five |
| 3 | Rovers do not vote. Each finds itself counted or excluded in the proposal, and saves its outcome before it tells it | A commit that shows the rovers, or a wrong outcome |
| 4 | Whether a run commits follows from the relays alone. A proposal is never refused, and one with no members steps no state | A commit that shows the rovers, or a stall |
| 5 | If the acceptors lack the newest snapshot, the gather carries it in place of the rows. Rovers can hand it in too | A run undone, or a stall |
| 6 | Rovers hand in the algorithms' state, unchanged if an algorithm has failed. With none, the proposal repeats the last with no members | A result on a wrong state, or a stall |
| 11 | Converted relays have never voted. Their first proposal also needs a quorum of rovers, and the newest snapshot that those name | A stall with one relay down, or a run undone |
| | The vote may be **forced** on the survivors. That outranks every rival, and lists the runs that it undoes | Two results, or a run undone |

Each step of the model is a whole phase: any relays and rovers enter under a list, and any save its proposal or hear it. That takes in every cut and every loss.
Two things are judged between runs, by playing ahead: that no choice of rovers changes whether the same relays draft, and that three calm runs count a shift of any one rover.
Each of the 15 cases must also reach a goal, such as a commit with no members, or one that has moved the vote. They have 2 to 4 relays, up to 3 rovers, 4 runs and 3 faults, and 1.9 million states in all.

## What it found

The rules hold with these five changes. The first three are controls in the check now, and the last two are histories that it must still find.

| As first written | The history | The mend |
|---|---|---|
| A relay that is behind counts once all are present, as a rover does | Every relay loses its disk at night. All are present, so they commit on an empty snapshot with no rover on, and the morning's rovers hold an older one that never comes back. While rovers vote that cannot happen without them | Being all present is enough only while fewer than a quorum are behind. Otherwise the run needs a rover that heard the very last proposal, or a forced change |
| Rovers can hand in a newer snapshot | After a joint step, a rover has a proposal that names the new voters alone, and those have not. They then commit only if that rover is on, which rule 4 forbids | Take a rover's snapshot only if an entrant is behind, and the relays alone cannot draft |
| Force the vote once a quorum of the voters is destroyed | An ordinary change had moved the vote to a relay that is only out of reach, and the operator had not heard. Both go on committing | Every relay that is not among the forced voters must be off, whether or not it is known to vote |
| Forcing is also for relays that are switched off | They are switched on again together, out of reach of the survivor, and are a quorum. Two results for one run | None in the protocol, since they cannot tell this from a loss of power. Give each the change, or wipe it, before it is switched on. The forced runs do stand once the two sides meet |
| Whether a run commits follows from the relays alone | Not for the first commit after the conversion, which needs most rovers. Nor for a recovery from a rover's snapshot | None. Let neither proposal carry a change, since a change is what posts can see |

Two more things came out of writing it down.

- **A forced change cannot list the runs that it undoes,** since the survivors have not seen them. It can only give the range from its base to itself. A list of the runs that they know of is empty, and fails.
- **A repeat needs the state from before the last step.** So a relay keeps the last proposal that had members, and that one's state, through any number of empty runs. If empty runs stepped the state, one night would put it out of reach.

**Wrong guess.** The first mend for the second row took a rover's snapshot whenever the relays alone could not draft. The check broke that in six steps, by the history in that row.

## What it leaves out

The acceptors' lock is taken as sound, which `fence_proofs` checks. So are clocks, and rovers' disks: the rovers' quorum in rule 11 is a plain majority here. There are no clones, thefts, orders, receipts
or keys, only one ordinary change and one forced one, and no time, so nothing of "no plan waits for a disk". A rover's log is not there, and the two controls for its outcome do little more than restate rule 3.
An unnoticed old disk beside two lost ones is beyond the spare, and was not tried. The model shares only `quorum_of` with the core, so it checks no code.

## An order in which to build it

Each step leaves the census working, and can land alone.

| | Step | Where | Checked by |
|---|---|---|---|
| 1 | Relays save each sealed proposal and its state, in both files, and load them at a start. Nothing rests on it yet, but a restart no longer fetches the snapshot from a rover | `Replica` gains bytes. `Node::take_part` and `close` stop at `is_rover`, and the saver needs a record for relays | The simulator's wipes and rollbacks, of relays |
| 2 | A relay's row in the gather becomes its entry: its snapshot's version, whether it knows that committed, and its disk. It is made under the closed list, and not if `is_barred` | Today listeners report a station's row for it, with no bytes: `Attendee`, `RowNumbers`. An entry must come from the relay itself, under its own list's name, so guards need turns inward | `no_length_…` and the audit, since no rover may change that row |
| 3 | The gather carries the snapshot from relays, and proposals may have no members. A repeat replaces `SealedState::Missing`, and a proposal is cut but never refused | `Member::offer` moves to `RelayState`. `Replica::draft`, `state_after` | A shift change with no overlap, with `sites` |
| 4 | `Electorate` can name relays. `Epoch::draft` gets the first two mends, and `Entrant` comes from step 2's rows. Rovers still vote | `chain/header.rs`, `snapshot/quorum.rs` | This model, calling `Epoch::draft` in place of its own `draft_on` |
| 5 | Relays vote: `Tally::add_vote` takes the relay's own number once its save is done, and `Count` its rows. The configuration says who votes, and the conversion flips that with rule 11 | `RowNumbers::of_votes`, `Drafter::is_quorum`, `Carrier::cast_vote`, `crates/upgrade` | `search/tests/model` on the fence, with relays' disks among its faults |
| 6 | The poll goes, with the heartbeat, raises and invitations before it | `take_votes` in `timetable/blocks.rs`, `Vote`, `PollInvitation`, `Turns::Admitted` | The audit, and the air's figures |
| 7 | The forced change, with its range, and a command that says which relays must stay off | `change/`, the operator's commands | The forcing cases here |

Step 2 has the trap. A guard has few turns or none, and today it needs none, since a listener speaks for it. A vote or an entry that another relay passes on is safe only if the voter itself has
sent it under that list or for that digest. So each relay needs a slot of its own after the naming, and another after its save. The second block of the first watch and the heartbeat have those slots, but are sealed for no list and no digest today.
