# The eased tests, put back

**Found by** an independent reading of the tests that changed between 0.7.0 and 0.10.0. This entry has those of the simulator and the model. Each was first played at its old bound, to see what the easing hid.

| Test | Eased to | At the old bound | Now |
|---|---|---|---|
| Three camps, with nothing down | 114 of 120 | 120 count | All 120 |
| Unsounded rough ground, in run 19 | 97% of those owed | All count | 99% |
| The plain rule, with stations down from the start | 98% | 99.6%, and 99.2% in camps | 99% |
| The same, as they die in mid-run | 98% | **98.3%** | 98%, and 99% is expected to fail |
| Ten floods before a run | 97% each | **One counts 97.0%** | 99% of all ten, and 99% of each is expected to fail |
| Ten floods in mid-run | 97% each | All pass | 99% each |
| Thirty missed results of 3 KB | 48 runs | They come in 32 | 32 |
| Those of 16 KB | 160 runs | **15 come in 32** | 160, and 32 is expected to fail |
| The model's deputies sleep through a gather | One lapse | 12,387 states, with no breach | Two |

The test of floods had a second fault. It counted every member against the rovers that were owed, so one that was counted by luck made up for one that was left out. It now counts only those that are owed.

## Floods

Each flood is played in a fleet's first run, with a tenth of the frames lost. We played the three worst for three more runs.

| Flood | Left out of run 0 | Of runs 1 to 3 |
|---|---|---|
| Near the end of a floor, with two listeners beyond it | 14 are not members | 0, 2, 0 |
| At a bend of the winding floor | 123 do not commit: the last 2.5 km | None |
| At the bend before it | 4 do not commit: the last 50 m | 3, 4, 5 |

So the large loss is that of a first run alone. The small one lasts, and is at the far end from the centre, so the motion probably arrives there too late after its detour. Neither was fixed then.

Since the fence is [crossed twice](bugs/a-flood-in-a-crossing-lost-the-run.md), every rover commits on both floors, also with k = 2. One flood of ten on the straight floor still leaves out 7 members of 481. They stand within 80 m of each other on its shore, and are counted if no frame is lost.
A third round of raises might mend that, for 12 ms. It was not tried.

## The other shortfalls

These were played again on the fence for k = 3.

| Case | Then | Now |
|---|---|---|
| A basin of 8 km², with no fault | 795 of 800 | 800 in each of three runs, on a floor 2.8 km square. It is off the list |
| A bad batch | 97.97% | 98.3%, where the rule serves 98.4%. So it takes more relays, and the carrier is not at fault |
| A flood on `sinr` | 84 to 92% | 98.8% from seed 20100, and 93.0% from 9200. One run of those 32 is lost, which was not traced |
| A daily drift of 3 dB, with two relays down and a tenth of the frames lost | 93% | 91.7%. With neither fault, a quarter of a day counts 99% |
| An unsounded fence under shadowing of 0.15 | | Its first run is lost |

## The model

Its deep cases on the fence strike only before seven kinds of block, with the relays in two parties. We played three of them before every block and with three parties, on a loaded machine.

| Case | Result |
|---|---|
| A cut and a restart | 1,202,682 states in 22 minutes, with no breach. It is kept as `slow_…`, outside CI |
| The same, and deputies that sleep | Stopped after 45 minutes and 15 GB, with no breach so far |
| Two cuts and a copy | Stopped after 45 minutes and 8 GB, likewise |

So the model is still less strict than 0.7.0's, whose fence had three relays. That one also had to reach an abstention, which was a second attempt at a motion. Today's timetable has only one attempt.
