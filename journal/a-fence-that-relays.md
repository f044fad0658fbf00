# A fence that relays

In 0.1.3 the fence was 516 decoys that only covered. The census still hung on the rovers' longest links, and apertures
were cut along a line, which real bends defeat. On two real rivers that fence scored 91 to 99% against posts at random,
and on four it made 16 to 71% of the commits. A run took 29.5 s.

If the fixed stations pass frames on, a rover need only reach the nearest, and hiding can be exact.

## What lost

These were played in throwaway models, for 800 rovers on 30 km at a range of 250 m. None is in this repository.

| Design | Result |
|---|---|
| Fenced apertures, with decoys that relay and no turns | Commits rose from 88% to 100%, in the same 30 s |
| The same with turns, short apertures and masks | 7.6 s, and the best under 15% shadowing, at 50.3%. It is still cut along a line, and scored 72% for meshes on different stretches |
| Round cells between paired hosts, with rovers at full power | 669 relays, and 1,423 on a floor of 300 m. On real rivers it took 1.4 to 1.8 times as many as cells do. It needs no power control in rovers |
| Two rows of relays, or a zigzag | No cell closes, because a listener must lie inside its guards' hull |
| One row, against posts on the floor alone | 256 relays, but in one piece in only 87% of draws with 1% down, and 32% with 5% |
| Fewer than 465 relays, on links of 235 m | None stayed in one piece in 99.5% of draws with 5% down |
| Relays vote, and rovers only listen | One rover could commit a table that no disk holds |
| The table spread with no sums | 94% of commits with 10% of frames lost |

## The gate is exact

An earlier model checked a cell's closure at sampled points. That left slivers, and took its score from 54% to 62%. With
planned places instead of surveyed ones, a fifth of speakers leaked. With errors of the fix as a deviation of 5 m, 4% did.

So errors are bounds, and the gate uses circles alone. Covers shrink by the survey's bound, and every range is an
interval, 3 cm wide, that holds whatever a plan's 16 bits and a radio's steps make of it.

The audit asks the gate millions of times, each time with other guards up. Each cell therefore lists once where any two
edges cross, with the set of guards that cover each crossing. A question is then a pass over bit masks, and takes about 0.3 µs. A
cell is listed at its first use, since a rover meets few.

The brute-force test found no leak in 14,439 speakers on eight fences. Its controls, on about 1,100 speakers each:

| Control | Speakers that leak |
|---|---|
| Fixes four times their bound out | 29% |
| One step too quiet | 24% |
| A dead guard believed up | 21% |
| A survey four times its bound out | 3% |
| One step too loud | 2% |

A hole grows when guards are down, and must stay within the call. A long call needs more ground covered round it:

| Call, in ranges | Floor served with 5% down: winding | Hairpins | Floor of 300 m |
|---|---|---|---|
| 0.34 | 99.5% | 99.6% | 98.1% |
| 0.45 (chosen) | 99.6% | 99.7% | 98.7% |
| 0.58 | 99.3% | 99.7% | 99.3% |

## One map everywhere

Each station maps the fence itself, from places alone. The map uses square roots and whole numbers, and `libm` for the
steps of power. The turns, colours and covers go into the fleet's fingerprint, so two programs that disagree refuse each
other and do not leak.
