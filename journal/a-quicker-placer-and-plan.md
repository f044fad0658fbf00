# A quicker placer and plan

**Problem.** `generate canyon` took 8.4 s of CPU and `plan` 177 s for 30 km of the Patapsco, against a limit of 74 and a goal of 10. Meanwhile the rule gained raises, and the default had to bear a bad batch.
Figures are user time of the dev build on an AMD EPYC under a load of 30 to 110, so they vary by a third. A *sum* is the stations of four grounds: winding, the Patapsco, its network, and Gwynns Falls. Two searches differ by about 10 in it.

## The placer's time

| Change, in order | Gain |
|---|---|
| Eight samples at a time; a glance at a move before its cells are worked out; partings only for moves that could pay; sorted rows for an R-tree. Not timed apart | 8.4 s to 5.1. Weighing samples fell from 25% of the profile to 8% |
| Verdicts of 7 layings for 20, and no attempt to spend under 15% of spare loss | Four grounds 16.1 s to 13.1; sum 855 to 858 |
| 15 rounds of three moves for 40 of four | 13.1 s to 6.3; sum 866 |
| Raises, three callers and the guards below | Back up from 1.5 s a ground to 2.0 |

**The floor.** One verdict opens 190 cells in 300 roll calls, which takes 0.45 s. A draft and one verdict would be 0.9 s. The rest is the search, which rivers with bends need.

## Following raises

The forecast has five levels of invitation. At a muffled listener each is now a raise, with each cover held short of the next open listener. It stops at the first that misses under 1.5% of the time.

| For 98.2% served with 14% down | Sum |
|---|---|
| The first attempt, at 15% and 98.1% | 1,081 |
| Guards up to 0.72 of the reach away, and the loss read before stations settle on its samples | 1,020 |
| Listeners evened out by Lloyd's method | 989 to 997 |
| A listener moves only for a tenth of its share of the loss | 977 |
| 12 colours for 11, on the second row | 981 |
| For 99.1% with 5% down, which is `--bears 0.05` | 774 |

**Wrong guess:** that a longer search would find the even rows that were best by hand. It destroyed them. Listeners fitted the gaps between samples and zigzagged by 40 m, and their covers then closed less.
Finer samples, no heat, shorter strides and 30 rounds gained nothing. Evening out made a floor of 300 m dearer (355 to 400), so both kinds of set are tried.

**A forecast that lags the rule is slow as well as dear.** When rolls dropped remote stations, LoRa's fence on Walker Creek kept gaps through 30 s of search. With the same cut it took 5 s.

**Least raises thin the covers.** A listener stops at k + 1 covers, so three failures bared a post in a few cells: up to 0.5 times in 300 runs, where 0.1 is 55%. The test of lost power found it.
A guard behind each such post costs 0 to 14 stations and leaves 0.08 at most. The figure stayed under 0.05 when relays were laid 5 m out.

## The plan's time

Four fifths of it were 51 simulated runs: 15 for commits, four for each of six radios, and one of the fence for each of twelve. Now four are metered once, and stretched phase by phase to each radio.
Three more count commits, and only choices that were made are priced. That gave 29 s, with the quicker placer and simulator, and the last fixes 18 to 22 s.
The goal of 10 s is missed. Seven runs and three fences, of which two are for the slow radios' rows, stand in the way. For 10,000 rovers on 150 km, `generate` takes 25 s and `plan` 171.

A burst ended only at a pause as long as itself, so it swallowed the silences and outlasted the run. No legal burst needs a pause of over 10 ms, so that now ends one.

## Real rivers and hard grounds

The rivers are the USGS's National Hydrography Dataset as `DOI-USGS/nhdplusTools` has it, each 30 km with a floor of 100 m and 800 rovers at random. None of these was tuned to. Members are of three runs with 5% failing.

| Ground | Relays | Air, s | Commit as members |
|---|---|---|---|
| New Hope River; its network | 216; 227 | 0.93; 0.96 | 100%; 99.8% |
| Morgan Creek | 256 | 0.97 | 99.3% |
| Jones Falls; South Branch Patapsco | 253; 254 | 0.95; 0.93 | 99.9% |
| The Yahara's network | 254 | 0.98 | **94.3%** |
| Hairpins | 170 | 0.96 | 99.9% |
| A floor of 300 m | 360 | 0.98 | 99.9% |
| A basin of 8 km², all up | 221 | **1.40** | **91.0%** |

Hairpins took 1.45 s while cells were sized for the rovers within a rover's range. A muffled cell has 0.78 of that radius.
On the Yahara all 800 are counted, but those on the last 2 km of its one long arm abort. In the basin the same 25 cells or so fail in every run, although the rule opens them. Their distance from their own colour is ordinary. A third of the rovers lose as many, and a fence for a reach of 1,000 m or for 24 colours loses none. Both were the carrier's, and are mended: the spread was sized for nine listeners in ten, and in a basin the reports of one colour's listeners jammed each other. In three runs of each, all 800 now commit and are counted.

## Soundings

Covers measure themselves, but rolls and slots follow the soundings, and a real fleet could be given only the stand-in's guesses. A `soundings.csv` in the folder is the least that serves. No station measures it for the crew.
