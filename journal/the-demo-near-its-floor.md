# The demo near its floor

`demo` took 15 to 18 s, where 13 was required and 6.5 the goal. Figures are from 32 idle cores unless they say otherwise.

## Beside 0.7.0

Four plays each, in turn, on the seeds 8100 to 8103.

| | Laying the fence | Starting | A run | To the verdict | With cleaning up | CPU |
|---|---|---|---|---|---|---|
| 1f723c0 | 0.5 | 5.4 to 8.7 | 4.7 to 6.9 | 25.6 to 32.1 | 25.6 to 32.1 | 241 to 302 |
| Now | 1.2 to 1.6 | 1.8 to 2.1 | 1.4 to 1.9 | 7.8 to 8.7 | 8.6 to 9.5 | 62 to 68 |

Most of the gain is the placer's, which had taken 5 s.

## The floor

| Part | Count | At the least |
|---|---|---|
| Starts | 1,060. A rover's start and end take 10 ms of CPU on a busy machine, two thirds of it the kernel's | 0.7 s on 15 cores |
| Round trips | 35,000 frames and 26,000 rovers' plans in a run, with relays' plans and holds on top. One thread reads every answer, at about 10 µs | 0.7 s a run |
| Removing the folders | About ten files a station | 0.8 s as measured |

With the placer that is about 5 s. The kernel's share of a start has no peak: page faults are 15%, syncs 9%, threads 5%, opens 4%, the exec 4% and locking memory 3%. A run is no faster on 24 or 32 cores than on 12.

## What was tried

| Change | Its own gain |
|---|---|
| A start loaded its identity three times, and a relay gave out the fence's slots each time | That was 100 ms of a relay's CPU, and is done once. We saw no gain in the time until all were up |
| The launcher asks stations, and reads their epochs, side by side | 0.4 s |
| The verdict comes before the folders are removed | 0.8 s to the verdict, and none in all |
| A hold wakes only the stations that a fault strikes (a5c54abe) | **Removed.** The clock gained 0.6 s, and the next questions lost 0.45 s to what those stations had yet to read. In all, 12.5 to 13.4 s against 13.1 to 13.3 |
| Fewer threads in a station | Not built. The two that idle on the virtual clock take 0.1% of the CPU |

We had expected the hold to be the largest gain, since it woke every station some 25 times a run.

## What is left

Every rover is asked for a plan in each of 32 blocks, though most have their seat after a few. A plan that stood until an echo is missed would save up to a third of the round trips, and needs the carrier's word for it.
Each relay still gives out the slots of the whole fence: 33 ms, and 0.33 s on 150 km.

## Beside the first census

Three plays each, in turn, on 32 idle cores, with the default seed. `demo` of 59a51f1 took 33.4 to 36.7 s, and 255 to 271 s of CPU, with no fence and 448 s of air. That of cc876030 took 9.0 to 10.5 s, and 65 to 72 s of CPU, with 260 relays and 0.98 s of air.
