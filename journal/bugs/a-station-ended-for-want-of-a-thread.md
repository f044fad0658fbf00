# A station ended when the system had no thread to give

**Found by** a model that looked for why stations had vanished on an overloaded machine. A random season had failed there with a station's socket gone, and the machine had run out of threads at about that time.

**Cause.** A station starts a thread for the algorithm at the end of a run, and panicked if it got none.

**Fix.** It then does the work on the thread that it has.

**Test.** `a_station_that_is_given_no_more_threads_plays_on`, which was written first, and failed with the socket gone.

**Cost.** While an algorithm runs in that way, the station neither erases old keys nor ends on a signal.

**What is not shown.** The season's logs were lost, so we cannot prove that this ended its station. It did not fail again in 27 plays without the fix, 12 of them crowded onto four cores, nor in 30 seasons of two rounds.

Nor does this explain [the stations that ended with status 0](../the-fleet-of-96-on-one-machine.md) and nothing in their logs. By reading, only SIGTERM or SIGINT does that, and other programs shared the machine and its 32,768 process ids.
A station now logs either signal, so that the next case can be told. `an_operator_provisions_runs_…` asks for that line, and failed without it.

A second reading agreed. Every loop of the daemon ends only once it is told to stop, a thread that fails or panics gives status 2, and only the two signals tell it to stop. Status 0 is the right answer to those, so this is no bug of the station's.
