# A rover that was long away never learned the oldest of many long results

**Found by** an independent test of 0.4.0, by a model, which kept a rover away for 30 runs with results of 1.3 KB.

**Cause.** Relays forget one result in each run, so they must pass on one in each. A small fence had turns for about 1 KB, and sent longer results newest first.

**Fix.** The two gathers of a run have turns for the longest result that is passed on, from a single listener. Results that fit in both go oldest first.
A run that is [cut short](phases-too-short-for-poor-links.md) by its period keeps the old turns.

**Test.** `a_rover_learns_thirty_long_results`, with results of up to 16,000 bytes and a tenth of all frames lost. Its case of 3,000 bytes was an expected failure before.

**Cost.** Nothing for 800 rovers, whose gathers were long enough. With the longer crossings, 100 rovers on 3.75 km take 1.22 s of air where they took 0.53 s.

**Not taken.** A class could state how long its results are, and spare a census that air. That needs a new layout of announcements, and a bound from every algorithm.
