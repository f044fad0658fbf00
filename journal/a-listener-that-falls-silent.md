# A listener that falls silent

A rover stopped contending at its first echo. If that listener died before its turn in the gathering, the entry died with it. CI's fault
test on 44 rovers and 34 relays had 99.3 to 99.6% of members where it owes 99%, which is two or three exclusions from failing.

| Option | Cost | Verdict |
|---|---|---|
| Every rover takes a second seat | Twice the contests and polls, in every run | Not built |
| Contend again after one missing echo | With 10% loss, a tenth of a camp's rovers with one seat return in each block | Not built |
| Contend again after two | A seated rover goes on listening to the echoes | Chosen |

A listener echoes in every block of the entries, and a dead one's radio sends filler there, so the rover has the news for no air time.
A post hears a cell alike for any number of speakers, so contending longer shows nothing.

| | Before | After |
|---|---|---|
| Members, seed 1 | 12,059 of 12,114 | 12,104 |
| Members, seed 2 | 12,038 of 12,090 | 12,083 |
| Members, seed 3 | 12,013 of 12,068 | 12,062 |
| A rover listens for, seed 1 | 23.9 ms | 24.5 ms |
| Members in camps of 40 with 10% loss | 99.74% | 99.73% |

The seeds are `generate canyon --stations 44 --runs 400 --moves 1` with `python3 -m faults draw`, played by `simulate` and judged by `check`.
The camps are the example `phases` with `--seed 1000 --rovers 200 --km 7.5 --fleets 12 --runs 12 --camps 40 --loss 0.1`.

A listener that dies in the last blocks of the entries, or in the parcels, still takes its entries with it.

## A second seat after all

That gap showed as soon as the fault test killed a relay at the centre in every run: one play had 375 of 379 members, and failed. So a rover now
also seeks a second seat, but only until it hears of a cell that has given out more than 8. The phase is sized for camps, and a quiet cell has time to spare.
It never contends in a cell where it has a seat, so a camp with one cell pays nothing.

| `phases --seed 1000`, 1,000 runs | One seat | Two where quiet |
|---|---|---|
| Members, with 5% and the root failing in mid-run | 99.59% | 99.82% |
| A rover sends for | 1.8 ms | 2.7 ms |
| Echoed, in camps with 10% loss | 98.94% | 98.94% |
| Commits in camps, with no loss | 99.60% | 99.54%: one more run had too few votes |

The air time is unchanged. The first rule stays for crowded cells.

## Whether one rule would do

With the [leader's law](a-leader-in-each-contest.md) we took each rule out in turn. These are 256 runs of camps of 40, with 5% of the stations failing in mid-run.

| | Members |
|---|---|
| **Both** | 99.72% |
| No second seat | 99.67% |
| No contending again after missing echoes | 99.61% |
| A second seat in crowded cells too | 99.47%, and one run lost |

The echoes serve camps, and the second seat serves the quiet cells for which it was added. Both stay.
