# A station that planned no more runs kept its last schedule's key

**Found by** a model that read the code for keys which outlive their run. A dump of a retired rover showed it.

**Cause.** The planner's key was replaced only when the next run was planned. A station that is shut out plans none, so whoever captured it could work out the schedule of its last run.

**Fix.** The planner's key is erased when the station's keys move past its run.

**Test.** `a_station_that_plans_no_more_runs_keeps_no_schedule_of_its_last`.

**Cost.** Nothing.
