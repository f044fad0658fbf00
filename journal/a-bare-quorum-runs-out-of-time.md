# A bare quorum runs out of time

## The problem

We had tuned [the vote's timing](following-a-smaller-table.md) on generated ladders, and then played the yardstick
once more: one fixed ladder with scripted faults, which is not in this repository. It made 96.7% of its commits. Over 128 seeds it missed 99% in 25, and release 0.1.1 had missed in 13. Our
earlier plays of it had each used one seed.

In its third run two faults break the ladder at lap 560, and leave 443 steady rovers on one side, for a quorum of 421.
The far end has the table by lap 1,300, votes at 1,480, and its votes must then cross all 443 again. They arrived at about lap
2,140 of 2,168. Of the 12 worst generated runs that we drew, at least 8 were lost the same way.

## Waiting less

The only large slack is the quiet of about 210 laps, so we tried that first. Commits on the same seeds, with
[news first](#carrying-faster) in every row:

| Gap that is waited out | 512 ladders, no faults | 700, brief faults | 1,970, lasting faults and a season's tallies | 481, a cut too | Yardstick: misses in 256 |
|---|---|---|---|---|---|
| **170 laps** | 100% | 100% | 99.23% | 99.49% | 32 |
| 136 | 99.84% | 99.46% | 99.19% | 98.65% | 22 |
| 110 | 99.33% | 98.32% | 99.20% | 97.06% | 57 |
| 110, with the old lull | 98.79% | 97.28% | 97.78% | 98.76% | 6 |
| 136, and a table that lacks over 5% waits up to 55% of the run | 100% | 99.71% | 97.11% | 84.13% | 11 in 218 |

The last row was stopped early, and has 76 to 93% of the runs. The ladders with a cut have small tallies.

Those that help the yardstick pay with runs that have no fault at all, or with cuts. The last row keeps the small side from voting until
the break has mended, which suits that one break. A shorter gap only when under 1.5% of the entries are missing was no better:
18 misses for 23, and chains of 6-cliques fell from 99.9% to 98.5%. We kept the waits.

Much of the regression came from the quiet's slope, which stops the far end from voting on its own timer. With no slope the yardstick
missed in 13 of 96 seeds and not 22. Half the slope, on top of the changes below, gave 19 misses for 23, but 99.27% for 99.37% with a
season's tallies, and 9 runs lost for 6. We kept the slope too.

## Carrying faster

We then flooded an ideal vote over the same frames: it starts when the real one does, and every frame carries every voter. The
proposal kept up with it. The decision was 45 laps behind, for two reasons.

- A restarted rover needs the whole table, and its neighbours gave it six frames in eight once their news was 6 laps old. On
  a rung with one live rover, the news often had not got across by then.
- A frame holds half of the voters' bitmap. The few new votes are scattered over all of it, so each had half the chances.

| | Laps behind the ideal at the last rovers | Yardstick: misses in 256 | Lasting faults and a season's tallies: commits (runs short) |
|---|---|---|---|
| Before | 45 | 51 | 99.17% (122) |
| A proposal or a decision gets every frame for 15 laps | 25 | 32 | 99.23% (110) |
| and a list of the last 2 blocks' voters, up to 24 | 21 | | |
| of the last 4 blocks', up to 40 | 11 | | |
| **of the last 4 blocks', as many as fit** | 0 | 23 | 99.37% (86) |

In a chain of 40-cliques the list cost 24 laps, since a neighbour hears one frame in 40, so crowded stations leave it empty. A
ladder with no faults is decided 10 to 20 laps later, with 700 to spare.

## What the independent check found

The six ladders of real processes made 99.00% before, and 98.93% in each of two plays after. Their short runs fell from 15 to 9 and
10, but 220 runs cannot show a gain of 0.2 points, and did not.

We had changed the layout of votes and kept its key, since the old layout had never been released. The independent check ran a build of each
side by side. The new one read the old one's salt as a second set of voters, and 5 stations of 12 committed ten runs with no
quorum. The layout now has a key of its own. The checker also found that a part of the bitmap had never fitted the
shortest frames of rosters over 9,216, so there are now 32 parts and not 16. That came two commits after the new key, so those
two builds share it, and lay out rosters over 1,024 differently.

## What is left

The decision now reaches the last rovers with the ideal one, and others up to 24 laps after it. The yardstick still misses in 14 of the 128 seeds. It is back where
0.1.1 was. The rest needs a longer run, or a way to know that the gather is over without waiting. Counting rounds with every
neighbour would know, but moves at the pace of the slowest link and not the fastest. We did not build it.

One ladder in 1,280 with no faults split its vote, with these changes and without. Its last entries trailed by just the quiet.
