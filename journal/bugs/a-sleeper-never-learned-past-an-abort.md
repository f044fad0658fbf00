# A rover that slept between runs never learned a result from before an abort

**Found by** an independent test of the core, by a model, as `sleeper-never-learns-past-an-abort`. A rover that was switched off between runs missed a run with an order to all. A later run aborted everywhere. After 60 more runs it still had neither the result nor the order.

**Cause.** A rover asks for the latest stretch of runs that it lacks, and gives that up after four runs in vain. The count is in memory, so each start began again with the aborted run. A new epoch clears the count too, so a change in every run had the same effect on a rover that stayed on.

**Fix.** In its first four runs after a start or an epoch, a rover's stretches take turns by the run's number. A stretch from the last four runs still goes first, so a rover with neighbours still learns it in the run of its return.

**Test.** `a_rover_that_sleeps_between_runs_learns_a_result_from_before_runs_that_all_aborted`. It failed before the fix.

**Cost.** None on the disk, which is why the count is not saved: it would change in every run.

**Left.** A result that is too long for one run's delivery, about 1,500 bytes, comes in pieces that are kept in memory. A rover must stay on for those few runs.
