# A fetched snapshot took the rows' time

**Found by** an independent test of the customer's day at full size.

**Seen.** The run after a power cut of every relay left out 228 of 800 rovers, all on one side. The first run on a moved fence left out 128 to 148.

**Cause.** When no acceptor remembers the last run, one stale acceptor has the whole snapshot fetched ahead of the rows. That happened in the quick gather and again in its retry, which had no time left for rows because "they have had a quick play". On a changed fence nobody asked for the retry at all, since new link estimates looked like a fleet's first run.

**Fix.** The retry has time for the rows after the snapshot. Relays of any epoch but the first take it that there is a past.

**Cost.** About 0.1 s more of retries for 800 rovers. Fleets with short rows keep the old lengths.

**Test.** `the_run_after_a_power_cut_has_time_for_the_rows_beside_a_snapshot`.
