# Sizing the phases, and what did not shorten them

Air time is the critical path. The aim was 0.5 s for 800 rovers on 30 km, on the way to 0.3, with no fewer commits or members.
We reached 0.47 s. The floor for this fence is 0.14 s, and [air time](../docs/air-time.md) has it by phase.

All figures are from the `phases` example, with 5% of all stations down, on winding grounds. Tuning used seeds under 400, and the
manual's figures use 1,000 and up. Samples are 100 to 400 runs, so a lost run is worth 0.3 to 1%, and small differences are noise.

## Why the floor is far

| Phase | Is | Floor | The reason |
|---|---|---|---|
| Entries | 149 ms | 20 | The law of levels must hold for a depot of 800, so one slot in 9 succeeds, not 5.5. A camp may have one cell of four colours, not all |
| Gather, spread | 245 ms | 87 | With 5% down, some place is often left with one relay. It sends once in a period of 9 slots, where the floor sends once in 3 |
| The rest | 75 ms | 36 | A crossing round failed relays takes up to 1.6 times the sweep |

So nearly all of the gap is the price of failures and of exact hiding, and little is waste.

## The cells

A camp with one cell in reach decides the length. With 5% down, 2.4% of a winding floor has one cell, and 0.5% has none.

| Design, in the same time | Members: camps, 10% loss | Camps packed at one end | A rover sends |
|---|---|---|---|
| **Contend until echoed, an echo every 16 rounds** | 99.07% | 98.75% | 3.3 ms |
| An echo every 8 rounds (5 ms longer) | 99.10% | 98.75% | 2.9 ms |
| An echo every 32 rounds | 98.99% | 98.34% | 4.5 ms |
| A rover rests for the block after speaking at a low level, `ba76e1c` | 99.11% | 98.83% | 2.5 ms |

In the slowest 1% of those 192 runs, every design used the whole phase. We expected 6 to 8% from resting and from quicker echoes, since a
fifth of a camp's successes are repeats. They do finish the median run 5 to 10% sooner. But the rovers that are left out are in camps with one cell,
where repeats are rare and only the law's rate counts. Resting is worth having back if a camp's battery ever matters.

Three ideas to raise that rate failed on paper or in a short script:

- **A better law.** A linear programme needs 8.57 slots a success for an error of 0.01% up to 800 rovers. Gauss's rule with 50 nodes takes 9.0
  and is off by 0.004%. With 35 nodes it takes 8.3, and is off by 1.6%, which a season would show.
- **Cutting off the high levels,** and letting the listener speak in their place. That is exact, and saves 7% of the slots at p = 0.25. The last
  few rovers then take so much longer that a camp of 40 needs 417 slots, not 399.
- **Opening a cell to a quarter of the ids at a time.** The law is then for 200, but the listener takes more of the successes: 394 slots.

Votes are polled by seat, at two slots each, and take 12 ms. The model's contest took 115 ms.

| Blocks of 16 rounds | Members in camps | With 10% loss |
|---|---|---|
| 15 | | 97.2% echoed |
| 19 | 99.1% | 98.8% |
| 23 | 99.4% | 99.1% |

We took 21. A test then showed that a fleet which is a single camp gets no averaging: it polled too few seats for a quorum, and once that
was mended it counted 27 of 40. Both lengths now grow with the crowd's share of the fleet.

## Spreading the motion

The table gives the share of the phase that half, 90% and 99% of runs used. Compare only within a pair of rows.

| Design | Camps, 10% loss | No loss |
|---|---|---|
| **Random sums** | 81 / 92 / 96% | 68 / 77 / 81% |
| Plain pieces, each on request, `d1cee17` | 96 / 100 / 100%, and 0.2% fewer commits | 77 / 81 / 85% |
| In a longer phase: sums with the newest row, as in `aec01af` | 61 / 68 / 76% | 51 / 58 / 69% |
| **The same, chosen by the neighbours' gaps** | 59 / 66 / 75% | 51 / 57 / 64% |

A **gap** is 32 bits that are orthogonal to all that a relay holds, so a sum that is not orthogonal to them is surely news. We expected 9% from
it, and our first try was *slower* (64 / 69 / 78%). It had dropped the newest row, and at the front of the wave a neighbour's gap is already stale. With
both, it gains 2.5% and costs 1.5% in header. It stays for small frames, where the motion has several generations: on 802.15.4 the slowest 1% went
from 88 to 81%.

The best length of a frame is the square root of the motion's size times the overhead, over the crossing. The optimum is flat: 130 and 179 bytes
differ by 5%.

## Gathering

| Change | By itself |
|---|---|
| Widths once a frame, and keys in runs | An entry takes about 44 bits, not 57. Camps at one end with 10% loss: 92.6 to 94.8% members in the same time |
| Orders and books go row by row, not as sums | Long orders missed their run 6 to 27% of the time, and now none of 1,260. Sums lost rank at every hop |

The phase has time for two thirds of the entries through one relay. Camps at random places did as well with less than half, so the rest is for rovers that are all at one end.

## Counting

10,000 rovers lost three runs in four, with nearly every vote cast. We guessed at too few seats, and then that the windows of the set needed a schedule.
With a schedule every run was lost. The cause was that votes from nearer the centre counted as news, so relays passed them outward and had no turns
left. With that mended, sending the window with the most news beat the schedule too: about 270 stations knew of the quorum when the phase ended, against 215.

## Toward 0.3 s

- **Do not send rovers the table.** A quorum must hold the result, the state and each row, but no rover needs all rows. With rows shared out
  under an erasure code, the spreading would fall to about 45 ms. It changes the book, and recovery with it.
- **Let a relay use a dead neighbour's turns.** That would double the rate at the narrowest place. We kept to the rule that a relay's slots follow from nothing that it hears.
- **Name the root in the run before.** It saves 14 ms, and costs a run whenever the committee has died in between.

The first two were later [tried or refuted](borrowing-turns.md), and the entries got [a better law](a-leader-in-each-contest.md) after all.
