# The chain and the carrier, tested from outside

[One chain of epochs](one-chain-of-epochs.md) and the fenced carrier were played on real processes, by a driver and a checker in Python that share no code with them.
Those scripts are not in this repository. No result, sum or fate was wrong. **But a change can fail to take force, and three runs are often four.**

## What was checked

| Promise | Check |
|---|---|
| A run ends at its deadline | No outcome is told before the channel's clock has reached it |
| One result for each run | All reports of a run agree, none changes, and each run follows the last committed one |
| Exact sums | `top` lists every member's tally. Each is the sum of the inputs that clients sent, and `sum` and `season_sum` follow from them, across seasons |
| No input lost, doubled or falsely told | Clients keep the rules of "exactly once". Each fate is compared with the tallies |
| A theft or a replacement is in force within three runs | The first run that `fleet` prints is at most the third, and no run from it on counts a stolen rover |
| No run is lost to a change | A run commits if the air and every relay are sound, and at most two rovers are down |
| A station that was away catches up | After 17 or more calm runs, every rover is a member and has every result |

## Method

All plays are on the default fence and the virtual clock, on a busy machine. Three rovers have clients at least six times as busy as the rest. Faults strike at any block: kills, losses of power,
pauses, failing disks, wipes, rollbacks, cuts, and strikes on the central relays. A seed does not replay a play exactly, since clients and keys are not seeded.

| Plays | Rovers | Runs decided | Inputs | Changes | Wrong answers |
|---|---|---|---|---|---|
| 7 with faults alone | 12 to 43 | 830 | 48,555 | 0 | 0 |
| 4 with changes alone | 12 to 20 | 280 of 280 | 9,891 | 41 | 0 |
| 13 with both | 12 to 20 | 998 of 1,079 | 31,695 | 209 | 0 |

The changes were `fleet stolen`, `replace`, `add` and `move`, and with `provision` and `rekey` seasons, periods, take-backs and epochs by hand. Each went to a random rover that had just
committed. The last three plays were at 8b2b2965, and the others on a build from half an hour before. Five more plays were lost to faults of the driver, and were not judged.

As controls, an input that was changed by 1 in a record and a sum that was changed in one report were both caught. About 30 scripted cases and 16 bad inputs used the commands as the manual gives them.

## Finds that are open

| Find | How to see it |
|---|---|
| **An announcement can stay at the rover that was given it, with no cut.** That rover begins the epoch alone, and the change waits for the next epoch | Hand changes to different rovers one run apart. It struck 2 of 81 changes at 8b2b2965, and 1 of 144 scripted trials. In each sighting another announcement was under way. The cause is not found. `Freight` ranks announcements by their hashes, which is a guess at it |
| The same follows if the station of `--via` is cut off until the first run | `fleet stolen fleet 3` via rover 5, and cut 5 off for two runs. 14 runs after the cut healed, 3 was still counted and 5 was not. No alarm names the cause. The same command via another station mended the like case of a killed rover |
| A theft or a replacement that follows another change by one run takes four runs | It waits its turn. After a move of 300 m, a replacement took five |
| A move that sends every relay elsewhere is in force three runs later | Every run then aborts while the relays and rovers stand where they were |

## Finds that are fixed

| Find | Now |
|---|---|
| `fleet stolen` started a season that `rekey` had refused. It printed only "retired: station 3", and `season_sum` fell from 4,095 to 0 | It refuses, and names the folder |
| While an epoch by hand waited, `fleet stolen` failed and left eight epochs behind, which blocked other changes | It makes none, and prints a `provision` that works |
| `fleet` took a relay that had been cut off for three runs as its `--via` | It refuses |
| An epoch that was erased before any station had it blocked `fleet stolen` | It is taken back. One that the station holds still blocks |
| `--wait` never returned via a relay | It returns |
| The sixth replacement of 12 rovers, with the new hardware still off, stopped every run with no warning | It warns. The runs are still lost |
| Missed results went oldest first. Two rovers learned none of their last five in 18 calm runs, while rovers with new stores learned old ones | The latest goes first, since bb9b0ff5. Two plays since then left one result unlearned |

The first six were fixed by 173f19a8, and each case was played again on that change.

## What held

- A rover was off through a theft, a new season with a new period, and a move. It was a member in its sixth run back, learned every result, and had each order once.
- A replacement that had been counted was taken back, and the old hardware came back with the id's whole tally.
- Of three `fleet stolen` at once, two took effect and one was refused.
- Fifteen bad inputs got a clear error. A survey with no rows made an epoch, with a warning.

## Alarms that were the checker's

- A receipt names an earlier first run once a station has taken back a wrong clock, as the manual says. The checker took it for a second input.
- The checker tried only 20 doubtful inputs at a time. Replacements leave more: new hardware called 310 inputs `unknown` that a run had counted from the old, though it was asked with their receipts.
- Run numbers skip after a change of the period, even with `--via`. The driver took them for lost runs and early outcomes.

A rover that the channel refuses for its old timing says `pending` at a deadline. That, and the delays of added rovers, were counted and not traced one by one.

## Not tried

More than 43 rovers, and so announcements near 1,500 bytes; moving rovers; lossy or shadowed air; unfenced schedules; `--without-old-quorum`; clock steps or random orders during changes; GPX and GeoJSON files;
folders of earlier releases; and anything about hiding or blind relays. The real clock played one scripted case.
