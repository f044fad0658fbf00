# Events and exports kept to a wrong clock that the station had taken back

**Found by** an independent test of the answers, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A stream that was opened while the clock read run 500 told no run and no order after the station had gone back | A cursor that had been told nothing was taken for a client's wish to start at run 501 | Only a bare run's number is such a wish, and it stays bare in the ids until a run is told |
| A stream that was open throughout never told the runs that went by meanwhile, nor their orders | Going back cleared the list of runs that may yet be learned | It lists every run of the last 64 that the station did not commit |
| A stopped station's export had a commit before its deadline and runs that had not begun. Later the station told the wrong clock's abort of run 20 for the real one | Going back dropped only outcomes that were not yet saved | A station that has gone back erases, with each write, any abort of a run that has not started. That also mends a store of 0.5.0 |

**Tests.** In `wrong_clock.rs`: `a_stream_that_has_only_the_wrong_time_…`, `a_stream_tells_the_runs_that_went_by_…` and `the_outcomes_of_runs_that_are_taken_back_…`. Each was seen to fail without its fix.

**Cost.** After going back, a stream can repeat a learned result of the last 64 runs, with its orders. Such a station makes one more look-up for each write.
