# `cluster` hung on a stopped station, and Ctrl-C could leave out a run that had ended

Found by an independent test of the stand-in, by a model.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `stopped-station-hangs-cluster` | After `fault channel` the launcher waited 300 s for a station that someone else had stopped, and looked at no signal | It passes over a process that is stopped. After Ctrl-C it waits 20 s at most for any other | `a_station_that_someone_else_stops_holds_up_neither_a_new_channel_nor_the_end` |
| `ctrl-c-fails-a-sound-record` | A clock that is halted in a run's last block gets to the deadline, and nobody collected that run. Its fates were recorded, so `check` failed | The player collects what has come due once the clock stands | `ctrl_c_in_a_runs_last_block_leaves_that_run_in_the_record` |

Neither costs anything.

**Seen to fail.** With its fix taken out the first test hangs, and the second fails.
