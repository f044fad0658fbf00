# The virtual clock gave refused stations only three seconds

**Found by** an independent reading of [the earlier fix](the-virtual-clock-outran-refused-stations.md), which had been capped at 3 s of wall time so that a split fleet could not hang the clock.

**How it showed.** The test of random seasons had failed once in CI, and the tests of epochs once in 80 plays. Neither was ever repeated. Reading the channel gave three races with the reach to cause them.

| Race | Fix |
|---|---|
| A refused station that took over 3 s to ask again was outrun | The clock waits while its process lives and is not stopped, by the rule for any slow station |
| A station's wish for a new epoch lapsed after 3 s, so slow stations might never make a majority at one time | A wish lapses only by the station's own later requests, or when it has gone |
| A station that was refused for being ahead was not waited for once the clock had got there | Its refusal is then out of date, as after a change of epoch |

**The wait now ends by a count.** A station is awaited until it repeats a request. Before any one run, its requests become new again only once by getting a seat.
Once a fleet has taken the channel three times, that run waits for no refused station.

**Tests.** `the_virtual_clock_waits_for_a_refused_station_that_is_slow_to_ask_again` and `the_virtual_clock_does_not_outrun_a_station_that_it_has_caught_up_with` both fail without the fix. The lapsed wish has no test of its own.

**Cost.** A refused process that hangs holds the virtual clock for `--patience`, once. One that dies is noticed in a quarter of a second, where it took three.

**Left.** The channel cannot see a process on another machine, so a refused one there still gets 3 s between tries. There is still no proof that these races caused the two failures.
