# A fenced station of 0.3.0 did not start if its run had outgrown its period

A stated limit of the upgrade to 0.4.0, taken up by a model.

**How it showed.** A fleet with a period of 3 s had runs of under 3 s, which now take 3.5 s. Every station refused to start, so its results could not be read and `rekey` did not work.

**Cause.** A run's number follows from the clock and the time between runs, which is as many periods as a run needs. With more of them the numbers would fall behind those already played, and the stations be silent for as long again.

**Fix.** Such a fleet's calendar moves so that its numbers are 500,000 ahead at the epoch's first run. That follows from the roster alone, so every station, the operator's folder and an old announcement agree with no word between them.
A station takes the step as after a long stop, once the clock has counted on through two starts of a run.

**Options that lost.** To go on from the last run played needs a run that all agree on, and they were stopped at different ones. To play only every second number breaks every rule that speaks of the next run.

**Why a deep mesh of 0.1.3 is left as it is.** The same step would give it the run that its class needs. But three releases have kept its numbers and cut its run, and a mesh that is easier than its class commits in that.
The roster does not say which kind it is. To mend the deep ones would halve the runs of the others, so that stays the operator's choice, in an epoch.

**Test.** `a_fenced_station_whose_run_has_outgrown_its_period_starts_ahead_of_its_old_runs`, on folders of 0.3.0. It takes the place of one that held the station to its refusal.
We also upgraded such a fleet from the program of 0.3.0 on the real clock, where 0.4.0 refused. It counted its old and new inputs, and changed epoch on time.

**Cost.** On a real radio that fleet's run numbers leap, so orders with a last run expire and a waiting epoch begins at once. It loses two runs, and its runs are then further apart.
An epoch that has played over 500,000 runs may still be behind, and needs a new one by hand.
