# Where the air goes

[Where the time goes](where-the-time-goes.md) is about the stand-in's processes. This is about the field's time, which is air. It comes from this command, and does not depend on the machine:

    cargo run --release -p quiet-mesh-sim --example phases -- --seed 95000 --fleets 1 --runs 2 --loss 0.1 --algorithms census,orders --reports 128 --phases

That is 800 rovers on 30 km, with 5% of the stations down and a tenth of all frames lost. One rover gives an order, and each sends a report of 128 bytes.

| Column | Method |
|---|---|
| The busiest radio's frames | The most frames that one radio sent and heard in each block, times the slot. No schedule carries the same frames in less |
| A relay sends, listens, rests | The mean of the relays' plans. In a cell's phases, what it sends is mostly noise |
| Rovers heard | The milliseconds into the contests at which a relay had heard half of the rovers, 90% of them, and the last |

The other phases have no tail of their own: their lengths are public, so every station ends them together.

## After the fixes of 0.16.0, before any work on speed

The census takes 1.41 s with orders, and 1.19 s without. The window takes 4.50 s. Retries add 3.51 s to the deadline, and this run used none.

| Part | ms | The busiest radio's frames | A relay sends, listens, rests | Rovers heard: half, 90%, last |
|---|---|---|---|---|
| Beacon | 29 | 27 | 4%, 89%, 7% |  |
| Opening | 90 | 33 | 6%, 38%, 56% |  |
| Contests | 679 | 68 | 76%, 6%, 18% | 102, 254, 642 |
| Blobs | 251 | 30 | 83%, 3%, 14% |  |
| Gather | 165 | 148 | 4%, 85%, 11% |  |
| Proposal | 28 | 27 | 1%, 19%, 80% |  |
| Spread | 103 | 97 | 4%, 89%, 7% |  |
| Vote | 31 | 25 | 3%, 90%, 7% |  |
| Delivery | 23 | 23 | 4%, 89%, 7% |  |
| Watches | 15 | 12 | 3%, 90%, 7% |  |
| Retries | 440 | 0 | 0%, 2%, 98% |  |
| Opening, in the window | 90 | 33 | 6%, 38%, 56% |  |
| Contests, in the window | 1590 | 133 | 78%, 6%, 16% | 270, 698, 1341 |
| Gather, in the window | 1484 | 1355 | 4%, 82%, 14% |  |
| Proposal, in the window | 282 | 282 | 1%, 22%, 77% |  |
| Spread, in the window | 1042 | 953 | 4%, 89%, 7% |  |
| Watches, in the window | 15 | 12 | 3%, 90%, 7% |  |
| Retries, in the window | 3071 | 0 | 0%, 1%, 99% |  |

- **The contests wait.** The busiest radio needs a tenth of their slots, and 90% of the rovers have been heard after under two fifths of them. The rest is kept for a camp of 40 that could stand in any cell.
- **The crossings are busy, with repeats.** In the window the busiest radio has a frame in nine slots of ten. Every report goes in to the middle, is launched, and goes out again, and none of the three overlaps another.

## After the work on speed

The same command. The census takes 1.43 s with orders, and 1.19 s without. The window takes 2.28 s. Retries add 3.23 s to the deadline.

| Part | ms | The busiest radio's frames | A relay sends, listens, rests | Rovers heard: half, 90%, last |
|---|---|---|---|---|
| Beacon | 33 | 31 | 4%, 90%, 6% |  |
| Opening | 91 | 32 | 6%, 38%, 56% |  |
| Contests | 679 | 69 | 76%, 6%, 17% | 99, 245, 530 |
| Blobs | 251 | 30 | 84%, 3%, 13% |  |
| Gather | 167 | 150 | 4%, 85%, 11% |  |
| Proposal | 28 | 27 | 1%, 20%, 80% |  |
| Spread | 104 | 100 | 4%, 90%, 6% |  |
| Vote | 31 | 25 | 3%, 90%, 6% |  |
| Delivery | 24 | 23 | 4%, 90%, 6% |  |
| Watches | 19 | 15 | 3%, 90%, 6% |  |
| Retries | 1196 | 0 | 0%, 1%, 99% |  |
| Opening, in the window | 91 | 33 | 6%, 38%, 56% |  |
| Contests, in the window | 1058 | 166 | 79%, 5%, 15% | 96, 225, 484 |
| Exchange, in the window | 1124 | 1026 | 4%, 90%, 6% |  |
| Watches, in the window | 10 | 9 | 4%, 90%, 6% |  |
| Retries, in the window | 2034 | 0 | 0%, 0%, 100% |  |

