# The operator keeps only a key

**The problem.** Up to 0.14.0 the operator's folders were a database of every epoch ever made. Any of them might wait, cancel another, be erased or be taken back, so each command had to guess which the fleet would play.
A backup that lacked one epoch could not report a theft, and the cure was a visit to every station. About 12 of 28 failed seasons concerned changes, and a theft behind a longer period exited 0 and never took force.

**The decision.** A command reads its parent from the station of `--via`, and makes one child of it. What the next epoch needs beyond the roster is the **ledger**: the key tree's leaves, leases and grants, each id's former role, the rosters that may have the vote, and the last four timetables.
It is signed with the announcement, and every station keeps it. The station's side is in its own entry.

## Where the ledger lives

| Option | Result |
|---|---|
| In the operator's folders, as before | An old copy gives a leaf twice, or makes forks that no station can climb |
| Derived from the roster | The roster has only each id's present hardware. The leaves of replaced hardware, and when each fork changed, are not in it |
| Written to the station of `--via` alone | That station may be the one that is lost, and nothing vouches for the file |
| Renew every fork at each change | Needs only the leaves, but a fork is 22 bytes and there is one for each station. A theft among 800 would take some 25 runs to spread (arithmetic). It is kept for one case: a copy that lacks an epoch of an earlier release |
| **In the announcement** | Chosen. It is abridged like the rest, so only its difference travels |

| Whole announcement, 14 rovers and 15 relays | 0.14.0 | With the ledger |
|---|---|---|
| A rover's theft | 528 bytes | 567 |
| Then a move that adds 21 relays | 1,436 | 1,600 |

So a move that is near a multiple of 750 bytes takes one more run. One test met that. Among 800 rovers, of a theft after 1 to 100 others at most 675 bytes travel (80 trials, rovers and relays), against the 650 that was recorded before. A run carries 750.

## What the folder still notes

`given.json` has the highest number and leaf that the folder has given out. An epoch that loses, or is erased, may have given a folder to hardware, and without the note the next would give the same leaf to other hardware.
The note is not needed to make a change. **Two copies cannot see each other's losers:** if both make new hardware on one parent, the loser's folder has the winner's leaf until the crew erases it, as the repeat tells them to.

## A theft reads no scenario

`stolen`, `replace`, `retire`, `rename` and `season` change the parent's roster directly. Before, each rebuilt the roster from the kept scenario, which took checks of file times, and advice for each way in which that could be stale or edited.
`add` and `move` need the floor, which no station has. They take the latest scenario that the parent descends from, and overwrite in it all that the parent states. If a relay has moved since, the floor may have too, and they ask for `--scenario`.

## Waiting

| Option | Result |
|---|---|
| Every command returns only after a commit | Half an hour at the usual period, and for ever on a stand-in whose clock the same shell steps. It stays `--wait` |
| A second change is merged into the one under way | That voids the folders that the first gave out. It is kept for a theft after a rover's theft, before any run has started: that gave out none, and three rovers stolen in one night would otherwise take six runs to shut out |
| **Wait for the other, then sign** | Chosen. A theft goes ahead only of a change that would begin later than it can |

**The cost:** a theft that comes just after another change takes four or five runs, where 0.14.0 took three. At first it could take eight, since waiting commands raced for each turn. Now a waiting theft holds a lock that the others yield to.

A command first hands over its folder's last change if the station lacks it. Otherwise two commands at two stations, seconds apart, would be rivals, and one that had exited 0 would lose.

## A theft names hardware

`stolen 8` twice may be a repeat, or the theft of the spare that the first made. The folders and stations are the same in both cases, so the words must differ. A theft now means the hardware that has the id in force, or that any other change under way brings, and `--joined` names it outright.
Once the first is in force, the same words shut the spare out. That errs toward a needless spare. The old rule asked whether the spare had been seen in a run, and erred toward leaving a thief in.

## Wrong guesses

- That the period is `period_s`. It is the least multiple of that which holds a run, so a fleet with `period_s = 1` changed its period whenever its run crossed a second. The period that is kept is the real one, and such a fleet cannot grow past it.
- That a theft which goes ahead may say that the other change "is dropped". If its station is cut off, the other begins instead. The judge of 0.14.0 believed the same words, and so failed seed 914000117, where the fleet was cut just after such a theft. The crew of `faults/season` now waits to see which of the two commits.
- That one clear part of the period is enough. Sparing only the parent put the third timetable on the first, where interleaving would have spared both.

## Seasons

New seeds on real processes, with no fault spared, on a machine whose load was 2 to 15 times its cores. None had a rest, and none has been played since the last fixes below.

| Stations | Seasons | Passed | Cause of a failure, and its seeds | State |
|---|---|---|---|---|
| Before their state machine; 9 of them held to 99% of progress, and 7 short | 16 | 14 | A command that was waiting failed when its station's socket was remade (206, and one of 150000008 and 9) | Fixed: it tries for 10 s |
| With it (768e323e), seeds 150000101 to 111 | 11 | 2 | A station caught up with one epoch in the last run before the next, and sat that run out (103, 104, 109, 111). Commands that queue make a change every second run | The last beacon carries the next epoch again |
| | | | Bare MQTT sent no date, and got `unknown` after a lost log (101, 103, 104) | The season's client dates its inputs now |
| | | | A run aborted with `fetching-book` after one rover's fault (101, 105, 111) | Not traced further |
| | | | A command that had waited found its station without the time, in mid-changeover (102) | Fixed: it waits for that too |
| | | | A correction was refused as of an old season, after an old image (108) and after a gateway's old state (110) | Not traced further |
| | | | An input with a receipt ended `unknown`, after a lost log and a restart of the whole fleet (101) | Not traced |

## Twenty seasons after those fixes

On cdd64b6b, seeds 150100001 to 150100020 were played ten at a time, with no fault spared: `python3 -m faults season SEED`. **Eleven passed.**

| Failed by | Seeds |
|---|---|
| One to five owed commits that were missed, and nothing else | 002, 004, 005, 008, 014, 016, 018, 020 |
| The same, and a new season that was late at one station | 012 |

No input's fate, sum or order was wrong. The missed commits are not traced. 0.14.0 passed 52 of 60, though its seasons had other commands, so progress is worse than it was.
On the same commit, `search --changes --cells --first-seed 5000 --seeds 200` had no failure.
