# A rover that slept through two runs did not recover if it woke between runs

Found at 89fbf0b by a model that did not write the code, in an independent test of time and the stand-in (`two-run-sleep-does-not-recover`). A snapshot of a machine woke after
run 1's deadline, entered run 2 with its old tally, and `season_sum` fell from 100 to 0.

**Cause.** The runs that it had missed were counted up to that of the new reading, and without it, even when that run was over.

**Fix.** A run whose guard slot has passed counts as missed. Such a rover is now excluded from one run, as it already was if it woke a slot later.

**Test.** `a_rover_that_sleeps_through_two_runs_recovers_wherever_it_wakes`.

**Cost.** A rover that wakes between runs, after it slept through two, is excluded from one run.
