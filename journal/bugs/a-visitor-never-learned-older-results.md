# A rover that came to a fence for single runs never learned older results

**Found by** an independent test of the fixes to missed results. A rover missed 40 runs, and was then in reach for one in three. After 25 commits it still lacked 33 results, and an order to all.

**Cause.** Neighbours answer one stretch in the run of the ask, and the rest a run later. The rover asked for its latest stretch, and each visit had a fresh one.

**Fix.** At every other return it asks for what it still sought when it left. The fresh stretch that gave way is joined to the next.

**Tests.** `a_rover_that_comes_for_single_runs_learns_older_results` lacked 20 results before. The case is `finds/crossing/visitor-to-a-fence-never-learns-older-results`.

**Cost.** No air. While a visitor seeks older runs, half of its fresh results come one visit later. A run that aborted everywhere can take four such turns.

**Left,** and [since mended](a-visitor-that-restarts-never-learned-older-results.md). Whose turn it is stays in memory, so a rover that restarts for each visit is as before. Turns by the run's number were not built: a new start takes every run that aborted everywhere for a backlog, so they would often hold up the fresh results of any rover that restarts.
