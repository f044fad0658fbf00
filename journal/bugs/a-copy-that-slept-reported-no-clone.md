# A copy that slept reported no clone

`faults copies`, which nothing ran, failed 16 of its 84 cases, also on 0.14.0. An original was paused or lost its radio while its copy ran, and came back between runs with no restart.
It took its row back with the right tally, but said that its disk had been wiped or rolled back, and reported no clone.

A station looked for another start only in the runs that its own log had entered, and a sleeper has entered none of the copy's. On waking it claims its row as after a restart, and so forgot
that it had owned that all along.

The process now keeps the epoch and the term in which it was last granted the row. A later term of that epoch, in a row that its log did not write, is another start's.
That changes only what is reported. `a_station_that_wakes_after_its_copy_was_counted_…` asserts it.
