# Played runs passed for rests

**Found by** independent tests of changes of the fleet. A rover was off while the fleet ended a rest and made one more change. It never asked for the runs between, and `result --all` left them out even beside a folder that had them. A rover that lost its store made the opposite mistake, and learned 4 results of the 32 that it is owed.

**Cause.** `note_rest` dated the change of pace by the first run of whichever epoch the station had caught up with. An export kept the longer of two folders' lists, and dropped results by it.

**Fix.** [The operator signs bounds on each change of pace](../counting-rests.md). An export takes the list that has the later change, and no list hides a result.

**Cost.** A few bytes in announcements.

**Tests.** `a_rover_that_is_away_as_a_rest_ends_learns_and_streams_every_run`, and `no_station_takes_a_run_for_a_rest_and_one_that_was_there_knows_each_rest`.

**A second test** of that fix upgraded a resting fleet from 0.15.0. The old record named no epoch, so the station took its own list for stale and replaced it by bounds that an old roster lacks. An old list that ends at the present pace now stands. `a_resting_fleet_of_0_15_0_keeps_its_rests` shows it.
