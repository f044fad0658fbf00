# Where a run of rovers alone goes

A run of 800 took 62 s on apertures, where one bit crosses in 7.6 s, and 1,130 s on `one-speaker`. We had `laps` print [each stage](#where-the-time-goes), and tried what had
shortened the fence's run. All figures are for 800 rovers with 32-bit tallies and 5% failing.

## Apertures

The median run gathers in 11 s, waits until 37 s, and is decided 5 s later. I took the wait for the waste. It is not: the slowest gather took 36 s, through one weak link. The waste was after the vote slot,
where 25 s were allowed and the slowest decision of 144 took 7.4 s. The second vote had been given a fifth of the whole run, though votes do not queue at a weak link as entries do.

| 144 driving canyons, from seed 6000 | Air | Owed commits and members | Over links of any length |
|---|---|---|---|
| 0.2.0's lengths | 62.2 s | 100%, 100% | 99.73%, 99.89% |
| Every stage shorter (`--laps 1080`) | 43.5 s | 100%, 100% | 98.44%, 99.16% |
| **Only the votes shorter** | 51.9 s | 100%, 100% | 99.73%, 99.89% |

At 52 s, 72 more runs from seed 3000 made every owed commit, where 0.2.0 lost one run. A canyon of 56 km made every commit of 6 runs, the slowest with 5 s to spare. A small fleet keeps its length, since [its weak links are as slow](the-shortest-run-on-apertures.md). The schedule is unchanged, so posts
hear less of the same. We did not audit it again.

## A frame's size for each phase

The fence gains most from short frames for votes. We cut the content of every frame but a blob's from the vote slot on, and worked out the air that such slots would take (8c32d1f). The row of 68 bytes was played under the rule of baaaa55.

| Body after the vote slot | Air | 40-cliques on 4 links | 20-cliques that share a station | Ladder |
|---|---|---|---|---|
| `one-speaker`, whole | 1,130 s | 100% | 100% | 100% |
| 160 bytes | About 940 s | 100% | 100% | Not played |
| 68 bytes | About 740 s | 96% | 77% | 100% |

Each cell is 6 runs. On the fence everyone has the table before the vote. In gossip only the middle has, and the ends fetch it through the bridges while the votes travel.

At 160 bytes a sixth of the air would go, and the run would still take two periods. Pieces of orders, motions and announcements would have to fit the shorter frame, and twelve runs cannot show that the slowest
meshes lose nothing. We did not build it. On apertures 68 bytes lost none of 36 runs, but would now save only 5 s.

## What does not carry over

On the fence the entries name the root, which saves a vote. That needs a root which everyone knows before entering. Rovers alone learn who is central from the entries themselves. Naming the last
run's proposer would need the first vote as a fallback, and a run of fixed length must allow for its fallback.

## What is left

Apertures are at seven times their floor, nearly all for the weakest link of the worst run in a hundred. `one-speaker` is no shorter. Its gather is sized for cliques and its votes for ladders, and each mesh idles
through the other's part. A fleet that knows its mesh can set `laps`.

## Where the time goes

    cargo run --release -p quiet-mesh-sim --example laps -- --chaos 0.05 --bits 32 canyon --drive 300

That example and `benches/air-time` were last in 60b693ac. These are seconds from the start of a run of 800, with 5% failing: the median, and in brackets the worst. [The stages](../docs/internals/gossip.md) begin at a public slot, which waits for the slowest
mesh of the class.

| | Driving canyon, `apertures` | Ladder, `one-speaker` | 20-cliques that share a station, `one-speaker` |
|---|---|---|---|
| Runs | 144 | 6 | 6 |
| One table has 99.5% of the entries | 11 (37) | 204 (225) | 323 (406) |
| The motion is proposed | 37 | 471 | 471 |
| A quorum has endorsed it | 40 (43) | 665 (670) | 610 (760) |
| A quorum has voted | 42 (47) | 778 (783) | 709 (983) |
| The run ends | 52 | 1,130 | 1,130 |

## What committed

`benches/air-time` made this table, and was last in `60b693ac`.
Each simulated fleet has a new mesh and new keys, and 5% of its rovers crash or pause in each run. The shares are of [owed](../docs/promises.md#progress) commits. Tallies have 32 bits.

| Schedule | Mesh | Stations | Runs | Commits |
|---|---|---|---|---|
| `apertures` | Winding canyons in which every rover drives 300 m before each run | 800 | 144 | 100%, but see below |
| | Ladder of 399 hops | 800 | 6 | 100% |
| | Three branches; a pass; a floor of 400 m. All drive, with 12 bits | 200 | 30 each | 100% |
| | The same in hairpins, where it is not the default | 200 | 30 | **74%** |
| `one-speaker` | Ladder; 40-cliques joined by 4 links. Both in a run of only 806 s | 800 | 12 each | 100% |
| | 20-cliques joined through one station | 800 | 6 | 100% |
| | The same | 120 | 36 | **97%** |
| | Canyon, basin, ladder, and cliques joined by 1 or 4 links | 120 | 36 each | 100% |

## What long links gave away

| `longest_link` | Cuts every | Posts at random tell two meshes apart: mean (worst) |
|---|---|---|
| 0.9 | 12 m | 80% (92%) |
| 0.8 | 30 m | 62% (71%) |
| 0.63 | 60 m | 59% (68%) |

These are 8 pairs of winding canyons with an ideal radio, against a weaker rival than [the audit's](../docs/audit.md), so compare the rows only with each other.
