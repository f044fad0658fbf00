# A run that a station was away for ran the algorithm under its lock

**Found by** a model, with a new test of [a parked rover's spares](a-parked-rover-s-spares-rested.md). After a change of epoch, a spare whose algorithm was slow rested in every run, and `status` got no answer.

**Cause.** A station with no motion rehearses the algorithm, so that its time does not show whether it commits. The daemon does that on a thread of its own, for the run that the node is in.
But one reading can both begin a run and close it, as after a pause, or when the radio comes back after the run's last frame. The node then rehearsed by itself, under the lock that clients and the roll call need, and for as long as the algorithm took.

**Fix.** Such a run is not rehearsed. The station had no part in it, and so has nothing to hide about it.

**Test.** `a_run_that_a_station_is_away_for_does_not_call_its_algorithm`, which was seen to fail without the fix.

**Cost.** Nothing.

**A wrong guess.** We first blamed the new answer to the roll call, until a plain relay failed the same test.
