# The real clock stayed late after its channel was dead, or lost its folder

**Found by** reading the code, and by an independent test of the stand-in, both by a model.

**How it showed.** A lone channel that was dead when a run was due played that run late, and every later one. After shards' folders were wiped, a station's `starts_at` was once 4.6 s before the run began.

**Cause.** The first was a choice, so that a stand-in which is stopped overnight used no run numbers. No radio behaves so. For the second I read the code and did not replay the test: a channel with no folder took the stations' last reading
for the present, and so was late by however long ago they had it. The station's forecast was right, and the channel wrong.

**Fix.** The clock goes on by the system's clock, or with no folder by the stations' computers. [The same change](restored-majority-played-runs-again.md#when-every-witness-is-gone) keeps a restored fleet from playing runs again.

**Test.** `a_lone_channel_that_was_dead_plays_none_of_the_runs_that_went_by` and `a_real_clock_with_an_empty_folder_goes_by_most_of_the_stations_computers`. Both fail with the fix taken out.

**What the fix broke.** A channel that is dead while an epoch with a longer period begins counts on by the old one, and then waited for the new calendar to catch up, which could take hours. A shard already did so.
It now takes the count back if it has told no station, and otherwise moves the new calendar up. The two tests `…_was_dead_while_a_longer_period_began_…` were written first, and failed.

**Cost.** A stand-in on the real clock skips the runs for which it was off. A lone channel that is stopped by a signal, or held, still stands meanwhile, and `starts_at` is early until the next run.
