# Three more days at full size

[The day of 800 rovers](a-day-on-new-grounds.md) had met its shares on only one ground. We played it again as processes, with base camp at an end, and 5% of all stations failing in each of its 62 runs. **No run broke a promise.**

The driver's rule for who is owed is as before: within 195 m of a listener that stayed up. On a straight canyon its rovers also drive between runs.

| Ground | Base camp at | Code | Owed that committed | Members | Reports heard | The worst run outside a break: members, reports |
|---|---|---|---|---|---|---|
| 41, straight | 0.3 km | With [room for an unread run](room-for-an-unread-run.md) | 100% | 99.83% | 99.74% | 99.0%, 99.0% |
| 42, straight | 29.7 km | The same | 100% | 99.80% | 99.76% | 97.1%, 99.0% |
| 43, winding | 0.3 km | 37be651f | 100% | 99.78% | 99.77% | 98.4%, 99.3% |
| 31, winding | 0.3 km | 0.16.0 | 100% | 99.83% | 99.78% | 99.2%, 99.1% |
| 32, straight | 29.7 km | 0.16.0 | 100% | 99.79% | 99.70% | 98.7%, 99.0% |

So this day never meets the unread run, and 0.16.0 passes it too.

**Three runs of ground 43 aborted, and are not in its shares.** The day's flood of the centre takes 1,600 m from west to east, which was more of that winding floor. The nearest live relays were 2,216 m apart, and reach 1,945. The larger side had 101 of 196 relays at most, and a quorum is 104. The driver's rule looks only at how far east relays stand, so it called those runs owed. With them the shares are 94.9, 94.7 and 97.6%.

The 97.1% is 22 rovers of the day's camp of 80, which is twice the class's bound. The 98.7% is a season's first run. Eight of its ten had failed in the run before, and [could not tell](bugs/a-season-s-first-run-left-rovers-out.md) whether that had counted them. Such a rover guesses that it was not counted. The other guess would suit one that had been admitted, and was not tried.

## The two leads

**A base camp that is cut off heard 95 to 98% of its own side.** It did again, and 94.7% in one run. Nearly all of those that it missed stood within 200 m of the break. Cells there have lost half their covers, so they shrink or stay shut, and the driver's 195 m is too generous. A sweep in the simulator, with the exact rule of who is served, had readers at both ends of 15 km through 252 runs of floods, breaks and cuts. They heard 99.9% of what they were owed.

**A flood of 1,650 m lost reports.** On the straight canyon that we played, it left no link across. Base camp heard 98.6 to 100% of its own side.

In that sweep one reader beyond a new flood of a kilometre, near the fence's end, lacked 12% of the reports in one run. We did not trace it.

## A harder day

Two shorter plays had what the day lacks: a break and two cuts in the middle, half the relays' disks lost, all rovers switched off in the gather, and both steps of a move. Every calm run after them counted 99.6% or more of the owed.
The move's first run showed that [far new relays join late](bugs/far-new-relays-miss-their-first-run.md).
