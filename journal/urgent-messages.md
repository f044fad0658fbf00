# Urgent messages, and orders through a night

## The problem

An order waited 8 to 12 runs behind 44 others, since a run serves four senders. Where no run could commit it never moved. And shifts that shared no run passed each other none.
The air had to fall from 1,373 to 950 ms meanwhile, so a new block was hard to justify.

## Options

| Option | Air | Verdict |
|---|---|---|
| Room of their own in the blobs, the gather and the preface | 70 to 100 ms, an estimate | Not built |
| Pieces in the contests' frames, which every fleet has | None | Not built. An entry has about 13 bytes |
| Rows of the gather, which the pool mends | None | Not built. A row must fit one frame on every radio |
| **A blob for each, in the turns and the padding that orders have** | A longer echo: about 3 ms by count of its bytes, and only with `orders` | Chosen |

So a fleet needs the `orders` algorithm. The census alone has about five turns a cell, and a turn costs 16 ms.

An urgent order is an ordinary one with a flag, so it has every fate. Its sender's entry says how many pieces it has, and whether a run has spread it.
The listener then grants a cycle of turns: up to three copies of each new piece, and then repeats in turn with the keenest other claim. Every turn still has at most one rover, so the law of speaking is untouched.
The proposer puts them after the rows, or after an abort's reason. Those of members are in the result, so nothing is sent twice.

With no fence a bid says that its bundle is urgent, and every rover fetches the best 12 of those, quorum or not.

## What it reaches

The simulator, with 800 rovers on 30 km, 5% of all stations down and a tenth of all frames lost. Each row has eight trials of twenty senders. "No quorum" leaves two fifths of the fence on.
It is `twenty_rovers_that_call_at_once_…` at that size. **These are from before the quick gather** of the shorter run, and have not been taken again.

| Senders | Bytes | Heard in the first run | In two | Trials with all 20 |
|---|---|---|---|---|
| One camp | 50 | 122 of 160 | 159 | 7 |
| One camp of 40, no quorum | 50 | 147 | 160 | 8 |
| Spread out | 50 | 155 | 156 | 6 |
| Spread out, no quorum | 50 | 155 | 159 | 7 |
| One camp | 90 | 63 | 126 | 1 |

The four that were not heard when spread out were not counted in either run. One sender of 200 bytes behind 44 others reached all 6,098 rovers of eight trials in the next run. With no quorum, it did in seven.

**A miss, after the quick gather.** Of twenty spread out among 200 rovers, 14 were heard in the first run and 19 in two. The last had one cell, and missed both echoes that grant its turns, which a tenth of loss does once in 100.
Sparing the gather its repeats did not mend that. The last echo is now sent twice, for 0.6 ms, and all twenty are heard in two runs.

**Wrong guess.** A blob's piece was taken to have 190 bytes, as in a census. With `orders` it had 112, so 90 bytes of text took two pieces, and the first build heard 133 of 160 in one camp.
Padding to 16 bytes in place of 32 let 50 bytes fit one piece, and the cycle grew from 16 turns to 24. The two were not measured apart, and gained nothing at 90 bytes.

**A control that could not fail.** A post in the camp hears no rover at all, so two rovers in one turn changed nothing for it. The twins' test also records what each relay receives.

## Beside a break

After 45eb709a only 4 to 6 of twenty passed in a run, on two fifths of a fence. That commit has a detour count on no launch across a gap, which saves a run in a flood.
The root lists only the nearest dead listeners, so it takes a break for a gap with a live far shore, and takes a detour. That leaves most listeners only their two first turns for blobs.

No pace tells a break from a flood. We meant to take no detour toward a shore from which nothing has been heard. But the shore shares only a list of who is down, and a real flood would starve its camps just the same.
So **the quick gather keeps to the waves,** and leaves the gap to the retry, as it does for a flood in mid-run. A period with no retries still has the detour alone.

Forty trials of 200 rovers on 8 km, with 5% down, a tenth lost, and a break of 3 km or more at a random place:

| The quick gather | Trials in which two runs hear all 20 | The worst |
|---|---|---|
| On the detour | 28 | 11 |
| **On the waves** | 39 | 19 |
| No detour in any block | 40 | 20 |

In 96 floods before a run, 99.75% of 600 rovers were members before, and 99.76% after.

## A camp far out

With 800 rovers, two runs brought only 11 to 15 of a far camp's twenty orders of 90 bytes. We guessed at the cell's turns. The limit was the gather, in which blobs go after the rows.

| More time for | Air, s | Heard in the first run |
|---|---|---|
| Nothing | 1.07 | 5 to 8 |
| 24 turns in a cell, for 16 | 1.14 | 7 to 8 |
| A listener's turns in the gather | 1.10 | 9 to 19 |
| **40 pieces in the gather, for 21** | 1.11 | 13 to 15 |

Given more turns and no more bytes, the sizing chose shorter frames, an order took two, and fewer passed. So the need is stated in bytes. Only a fleet with `orders` pays, and only if its period has room.

## Beside an announcement

New urgent orders took all of a cell's turns, so they held up a change from that cell by five runs, and posts hear when a change takes force.
All turns for the announcement would hold up the orders instead. So in a fleet with `orders` its holder has the even turns, and uses no others even if it is alone.

## Orders through a night

| Option | Verdict |
|---|---|
| Open orders in the sealed state | Not built. Rovers hand that in during every run, at 85 µs a byte |
| Whole results in the proposal | Not built. It has room for one or two |
| **Relays leave earlier sealed bundles in the padding** | Chosen. It takes no air |

Relays cannot tell which have arrived, so the oldest go first, and a withdrawal outlasts its order. A sender already repeated its open orders in spare room. Its bid now shows that, and each such bundle replaces its last.
A rover opens the bundles since its last commit, and tells what is for it as `received`. It sends a receipt for its own orders, which names the run that carried them.

**Left.** An order to all gets no receipts this way, since 280 notes would take 70 runs. One that a quorum has is no longer renewed, so later orders can push it out.

## A state that does not come

The proposal then needs the rows of two runs. A fleet with `sites` or a state of its own now has room for that, if its period has time: 8 to 10 bytes a rover.
On 30 km `sites` added 1.36 s to the census before, and 1.47 s after, but other changes lie between the two. A second such run in a row still leaves members out.

## The search's 95 to 98.5%

`search --cells --orders --epochs --seeds 200` at 09632214 counted 1,488 of 1,504. Fifteen of the 16 had [started three times with no commit](owing-a-restarted-rover-its-run.md), which gave 276 of 291. The rest gave 1,212 of 1,213.
So neither orders nor states are the cause. A claim on a fence has room to name one earlier start. It might choose that start by the acceptors' snapshot, which its invitation names. That was not tried.
