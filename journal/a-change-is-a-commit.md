# A change is a commit

## The problem

[Changes in the core](changes-in-the-core.md) left the clock as the trigger, with a confirmation before it: a commit, or four fifths of the fence. Three things showed that this was not enough.

| Seen | How |
|---|---|
| Two rivals both began, in 4 of 1,000 seeds on a fence and 15 of 400 with none | `search --changes` |
| A relay followed the beacon of a new timetable only if its last run had not committed, so posts learned whether a quorum of rovers was there | By reading |
| A rover that came back for the last run before an epoch committed it, and stayed behind. That was six of nine failed seasons | [Traced](judging-a-fence-that-votes.md) |

Relays now vote, so a commit shows nothing of the rovers and needs none. [The rules](../crates/core/src/change/README.md) are five.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Does an epoch keep a first run? | None, as the model has. Or a bound | A bound. Keys are chains that need a start, `provision --first-run` keeps its use, and a calm fleet begins exactly then, so tools need no change. No clock begins anything that goes over the air |
| Must every later proposal name the same command? | Always, as the model has. Or until it cannot have committed | The second. A snapshot can outlive every holder of its command, in an acceptor's memory, and no run would commit again. The header has the run that first named it, and a sound quorum with older snapshots drops it |
| How does gossip show who holds it? | The courier's roll. No sign at all. A bit in the entry | The bit, as a reserved lag, so no frame grows. The roll takes many runs. With no sign, a command that most cannot open would stop the census. Neither was built |
| Is shut-out hardware a member of the run that commits? | No, as the model has. Or only no voter | No voter. Relays know rovers by alias alone, and a rover that stayed out of its own accord would lose its last inputs at a `replace` |
| When does a part that missed the commit leave? | At once. When it has heard the epoch delivered. When most of it hold it | At once if the part spans one reach, after one run for a short epoch, and by the last for a long one, which is whole near its source first. The last alone was built first, and cost a small fence a second run after a heal, in season 1003 |
| Does a rover pass on what it has heard? | Yes, as before. Or only what the operator gave it | The second. One that walked across a break would start a new timetable there |
| Does a theft wait for a change that is due with the same run? | It did, for four runs in all | It goes ahead if no other station has that, which is then dropped. Otherwise it still takes four |
| How is the vote forced? | Replace every missing relay. Take their votes, under a number that no epoch has, so that they return by a joint step. Choose the voters, with no old quorum | The last. It reuses `fleet voters`, keeps the fence and the timetable, and nothing returns unasked |
| How do the relays that a move retires vote? | In one change, with no keys for the next. In two | Two, and only if the rest have under a fifth to spare. The first passes the vote on |
| What is a rest's number? | An abort with a reason. No run | No run, as the skips of 0.14.0 were. The log still steps through it, and the API hides that |

## Wrong guesses

- **That a station with an epoch by hand waiting should still take an announcement under the old operator key.** It would let a rover catch up in between. But that key may be the reason for the visit, and a test of exactly that failed.
- **That new hardware loses nothing by waiting.** A spare that is switched on after the commit must listen for one run. A move's new relays wake one hop a run. `--wait` and `rekey --catch-up` lift that. A roaming rover needs no wait, since only an invitation under its own keys makes it speak.
- **That the rehearsal of a move needed no change.** It counted the relays in their crates among the voters, and refused every long move.
- **That a theft can always go ahead of a change that is due with the same run.** The old case of a theft behind a longer period showed otherwise. Two rovers of one camp handed in one each, the other got the cell, and was committed a run before the theft arrived. The command had exited 0.
- **That any station can hand in `fleet force`.** A rover may have no cell, and one with a newer snapshot than a stalled fence spent every cell on that. It then began the epoch alone. The command now takes only a fixed station.

## What is left

- In the first run after a heal, a part that missed a change still transmits in its slots. With 8 such relays of 28 the run aborts with `too-few-votes`, and the next commits. That they drown the other part is inferred, not traced. They could keep quiet once they hear frames that they cannot open.
- An epoch by hand, and one that was waiting under 0.14.0, still begin by the clock. So the folder code keeps several waiting epochs.
- A command never expires. One that was given to a rover which then went off takes force when that is back, if its parent is still in force.
- `rekey` and the `fleet` commands cannot see which command a proposal names. If one displaces that at a station, the others bring it back.
- A station whose runs do not commit believes any beacon. A thief who transmits can so start an uncommitted command on the small side of a break.
- The search has its own driver. It plays neither the daemon's files, nor the firmware's flash, nor epochs by hand.
