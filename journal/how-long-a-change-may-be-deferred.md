# How long a change may be deferred

## The problem

A voter fails in the run that names a change. The others cannot tell whether it voted, heard the commit and changed over, so every later proposal must name that change. If it shuts out a voter, the rest may be no quorum for it. The name is then [deferred](bugs/a-named-change-stopped-a-bare-quorum.md), and runs go on in the old epoch.

An independent test left three leads on this. We played or traced each.

| Lead | Found |
|---|---|
| A theft commits unheard by a bare quorum that has the stolen relay, and that side goes on | Real, in the model of commands and with the search's nodes. The minority that heard the commit would tell a repeated `fleet stolen` that it is in force |
| A deferred replacement held up a theft while runs counted the thief | Real. `fleet stolen` failed with advice that could not help, and `fleet force` was refused, since runs committed. After the replacement's last run nothing was deferred any more, by accident, and the fleet stopped |
| A change began after its last run | Real, and it must be so. A run may have committed it in time. With no commit between, the result is the same as if one had |

## The options

| Option | Verdict |
|---|---|
| Drop a name once a quorum has committed without it | That shows that no run has committed in the new epoch. But stations that have begun it have erased the old keys, and are stranded |
| Let a theft overrule the name, and count as a child of both epochs | Stations that have begun the change could follow it. But the theft must undo the replacement to keep its quorum, and the change may meanwhile have got a quorum and passed the vote on. The old hardware would then count among voters that it never was. Not built |
| Keep the old keys until a run commits in the new epoch | It makes the first option safe. Every driver would hold two epochs, and a thief would get both. Not built |
| Name such a change only with one holder to spare | It takes one more failure, and refuses replacements just when they are needed |
| Defer nothing | One relay that fails at the wrong moment stops a quorum |
| **Defer by what lateness costs** | Chosen |

| Change | Deferred | Why |
|---|---|---|
| A theft | Never | Any commit that names it then proves that no later run counts the thief. A quorum that needs the stolen relay is none |
| A new season or period | Up to its last run | No run with a result then comes between its time and its start, so the [signed bounds](counting-rests.md) hold |
| Any other | For as long as it takes | New hardware is as good late |

A theft behind a deferred change cannot be made safe without the operator's word that the absent relays are gone, which is what `fleet force` asks for. So that is now allowed while a deferred change lacks its quorum, and it carries every listed theft. A waiting command and `fleet status` say so as soon as they see the deferral.

An ordinary change can carry a theft too, and can be deferred. So the commands call such a thief out only once a run has committed in the new epoch.

## What it costs

A bare quorum that needs the stolen relay stops, if another voter fails in the run that names the theft. It goes on when one more voter is on, or with `fleet force`.

## Tests

- `no_run_counts_a_thief_whose_theft_may_have_committed`, and the control `TheftIsDeferred` in `crates/search/tests/commands.rs`. That model now also has a replacement, on which it checks that no quorum stalls.
- `a_command_is_named_and_committed_only_by_a_quorum_that_it_keeps` plays 36 runs, where it played four. Its named change is now a replacement, and was a theft.
- `tests/epochs/held_up.rs`, on real processes.
