# Late readings made a right clock seem to leap

**Found by** the test `a_stations_memory_holds_this_runs_keys_and_no_earlier_ones`, which failed now and then on a loaded machine, since an old key stayed in memory.
A copy that prints more caught it once in about 100 plays. The bytes were the station's live keys of run 2, and its alarm said that the clock had leapt to run 3. Frames had been up to 3.8 s late.

**Cause.** Two readings that keep pace with each other set the ceiling of the radio's lead over the computer's clock. Under load both can have waited equally long, and the ceiling fell by that wait.
The next timely reading was then over it. The station fell silent and kept its keys for two more starts of a run, which the test's held clock never gave.

**Fix.** A reading is never early, so each is a floor for the lead. The ceiling stays above that floor, which sinks only as fast as clocks drift, and is forgotten when the clock steps back.

**Tests.** `readings_that_all_waited_as_long_do_not_make_a_timely_one_a_leap`, and as its control `a_clock_that_was_ahead_and_has_stepped_back_is_doubted_if_it_leaps_again`.

The test that found it had a fault of its own, which showed when its station was paused. It tried the dump on the first frame of each run, and that is filler if its speaker is late.
Its control then failed, and its other checks proved nothing. It now takes the first frame that the run's true key opens.

**Cost.** A clock that has stood still, and then steps on by no more than it lost, is believed at once.

**Left.** A station whose readings have all been late since its start has no better floor. [That has a fix of its own](late-readings-since-the-start.md).

**Wrong guesses.** We suspected the algorithm's thread, and copies of keys in the unused bytes of moved values. No dump showed either.
