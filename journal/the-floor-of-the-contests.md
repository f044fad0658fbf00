# The floor of the contests

**Problem.** Contests took 433 of a run's 969 ms, and the goal for the whole is 400. They now take 403 of 956. We found no better law that keeps the promises.

## The floor

One cell in 1.75 km is open at a time, and packed camps put 260 live rovers on that. [The law](the-laws-of-speaking-on-the-thin-fence.md) needs 6.8 slots for each frame, or 7.6 with a tenth lost. At 104 µs a slot that is **205 ms**.

| Above the floor | ms, roughly |
|---|---|
| A crowd dwindles and the roster does not, so its last rovers cost up to 9 slots each | 35 |
| A camp whose other listeners are down has one cell, and luck | 160 |

## What was tried

Members in % with 5% down and a tenth of all frames lost. Luck is about 0.4 points.

| Change | Air, s | Camps of 40 | Packed |
|---|---|---|---|
| The earlier fence, 26 contests in 10 colours | 0.97 | | 96.7 |
| [The denser fence](raising-the-covers.md), 20 contests in 11 colours | 0.90 | 98.9 | 97.7 |
| **22 contests** | 0.94 | 99.4 | 98.1 and 98.7, on two sets of grounds |
| No law: covers alone hide the crowd (`f4eb81ff`), 16 runs | 0.63 | 99.8 | 97.5 |
| `--bears 0.05 --colours 7`, 248 stations, not played | 0.68 | | |

Later blocks added 0.02 s to each. No law gains most, in the poll and the parcels too. But one post with an attenuator would then count a cell's rovers, so it was taken back.
Even it is far from 0.4 s, which needs fewer colours as well, and so gives up the bad batch.

A model of the contests alone found nothing in their settings. With 1.5 to 4 speakers at the ceiling, other curves for its rise, or an echo every 8 or 12 rounds, no share gained over 0.25 points.

On paper only:

| Idea | Gain | Why not |
|---|---|---|
| A neighbour borrows a dead listener's colour, and muffles more so that no cover changes | Up to 100 ms | If the listener is only unheard, each cell counts on the other's callers for covers. It was [built later](lending-a-listener-s-slots.md) |
| Echoes strike off the ids that a frame has shown to be absent | 13% | Every rover must hear every echo, and the proof must span slots |
| Two listeners share one cell and one law | 20% | It needs another rule and placer |
| Flat only up to the class's degree | None at 800 rovers | A depot would show |

## Runs with no law

Two whole designs were played on a patched 0.14.0, with 5% down and a tenth of frames lost. **Lawless** has plain ALOHA and no callers. **All open** also has every listener listen in every slot, with only guards covering.
Both also cross the fence once, and leave bulky blobs to an occasional long run. The patch was for measuring, and was not kept.

| | 0.14.0 | Lawless | All open |
|---|---|---|---|
| Air, ms; of it the contests | 1,299; 413 | 581; 197 | 395; 54 |
| Relays | 276 to 301 | 266 to 285 | 371 |
| Members in camps of 40; with a bad batch | 99.7%; 98.3% | 99.7%; 98.7% | 99.8%; 97.1% |
| Single posts beside listeners, 5.1 dB deaf | 49.8 | **100** | **99.9** |
| Posts at random, as deaf | 76 | **99.6** | **99.9** |

They lost because one post that copies a listener's attenuator counts its cell's rovers. All open also opened no cell on hairpins or under 15% shadowing.

## The roll call

Its floor is one frame from each station, or 3.5 ms. It took 53 ms, and takes 42 on a fence with a third more listeners.

| Change | Slots in each of three passes |
|---|---|
| A station that is 1.35 times as far as from another open listener does not answer | 212 |
| Answers share a slot at 1.4 times their distance, not 1.7 (on another ground) | 154 |

The rest is one frame for each path and pass. If listeners measured with their attenuators, one frame would serve them all, in 10 ms. That needs a hearing for each slot in every channel and driver, and the plain rule has no attenuator.
