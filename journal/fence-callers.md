# The default fence: callers, margins and colours

**Problem.** [A second reader](thin-fence-read-by-a-second-reader.md) found that single posts which hear 0.8 as far hear rovers once one listener dies, and that the placer might spend the depth of cover on which hiding rests.

## Callers

Each of two callers takes the highest step that is clear of weak ground, up to one that goes as far as any invited rover is heard. They cost 110 ms of air at 12 colours, and two stations.

At first a cell opened only if both callers reached its listener and both acknowledged, as a hole demands. But the default has no hole, and each demand shut cells that hid well:

| Change | Gain |
|---|---|
| With no hole, a caller may fall short; and five stand by, not four | Cells shut for their callers, with 15% down: 3.4% to 0.6%. At 50% shadowing: 1.0% to 0.03% |
| With no hole, one acknowledgement is enough | A relay that loses half its frames no longer costs a rover |
| A relay that heard no verdict in its last run is the last to be asked | For two deaf neighbours. Not measured alone |

The price is that a few cells then fall to a single deaf post with two deaths, not three. We did not make a deaf relay stop promising, since every guard would then be silent in the first run after an outage of the listeners.
On the plain rule, a caller that crashes before it acknowledges still shuts its cells for that run.

## What lost power bares

`Terrain::exposure` tries posts 12.5 m apart round every cell, and counts the failures that it takes to hear a rover on the floor. The figures are the times that this happens to one of the best 50 posts in 300 runs, with 5% failing after each roll call.
Three failures in every cell give 1.9.

| Fence | Bared | Bared with no caller | The same, hearing 0.9 | Hearing 0.8 |
|---|---|---|---|---|
| Plain rule, winding | Always | 1.9 | 1.9 | 1.9 |
| **Default, winding, 10 colours** | 0.01 to 0.05 | 0.0002 | 0.007 | 1.9 |
| The same at 12 colours | 0.008 | 0.0002 | 0.006 | 7 to 9 |
| 300 m wide, 12 colours | 0.03 | under 0.0001 | 0.02 | 28 |
| A basin of 3 km, 15 colours | 0.004 | under 0.0001 | 0.004 | 24 |

**Wrong guess.** We expected wide floors to need a term in the placer. They do not: a cell that is to open with one guard down must have a fourth cover with all up. k = 3 would cut the first column by 30 to 40 times, for 13 stations, and is not needed.
At a hearing of 0.8 a wide floor has places that one failure leaves with no caller. That is beyond the stated tolerance, and is not mended.

## Stations

For 30 km of winding floor, to serve 99.1%, on two grounds each:

| Muffling and back-off, in steps | 12 colours | 11 | 10 |
|---|---|---|---|
| 11, 2 | 205, 206 | 213, 214 | |
| **11, 1** | 197, 198 | | **213, 215** |
| 12, 1 | 197, 199 | | 210, 211 |
| 15, 1 | | | 209, 210 |
| Air, with parcels and notice | 1.09 s | 1.04 s | 0.97 s |

A cover is never two steps too high under a drift of 1 dB a day, so one step of back-off does. Under 3 dB it jams 6% of cells, where two jam 0.6%.
A run must stay under a second, so the default has ten colours and misses the goal of 200. To serve 99.3% takes 220 stations, and counts 99.2% in place of 98.9% where a tenth of all frames are lost.
It also counts 98.2% and 98.4% at 15% and 50% shadowing. That is `5e64cd70`, taken back because one rover's announcement then needed over two runs, for a cause that we did not find.

**Worth trying next.** Muffling by 15 steps takes no more stations on a narrow floor, and its last column above is 0.5 to 1.2. It shrinks invitations to about 190 m, and floods part it three or four times as often. It was not played.

A floor under 10 km is laid to lose down to a third as much, since one cell may hold its quorum. On 3.75 km that takes 39 stations for 35, and the most floor that one failure takes falls from 4,300 m² to under 1,600.
A floor under 400 m is widened first, since it had too few listeners to call for each other.
