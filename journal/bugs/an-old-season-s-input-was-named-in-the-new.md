# An old season's input was called counted in the new one

**Found by** an independent test of upgrades. 0.3.0 had closed a season. After the upgrade and a lost store, an input of that season was `counted` in a run of the next, whose sum was 0.

**Cause.** The converter wrote a run into the log only where no outcome named it. Outcomes go with the store.

**Fix.** It also writes each run that may have been the last of its season to count the rover. A folder that an earlier release has already converted is not mended.

**Test.** `the_log_names_a_closed_season_s_last_run_since_the_outcomes_go_with_the_store`.

**Cost.** A few more records in a converted log.
