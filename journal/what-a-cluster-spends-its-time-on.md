# What a cluster spends its time on

The aim was a third of `first-census`'s CPU for a run of 1,000 processes, in about 6 s. The time was
reached. The CPU was halved, and no more. All figures are from 32-core virtual machines whose speed
swings by up to 2.5 times between minutes, so old and new were always alternated.

## The floor

A run of three million slots has about 340,000 frames that somebody hears, and the stations woke
325,000 times. I looked for a way to batch them and found none. A frame that is heard at all is heard
by much of its neighbourhood, and one of those speaks before its sender's next turn. Batching would
mean building frames from less than the station had heard, and then `cluster` would not match
`simulate`. So the question was only what one wake costs.

## Following the bottleneck

The first four rows are from a bare harness (real nodes, no disk) on a busy machine.

| Change | Before | After |
|---|---|---|
| Sending on up to 4 threads. `perf` put 9 of the channel's 14 s in the kernel's wake-up of a halted core | 10.5 to 12.9 s a run | 6.8 to 7.0 s, same CPU |
| Plans asked for 16 at a time | Stations' user time 24 s | 21 s |
| No listen mask where it is the complement | Channel's user time 4.6 to 5.0 s | 3.8 to 4.0 s |
| One station draws 16 bits of each speaker and 12 of each level, and the rest only where it matters | 17 µs a plan, 98 µs with planned places | 9.5 and 19 µs |
| Passing over 32 slots at once in that sieve | 13.4 µs a plan (on a slower day) | 8.9 µs |

After the first four I expected half the CPU. A quiet machine showed 6.5 s against 12 s a run, but
51 CPU seconds against 54. Most of the cost was somewhere that none of them touched.

## My wrong guess, and the measurement that saved building it

I was sure that the cost was cold caches: a thousand processes take turns, and each finds nothing of
its own left. The cure would have been to sweep along the canyon in a wavefront, with many blocks in
play. Before building it I measured its best case, which is a small fleet.

| Microseconds of CPU for a frame, channel + stations (median of 3) | 60 stations | 200 | 1,000 |
|---|---|---|---|
| 32 cores | 20 + 68 | 21 + 77 | 24 + 73 |
| 8 cores | | | 19 + 51 |
| 8 cores, `SCHED_BATCH` | | | 16 + 43 |
| 4 cores | | 14 + 38 | 13 + 37 |
| 1 core | 9 + 33 | | 13 + 32 |

The fleet's size hardly matters. The number of cores doubles the cost: the kernel hands each wake to an
idle core, which has to be roused. So the launcher packs its children.

| `--cores` | Seconds a run | CPU seconds |
|---|---|---|
| 4 | 6.5 | 15.4 |
| 6 (chosen) | 5.2 | 16.3 |
| 8 | 4.6 | 18.8 |
| 32 | 3.7 | 27.6 |
| `first-census` | 7.4 | 36.2 |

The price is that the kernel cannot move a cluster away from cores that other work fills. The real clock
is not packed, since a thousand outcomes are due at one instant.

## Two ways to apply the channel rule

The medium counts transmitters for every listener and slot, 512 slots at a time. Only slots with a
speaker within two hops matter, so a version that works speaker by speaker looked far cheaper. Both are
in the history.

| A block, in ms | Canyon, 800 | Basin, 800 | Canyon, 10,000 | `aloha`, 800 |
|---|---|---|---|---|
| Every slot | 1.2 | 1.5 | 470 | 0.4 |
| Speaker by speaker | 1.4 | 2.1 | 150 | 1.5 |

Picking single bits costs as much as treating 128 at once. The first stayed, with AVX2 or AVX-512 chosen
at run time, which gave a further 1.2 to 1.6 times.

## The real clock

The first full run under load reported 49 late frames and 2,577 missed plans. The scenario stops
stations with signals, and the counts could not tell those from running stations that fell behind. Each
also held up its neighbours for the full second of grace. The channel now looks at a process that has
owed an answer for 50 ms. With 5% failing on an idle machine both counts are then 0, and the slowest
frame took 102 ms.

## Across machines

I had estimated three or four dependent round trips a lap, and so 160 s or more for a run with 20 ms
between stations and channel. It took 73 to 76 s on 1, 4 and 16 machines alike: 1.3 round trips a lap,
against 360,000 if frames were asked for one at a time. Without the delay, 16 machines were no faster
than one, and 4 were fastest. I did not find out whether that was their processors or the channel's
tunnels.

## What is left

Packed, a run's CPU is about a fifth wake-ups, a fifth other kernel work, an eighth planning, and the
rest a long tail in which no function has 3%. Shared memory in place of sockets might save the second
fifth, but needs unsafe code and a second transport beside TCP. It was not built.
