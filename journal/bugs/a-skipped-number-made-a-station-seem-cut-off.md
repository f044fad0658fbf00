# A skipped number made a sound station seem cut off

**Found by** the fault test of a season. Between an epoch's start and its first run, `fleet add` refused a rover that had committed the last run as "silent or cut off". A theft was refused in the same way.

**Cause.** The epoch skipped run numbers. The station's `last_run` was then the last skipped number, and the command asked whether it had heard its fleet in that run.

**Fix.** Until the epoch has had a run, the command takes the last run from the calendar of the epoch that the station left, which the operator's history has.

**Test.** `a_station_takes_a_change_straight_after_a_skip_unless_it_was_cut_off`, in `tests/epochs/skips.rs`.

**Cost.** None.
