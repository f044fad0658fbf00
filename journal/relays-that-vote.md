# Relays that vote

The rules here for lost disks have since given way to [a voter's mark](a-voter-s-mark.md).

On a fence the fixed stations are the voters, and rovers are clients. [The protocol](../docs/internals/protocol.md#the-snapshot) has the rules as they stand. They were first checked as a model, which the second half of this entry
records. That model now calls the core's own `Epoch::draft`: `cargo test -p quiet-mesh-search --test voting`.

## What was built

| Question | Choice | What lost, and why |
|---|---|---|
| How does an epoch name its voters? | Every fixed station, with the memberships that rovers have. One that has no vote has a gap in its membership | A list in the trailer of the announcement. Gaps already travel, and already say who was among an earlier epoch's voters |
| How does a stored header say who voted? | A spare bit of its quorum. Every old header, floor and announcement then reads as "the rovers", which is all that a conversion needs | A new format. Headers lie in the middle of records, so no field could be added |
| How do rovers hand the vote to a fence? | By rule 11, for an upgrade and for a fleet that gains a fence alike. A quorum of entries shows their last commit, and ends their voting | A joint step, for which rovers would need the poll |
| How does a fence hand it back? | The epoch begins an era. Its first run needs a rover that committed the change, or every rover. Any later run of the old fence is void | A joint step, since no relay is left to vote. A quorum of rovers alone may all have slept through the last commit |
| Where does a relay save? | One record, which is part of the log, and so is in both files. It casts no vote if the second has missed the write | The snapshot's two copies, which a start compares by the rover's lineage. A parked rover has both kinds |
| Is a relay with a lost or restored store behind? | No. The second file has every vote | The model's rule, by which it is. A restore of every store at night would then have waited for every rover |
| Since when is a wiped relay behind? | Since the run of its keys, which outlive both files | Since its start, as for a rover. A fence that was off for one run would then never recover from the rovers that heard its last |
| What if nobody heard the last run? | Every rover is enough, if a quorum of relays is behind. That gives up only runs which nobody was told of | A quorum of rovers, which undoes a night shift's runs. Or nothing but a forced change, as the model had it |
| What if every disk goes back unnoticed? | A rover that has committed a later run stops the draft, and hands its snapshot in | Going on, as rule 4 would have it. The commit then shows that rover, but only once the assumption has failed |
| How is a converted relay told from a wiped one? | A mark in `identity`, which its first start under this release makes | The store's format. Relays of early releases had no store, and a wiped one writes another |
| Which relays get the vote at an upgrade? | All, less those of the last epoch that brought over a quarter of the fence. Those join by a joint step | All of them. A fleet that was upgraded in mid-move, with 17 of its 31 relays in crates, never committed again |
| When do fewer voters take over? | Once they have three quarters of the margin that they could have | Today's rule, that they can spare as many. A smaller set never can |

**What rested on the rovers' votes.** A client no longer saves the proposal, and three things had leant on that.

- It showed a slow disk in time to abort at the deadline. The save of the entry does that now.
- A claim names an entry more than 60 runs after its last commit only by its snapshot. So a rover that has not committed for that long still saves the proposal.
- A rover that is killed between the proposal and the deadline could learn that run's result by itself. It now needs another rover for that, so a lone rover's last run may have no result anywhere. Its input is counted all the same.

A copy's caveat has gone on a fence, where it cost a rover with no serial the first run of each shift. The record of runs that a rover may have endorsed stays, since it keeps a wrong clock from making a log forget an entry.

**Wear.** A relay writes three times a run: before it enters, before it votes, and at the deadline. With 24 rovers, a census, orders and sites, that came to 76 kB a run over both files, or 11 MB a day, by `/proc` over 300 runs.
Each file grew by 5 kB a run, and is rewritten at three times its live size plus 1 MiB. It was not measured with 800 rovers.

**Wrong guesses.** A relay was at first behind only if it found neither file. A season then wiped every relay and put old stores back, and five tallies fell. Now only the second file proves a vote. The quorum of rule 11 was first counted by alias, which stopped being sound once aliases lasted for life. A claim now says when its rover joined, while rovers may still have the vote. And the check that a new epoch keeps
a quorum went on counting rovers against the fence's voters, so it refused every change.

## The problem

Rovers voted, so nothing committed while most of them were off, and relays had to fetch the snapshot from a rover. The design that cured this was put together from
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
Each of the cases must also reach a goal, such as a commit with no members, or one that has moved the vote. They have 2 to 4 relays, up to 3 rovers, 4 runs and 3 faults.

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

The acceptors' lock is taken as sound, which `fence_proofs` checks. So are clocks, and rovers' disks. There are no clones, thefts, orders, receipts
or keys, only one ordinary change and one forced one, and no time, so nothing of "no plan waits for a disk". A rover's log is not there, and the two controls for its outcome do little more than restate rule 3.
An unnoticed old disk beside two lost ones is beyond the spare, and was not tried. Rules 1 and 11, and whom to count, are the core's. The others are the model's own, and `search/tests/model` plays the real nodes with relays' disks lost and stalled.
