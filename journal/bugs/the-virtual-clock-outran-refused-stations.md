# The virtual clock outran the stations that it had refused

**The problem.** The test of random seasons failed once in CI, on 86070de4. The log was cut before the reason, since the test printed its steps first.

**Finding it.** It passed 16 + 41 plays of seed 0 and 73 of seed 1 here, at a load of 60 to 90 on 32 cores. [An earlier search](a-test-outran-a-refused-station.md) had already learned that load hides
such races, and we still spent half an hour on it. What found it was the spread of the plays that **passed**. One wait of seed 1, which may take 80 runs, took 25 in 42 plays, and from 26 to 61 in the other 31.

**Cause.** That wait is for an epoch that skips run numbers, after a change of the period was taken back. The channel follows a new epoch once most rovers ask for it, but skips runs only on the word of most stations.
In between it refused those that asked. They tried their other epochs on timers of 0.2 to 2 s, and the virtual clock played on without them. Runs with half of the fleet missing are quick, so on an idle machine a pause can outlast 55 of them.
This was a fault of the product: in the stand-in, such a change lost runs.

**Fix.**

- A station that is changing over waits for the others to bear out its time, as it already waited for them to ask for its epoch.
- Between runs, the virtual clock waits for any station that it has refused, until that repeats a request or gets a seat. A new epoch or a skip makes every refusal new again. The wait ends 3 s after the last request, so a station that is killed costs that once.

**The first form of that wait had no end.** In seed 0 the fleet is split three ways, and the parts take the channel from each other. Each time made every refusal new, so the season hung. No run now waits more than 3 s for refusals. It still hung, since each time also restarted the older wait for a new epoch's roster. That ends now once a fleet has had the channel three times before one run.

The second is the cure of the kind. The first spares most changeovers the wait. The test's seeds, limits and steps are unchanged, and it now prints the reason first.

| Plays of seed 1 whose wait took at most 25 runs | |
|---|---|
| Before | 42 of 73 |
| After | 12 of 12 |

`the_virtual_clock_does_not_outrun_stations_whose_refusal_is_out_of_date` fails without the second change.

**Not shown.** The failure itself never recurred, so this is the one cause that we found with the reach to give it, and no proof. The clock still does not wait for a station that has closed its connection and has yet to open the next, since it cannot tell that from a crash.
That gap later cost a test of the gateway a new season's first run, once. **The test was eased, and the product not mended:** it now stops before that run until the stations are back, as the tests of epochs do. [A later entry](../a-fleet-that-changes-in-the-stand-in.md) mends it, and restores the test.
