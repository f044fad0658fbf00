# Carrying many rows

**Problem.** 10,000 rovers on 150 km took 3.35 s of air, where 3.1 are required. The gather was 0.96 s of that, the launch 0.23 and the spread 1.02. And in a first run, whose rows are longer, 800 rovers that all stood on one side could lose a tenth in the gather.
Figures are with 5% of the stations down and a tenth of all frames lost.

**Outcome.** The run takes about 3.2 s, which is still a miss.

## The floor

At most one frame crosses a place in two slots. Real waves give a listener about 0.44 of all slots from each side, and the slowest place a third. With losses, a coded crossing of N frames over H hops also queues for about 2√(N × H × loss) frames.

| ms | Each byte once in two slots | With overhead, real waves, loss and queues | Before | Now | What stands between |
|---|---|---|---|---|---|
| Gather, 110 kB from one side | 290 | 620 | 965 | 790 | A relay that misses a row's next hop sends it again |
| Launch | 0 | 0 | 228 | 228 | The text must outlive its proposer before it is locked |
| Spread, 155 kB | 410 | 860 | 1,016 | 1,016 | The last sums of the last rovers |

Two fifths of the text is room that most runs leave empty: a salt for every rover, and an eighth for handovers. It travels all the same, since otherwise the rovers would decide whether the text arrives in time.
The [window's way](exchanging-the-reports.md) does not serve the census. All must agree on one table, so no piece can leave before the last row has come.

## The gather

A model with the real fences' links gave these slots for 334 frames from one side, on two grounds and both sides. The timetable had 1,857.

| Design | Slots | Verdict |
|---|---|---|
| As it was | 1,510 to 1,780 | One side of the root got far less of its ear than the other |
| With perfect knowledge of what has passed | 1,180 to 1,520 | The bound for any acknowledgement |
| **Waves from one end, through the centre, 23 a cycle** | 1,320 to 1,540 | Chosen. The timetable has 1,516 |
| The same with 25, or 21 | 1,350 to 1,620, and 1,380 to 1,580 | |
| The same, and each frame says which of 90 rows have passed it | 1,210 to 1,410, in frames 4% longer | It would save about 45 ms, for a new field. Not built |
| A digest of each batch in place of that | A tenth under the first row | It works only where no rows join |
| The freshest rows first, so that repeats fill only idle turns | 1,540 to 1,940, or never | Lost rows wait too long |
| The oldest rows first | Never | Each hop is short |
| Waves that are weighted again over four passes, or freed near the centre | No better, and worse with a side canyon | |

For 800 rovers with a first run's rows, the new waves need 185 to 210 slots where the old needed 220 to 300. The timetable has 216, and keeps them, so that run now has time.

**Cost.** A long gather has time for all rows from one side at their usual length. In a first run they are a third longer. If all 10,000 then stand on one side, 91 to 96% are counted, where 95 to 98% were. Other runs count as many as before. The order of the rows now follows from the run, so others are left out each time.

## The spread

On three grounds every relay had the text by slot 810 of 1,000. We took that for slack: the pace is that of the slowest place, so losses should cost only the root of the length. "Carry a large fleet's rows and proposal in less time" built that, and took 3.11 to 3.15 s.

It lost. On other grounds the fence's ends asked for a retry in 8 calm runs of 24, and about one rover in 10,000 lacked one sum of the proposal. With the full time, none did in ten runs. Stations that are down slow the slowest place too, and that costs each frame.

| Tried for the last sums | Rovers without the text, for each run |
|---|---|
| Spare sums from any generation, as before | 1.2 |
| From the generation that has had the fewest | 0.6 |
| Counting only those from further out, and half the turns for a neighbour that is a generation behind | 1.1 |

"Give a long spread its time back" removed all three.

## Not tried

- **A launch that overlaps the spread** would save up to 0.2 s. Pieces would pass on before the locks, so relays would have to follow two drafts.
- **No launch.** A proposer that died in the spread would cost the run, about once in 150 with 5% failing.
- **Frames of their own for the delivery** would save 14 ms, on paper.
