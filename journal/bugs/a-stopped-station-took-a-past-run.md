# `rekey` took a stopped station's last run for the present

Found by an independent test of the operator's tools, by a model: rekey-stopped-takes-past-run. A rover that had been off since run 2 was given, at run 29, an epoch from run 31.
It changed over alone, and the rover that was to be retired stayed.

**Cause.** The check of the time to spread read the run from the key file.

**Fix.** It asks the running station. One that has run before and cannot tell the time is refused, unless `--catch-up` is said. One that has never started is taken to be before its first run.

**Test.** `a_stopped_station_cannot_tell_that_an_announcement_is_in_time`.

**Cost.** An announcement must enter the mesh at a station that is running.
