# A dead proposal hid what the rovers had read

**Found by** the author of the second attempt, in the simulator.

**Seen.** Every relay lost power between a run's spread and its save. The next run, with nothing down, counted 40 of 160.

**Cause.** The rovers held that run's proposal, and no relay did. A proposer takes a run for read once an entry names it, or a later one, as its snapshot. It ignored any snapshot that was newer than its own, and all were. So the last commit passed for unread, though every entry named it, and its members [gave way to its result](../room-for-an-unread-run.md).

**Fix.** An entry whose snapshot is newer than the proposer's shows that its last commit was read.

**Cost.** None. **Test.** `nor_does_it_between_the_spread_and_the_save_in_a_short_period`.
