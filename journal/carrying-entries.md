# Carrying entries

A listener gets one frame a lap, from a random neighbour. Across a bridge between two camps that is a frame
every 10 to 40 laps, and the sender hears what the far side has just as seldom. Against the floor (frames of
unlimited size), the first gossip lost 8% on a ladder and 80% on a chain of 40-cliques joined by four links.

Figures are laps until every station has every entry, the median of 4 to 8 runs of 800 stations with 127-byte
frames. Differences under about 50 are noise. "Narrow" is heavy-tailed tallies, mostly under 30. "Wide" is 32
bits and a priority.

| Carrier, narrow | Ladder | 6-cliques, shared station | 40-cliques, 4 links |
|---|---|---|---|
| Floor | 1,252 | 1,162 | 886 |
| Plain: 10-bit ids, newest first | 1,352 | 1,384 | 1,600 |
| Coded whenever a neighbour is behind | 1,400 | 1,512 | 1,712 |
| Plain: Rice-coded ids, usual widths | 1,304 | 1,216 to 1,320 | 1,240 to 1,288 |
| The same, coded from a backlog of 20 | 1,304 | 1,384 | 1,232 |

| Choice of entries, wide | Ladder | 40-cliques, 4 links |
|---|---|---|
| Newest first | 1,688 | 2,616 |
| The same, not favouring entries that nobody has echoed | 1,712 | 2,984 |
| At random among the unechoed, then among news | 1,584 | 2,528 |
| Weighted by an estimated chance that each neighbour lacks each entry | 1,544 | 2,832 to 3,184 |

With 16-bit tallies and a priority, coding took the 40-cliques from 2,080 to 1,840 and left the ladder at 1,460.

## Coding

A frame names a sample of the sender's entries and adds parities over them. A neighbour needs to lack few enough,
whichever they are, so the sender needs only the size of a backlog, which any sample estimates. One frame can
serve both sides of a bridge.

We expected this to be the large gain, and alone it was a loss. The bitmap costs as much as ids do when rows are
short, and an estimate that is too low wastes the whole frame. It pays only across a bridge with a real backlog,
so that is where it is used. Halving the bits of a plain entry, from about 23 to 14, did far more.

A neighbour that holds another version of a sampled entry solves for garbage. The check began at 40 bits. A review
put that at one wrong row in 2,000 fleet-years, and it is now 64.

We did not build partial sums. They serve the census and no other algorithm, and leave no entry to restore to a
station that has lost its disk.

## What did not help the crowded chains

With the final 84-byte frames, the 40-cliques decide at lap 1,832 and a chain of 20-cliques that share a station
at 2,888, twice and three times their floors. The bridges are far from full. The sender just does not know which
few entries the far side lacks. Eight runs each:

| Change | 40-cliques | 20-cliques |
|---|---|---|
| No coding, and the last 50 laps' entries first | 2,120 | 3,584 |
| The same, learning which neighbours' entries the far side already has | 1,976 | Half the runs unfinished at 3,600 |
| That learning, with coding | 1,888 | 2,744 |
| Twelve settings of the threshold, shares, margins and estimates | 1,832 to 1,936 | 2,688 to 3,208 |

None is clearly outside the noise on both, so none was kept.

## Smaller frames

The set of voters made a frame 127 bytes. We had ruled out sending it in parts, reasoning that each part would
travel at half speed. It does if parts take turns. If a frame leaves out the parts with the least news, a part
that falls behind is sent every time, and the set loses only a few percent.

| Frame | Laps in 300 s | Ladder decided | 40-cliques decided |
|---|---|---|---|
| 128 bytes | 1,624 | 1,376 (85% of the run) | 1,288 (79%) |
| 112 | 1,784 | 1,416 (79%) | 1,456 (82%) |
| 100 | 1,936 | 1,416 (73%) | 1,616 (83%) |
| 88 | 2,112 | 1,440 (68%) | 1,720 (81%) |

Small frames are free where a bridge is the limit and a gain where depth is. We took 84 bytes. With single links
the balance tips: 40-cliques took 732 s at 88 bytes, 704 s at 128 and 775 s at 176, so frames grow as the class's
cut narrows.

A shorter tag would buy 6%, but GCM-SIV's cannot be cut, and we wanted a cipher that survives a cloned station.
