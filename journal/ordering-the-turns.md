# Ordering the turns

Most of a run's air is turns. In the first timetable, one slot of period cost 22 ms a run, and one slot of sweep 1.2 ms.
The model had a period of 11, and moved news by half a hop a slot.

On a straight fence a listener has 7 links, so no period under 8 is free of collisions. News cannot beat one hop a slot,
and there are 65 hops. Four rows can each run at that speed in a period of 8, if they are offset just so.

## Options

Each entry is the period and the sweep. The fences have listeners on both rims, 235 m apart, and guards 110 m outside.

| Order | Straight, 30 km | Winding, 30 km | Junctions | Hairpins | Floor of 300 m |
|---|---|---|---|---|---|
| The first free turn, from the centre out (aa3dc67) | 9, 192 | 11, 205 | 10, 103 | 14, 38 | 12, 58 |
| A beam of 32, with no collisions | 8, 104 | 10, 104 | 10, 56 | 12, 37 | 11, 42 |
| A beam of 1,000, with no collisions | 8, 73 | 10, 80 | 10, 44 | 11, 30 | 10, 38 |
| A beam of 128, with collisions at a price (9140b37) | 8, 76 | 9, 96 | 9, 46 | 10, 33 | 10, 51 |
| The same, keeping two ways to the centre (6f7577f, chosen) | 8, 75 | 9, 103 | 9, 43 | 10, 35 | 10, 41 |

A fence is long and thin, so a search can walk along it and remember only the relays at its front. The first free turn
takes 1 to 2 ms for 517 relays, the beam of 128 about 20 ms, and the beam of 1,000 up to 600 ms. Every station runs it at
its start. The turns could be found once and provisioned, which would gain up to 23 slots of sweep, but then they would be data
that can go stale when a relay moves. That was not built.

## How many collisions

The share of live relays that were cut off from the root, with 5% down, over 1,500 draws played with their collisions:

| Period on the winding fence | Links kept | Cut off |
|---|---|---|
| 10 | 100% | 0.22% |
| 9 | 99.9% | 0.22% |
| 8 | 95.5% | 0.41% |
| 7 | 83% | 1.9% |
| 6 | 65% | 16% |

So the last slot, which one crowded spot asks for, is free to drop, and the next is not.

## What failed

- **A budget for the whole fence.** 9140b37 limited only the mean loss of links. One junction on masts then hung on a single
  relay, and 0.8% were cut off where 0.04% should be. Now each relay must keep two clear links toward the centre.
- **Collisions priced by the receiver's links alone.** Among masts, with 16 links, they were free and piled up, and the
  period rose to 39. With a least price it is 13.
- **Naming each relay's two ways in beforehand,** and protecting just those. It lengthened 9 of 18 periods, by up to 5.
- **Minding relays alone.** On a wide floor with few relays, 0.05% of the floor heard no clear turn at all. Relays within 1.6
  ranges now pay to share a turn, and no sampled point of 24 fences is deaf. That is measured, and not proved.
- **Cleverer scores.** We expected it to help to score the fastest row, or only the newest relays, or to merge ways that
  differ only far back. Each moved the sweep by up to 30 slots, either way. Only a wider beam helped everywhere.

The sweep stays 15% over its floor on a straight fence, and 30 to 60% over on a winding one, where rows slip against each other.
