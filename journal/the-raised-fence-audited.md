# The raised fence, audited

[Raising the covers](raising-the-covers.md) changed the default fence, so the audit was played again on new seeds. **Three figures from one pair of 300 rovers did not hold for 800.**

| Posts | 300 rovers | 800 rovers: median (worst) |
|---|---|---|
| The best pairs, under 15% shadowing of places | 52.7 | 92.5 (99.3) |
| At random, hearing 0.7 as far | 53.0 | 90.6 |
| The best pairs, hearing 0.8 as far | 50.5 | 53.5 (54.3) |

We did not trace why. A rival needs only one weak place, and a longer fence offers more. So one small pair is no measure of a placement that searches.

## The model

Each is `audit pairs --population stretches` with these options, and 500 + 500 runs of each mesh. Seeds to 9340 were played on `0a9479d2`, 9350 to 9420 on `fac7ca67`, and the rest on `14e53e69`.
Between those the timetable of the gather and the waves changed, which the model does not play.

| Seed | Pairs | Options | `--posts` | Best median (worst) | Runs that bare a rover there |
|---|---|---|---|---|---|
| 9310 | 10 | | `random,thin,holes,corners,slivers` | 50.0 (50.0) | None |
| 9320 | 6 | `--with failing=entries` | `thin,holes,corners,slivers` | 50.0 (50.0) | None |
| 9370 | 30 | The same | `slivers` | 50.0 (50.0) | None |
| 9350 | 3 | The same, for `strays` | `corners,slivers` | 50.0 (50.0) | None |
| 9600 | 33 | The same | `slivers` | 50.0 (50.0) | 6 |
| 9410 | 3 | `--with reach=0.95` | `random,corners,slivers` | 50.0 (50.0) | None |
| 9330 | 3 | `--with reach=0.8` | The same | 53.5 (54.3) | 10.2% |
| 9460 | 1 | `--with reach=0.7` | `random,slivers` | 100 | All |
| 9480 | 1 | `--with receiver=energy` | `random,holes,slivers` | 50.0 | |
| 9470 | 1 | The same, and `reach=0.8` | The same | 50.7 | |
| 9500 | 1 | `--with receiver=capture --stations 300 --train 100 --test 100` | `random` | 100 | |
| 9490 | 2 | `--shadowing 0.15 --shadows smooth` | `random,slivers` | 50.0 (50.0) | 1 |
| 9340 | 3 | `--shadowing 0.15 --shadows places` | The same | 92.5 (99.3) | 93.7% |
| 9510 | 1 | `--shadowing 0.5 --shadows places` | `random` | 50.1 | None |
| 9420 | 3 | `--rule plain` | As the first | 50.7 (51.4) | None |
| 9430 | 3 | Plain, and `failing=entries` | `corners,slivers` | 49.6 (51.4) | 6 |
| 9440 | 1 | Plain, and `reach=0.95` | `slivers` | 100 | All |
| 9450 | 3 | Plain, and 15% shadowing of places | `random` | 49.8 (50.1) | None |

No bared run in 36,000 bounds their share at 1 in 12,000 with 95% confidence, which gives 51.2 from 300 runs.

## Real frames

    quiet-mesh generate canyon --winding --stations 200 --ground-seed 9311 --seed 1 --stretch 0 0.75 --faults 0 --out A
    quiet-mesh generate canyon --winding --stations 200 --ground-seed 9311 --seed 2 --stretch 0.25 1 --faults 0 --out B
    quiet-mesh audit A B --with protocol=on --with failing=entries --posts slivers --test 1500 --seed 9361 --out report

| Seed | Commit | Runs scored | Best classifier | Its score, and upper bound | On pools of runs |
|---|---|---|---|---|---|
| 9360 | `0a9479d2` | 1,000 | Boosted trees | 52.2, 54.8 | 16 of 20 |
| 9361 | `14e53e69` | 3,000 | Clusters, summed | 51.3, 52.8 | 21 of 30 |
| 9362 | `14e53e69` | 3,000 | Boosted trees | 50.1, 51.7 | 18 of 30 |

All three pass. The second and third were played because the pools of the one before looked high. Neither lead held: the trees then got 14 of 30, and the clusters 15 of 30.
A run took 0.5 s of CPU, so 800 rovers were not played.

## The thief

Seeds 9520 and 9521, on `14e53e69`. The first told which fleet had found more in only 6 of 25 guesses, which would be a leak with its sign turned if it held. The second got 14 of 25. The manual gives their sum.

## Not played again

Rovers alone, pooled runs, lost power on real rivers and wide floors, shadowing by pairs, energy detectors under the plain rule, and real frames at posts that hear the cells.
On earlier fences the last four gave no bared run in 24,000, 50.4, 93 and 52.3.
