# Two attempts and an endorsement

Only one motion of a run may be saved. On the fence a committee of relays saw to that, and [a run then rested on it](bugs/a-run-rested-on-its-committee.md).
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
A motion that one spread cannot carry takes both, and the second root leaves it to finish. At first it left any that was longer than usual, also when its root had died.
`a_motion_that_is_longer_than_usual_survives_its_root_or_takes_both_spreads` shows that.
It was found as a wrong guess at why the bench `phases` lost 1 run of 48 with `--mid-run --root`. In that run the first root died in the first gather, and the second in the second.
The committee would have survived that, and this does not. A neighbour could draft for a second root that stays silent, since any relay may draft. That was [built later](bugs/a-run-was-lost-with-both-its-roots.md).

With this and the longer [entries](bugs/camps-that-run-out-of-contests.md), [polls](bugs/seats-that-are-not-polled.md) and [gather](bugs/orders-crowd-out-entries.md), a run has 1.20 s of air where it had 0.41, and 1.23 s with [time for a detour](bugs/news-had-no-time-to-go-round-a-gap.md).
On `sx1262-fsk` the relays now break Europe's limit on duty. On `lora` 800 rovers no longer fit in 10 minutes.

A fleet of 0.3.0 whose run now needs more periods would have its runs renumbered, and a fenced run cannot be cut to fit. Such a station refuses to start before it changes anything, and says to begin an epoch
with a longer period first. `a_fenced_station_starts_unless_its_runs_would_change_their_numbers` has that, on folders that 0.3.0 made.

| Members, with 5% of the stations down | 0.3.0, 400 to 1,000 runs | Now, 48 runs |
|---|---|---|
| Rovers anywhere | 99.2% | 99.4% |
| Camps of 40 | 98.8% | 99.5% |
| Camps packed at one end, and 10% lost | 95.9% | 99.3% |
| Failures in mid-run, and the root in every run | 99.8% | 97.9%, which is that one run |
