# Two attempts and an endorsement

Only one motion of a run may be saved. On the fence a committee of relays saw to that, and [a run then rested on it](bug-a-run-rested-on-its-committee.md).
A side of a break that has no committee cannot know whether the other side has saved a motion. So it can go on only if saving waits for the rovers themselves.

| Option | Air for 800 on 30 km | Verdict |
|---|---|---|
| A larger committee | No more | Not built. It falls to a larger rockfall, and to any break |
| Name the committee after the entries | No more | Not built. It passes the cases, and leaves the gather and the spread open to the same faults |
| A deputy endorses only a whole motion | A second spread, about 137 ms, for a root that dies late | Not built. It mends one case of five |
| Number the book by run and attempt | A second attempt with its own entries, about 610 ms | Not built. It changes every store |
| Rovers endorse, and a run has two attempts | 471 ms | Chosen |

The figures for what was not built are sums of the phases that each would repeat.

The second attempt is idle in most runs. A relay that holds a whole motion leaves it to the others, and goes on spreading what it has.
Of two motions that are still in pieces the later wins, or a first root that is seldom heard would keep everyone waiting for its own.
A motion that is longer than usual takes both spreads, and the second root leaves it to finish.

With this and the longer [entries](bug-camps-that-run-out-of-contests.md), [polls](bug-seats-that-are-not-polled.md) and [gather](bug-orders-crowd-out-entries.md), a run has 1.20 s of air where it had 0.41.
