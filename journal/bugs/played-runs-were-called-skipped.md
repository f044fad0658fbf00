# Runs that the fleet had played were called skipped

**Found by** an independent test of [the fix for skipped numbers](skipped-run-numbers-were-counted-as-runs.md), which made this bug. An epoch that skips numbers reached one rover in time, and the others two runs late. That rover listed their two committed runs as `skipped`, and never learned them or the order in one.

**Cause.** A rover took a skip for sure if it held a book of the epoch that it left. That shows that no other epoch lay between, but not that the fleet left when it did.

**Fix.** A run that is committed or learned names the run that it follows. If that lies in a skip, the skip now begins after it, and the rover seeks the runs before.

That first left the numbers listed until the rover had committed or learned such a run. Now its status and its exports list a skip only once such a run has borne it out.

**Test.** `a_rover_that_changes_over_before_the_fleet_learns_the_runs_that_it_skipped`, in `tests/epochs/skips.rs`, and `finds/stations/played-runs-are-called-skipped`.

**Cost.** None.