## The shares on new grounds

Builds from before and after the work took turns on an idle machine, at efd0e91c and adc675e2. Each played three sets of eight grounds that nothing was tuned on, from the seeds 140000, 140100 and 140200. [Air time](../docs/air-time.md#what-commits) has the options, the runs and the worst of them. The two builds lay different fences, so they meet different faults.

| | Before, in each set | After | Asked |
|---|---|---|---|
| Members, spread out, % | 99.69, 99.66, 99.67 | 99.62, 99.62, 99.64 | 99.5 |
| The worst run of 40 | 98, 97, 98 | 97, 97, 98 | 95 |
| Packed camps | 98.68, 99.36, 98.77 | 99.45, 99.42, 99.38 | 98.7 |
| Camps on LoRa | 98.11, 98.43, 98.57 | 98.56, 98.16, 98.91 | 97.5 |
| A flood in mid-run | 98.27, 98.40, 97.63 | 99.56, 99.11, **98.27** | 99 |
| That on the centre | 93.03, 87.90, 92.16 | 98.18, 96.60, 97.39 | 95 |
| Its lost runs, of 120 | 8, 12, 7 | 2, 4, 3 | 4 |
| A bad batch | 97.93, 97.65, 97.72 | 97.76, 97.51, 97.43 | |
| Relays | 192 to 200 | 191 to 197 | 198 |
| The window, s | 4.51 to 4.62 | 2.24 to 2.33 | 4.6 |
| Reports read past a standing flood, % | 99.23, 99.19, 99.45 | 99.35, 99.47, 99.59 | 95 |
| Past one in mid-run; the worst reader | 99.90, 99.46, 99.57; 66 | 99.75, 99.85, 99.82; 94 | 95 |
| Air, s | 1.187 to 1.197 | 1.183 to 1.200 | 1.2 |
| With `sites` | 2.41 to 2.42 | 1.58 to 1.60 | 1.7 |
| With 10,000 rovers | 3.33 to 3.37 | **3.19 to 3.22** | 3.1 |

Two figures miss: floods anywhere, at 98.98% over the three sets, and 10,000 rovers. The two relays fewer cost about 0.05 points spread out, and 0.2 in a bad batch. The retries grew from 0.41 to 1.13 s, and for 10,000 rovers from 3.6 to 8.9 s.

## What stands in the way

| Figure | What is left | Where it is measured |
|---|---|---|
| Floods | The fence itself. In all 11 lost runs its best piece served only 47 to 56% of the rovers, and the five runs at 72 to 88% of the third set were breaks too. By the places alone, 1.8% of such floods cut a fence that has 5% down, and 1.6% did before | Weighing floods more would lay more guards, and was not tried |
| The contests, 657 ms | The law of speaking, and a camp of 40 in any cell. Their floor is 322 ms | [The contests at their floor](the-contests-at-their-floor.md) |
| The window, 2.3 s | Its cells, which are nearly half of it, and one crossing in which the busiest radio has a frame in nine slots of ten | [Exchanging the reports](exchanging-the-reports.md) |
| 10,000 rovers, 3.2 s | The rows go in and out again. A shorter spread gave 3.12 s, and retries in a third of calm runs | [Carrying many rows](carrying-many-rows.md) |
| Relays, 194 | Two listeners for each place, and the guards against deaf posts | [The ends of a fence](the-ends-of-a-fence-and-its-last-relays.md#what-stands-between-194-and-180) |

## The hiding

`SEED=83500 benches/hiding` played ten of its rows again at 5fb5b15b, with fewer pairs than the manual's. Scores are the median, with the worst in brackets.

| Row | Pairs | Score | Runs that bare a rover |
|---|---|---|---|
| `default`, at five placements | 5 | 50.0 (50.0) | None |
| `power` and `strays` | 10 each | 50.0 (50.0) | None |
| `deaf-95`; `places` | 3; 2 | 50.0 (50.0) | None |
| `frames` | 1 | 50.0 | |
| `plain` | 1 | 50.0 to 51.5 | None |
| `deaf-80` | 1 | 50.0 to 50.4 | 1.1% at the best placement |
| The controls `plain-deaf` and `alone` | 1 each | 100 | |

That 1.1% was over the manual's 0.2%, so six more pairs took turns with 0.15.0, at 250 runs. The worst placement bared a rover in 0.27 and 0.07% of runs, and under 0.15.0 in 0.27 and 0.33%. So it depends on the ground, and is no more than it was.
