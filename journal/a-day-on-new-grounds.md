# A day on new grounds

Are 99% of the owed rovers counted and heard through a whole day, with base camp at an end of the canyon?

An independent test's day plays 62 runs of 800 rovers as processes. It has breaks, floods, blackouts, lost stores, thefts, seasons and camps, and 5% of all stations fail in each run. We played it on three new grounds, each on the code of the hour. **No run broke a promise.** Only ground 22 had nearly the final code.

We changed the driver in two ways. It gives `fleet stolen` the option `--no-wait`, and it counts who is owed. A rover is owed a run if it is within 195 m of a listener that stayed up, on the side with the quorum. Its report is owed if such a listener is on base camp's side.

| Ground | Base camp at | Code | Of the rovers that were | Committed | Members | Reports heard |
|---|---|---|---|---|---|---|
| 12 | 29.5 km | Earliest | Up, with no flood, break or blackout | 100% | 99.4% or more in each part | 98.1% or more in each part |
| 21 | 0.3 km | f1c0f2ee | Owed | 100% | 98.7% | 99.8% |
| 22 | 29.7 km | 2153bfe7 | Owed | 100% | 99.9% | 99.8% |

These are the worst runs, as shares of the owed:

| | Members, ground 21 | Ground 22 | Reports, ground 21 | Ground 22 |
|---|---|---|---|---|
| In a break | 99.3% | 99.1% | 96.0% | 95.1% |
| In a flood | 98.9% | 99.2% | 98.9% | 99.2% |
| In any other run | **38.9%** | 98.8% | 99.5% | 99.6% |

**One run on ground 21 counted 295 of 758 rovers**, and called 95 live relays down. It came just after `fleet season`, which misled us. Its faults and those of the run before repeat it with no change given. With [the mend for two lists of acceptors](bugs/a-second-list-jammed-the-quorum.md) and a few other commits, the same faults leave nobody out. We did not trace it further.

A season's first run left out 21 and 25 rovers on a fourth ground, before [its mend](bugs/a-season-s-first-run-left-rovers-out.md). On these three it left out 9 at most.

**Left.** Where a break cuts base camp off from the quorum, it hears only 95 to 98% of the rovers on its own side. We did not trace that.
