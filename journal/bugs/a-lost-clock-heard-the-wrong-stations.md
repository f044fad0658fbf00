# A real clock with no folder stopped listening too soon, or listened to one shard's stations

**Found by** an independent test of the stand-in and the readers, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A fleet was restored, and its relays were switched on 8 s before the rovers. Run 4 committed with sum 100, and again with 0 | Relays save no run's start. The channel played at their old time, and took no station's reckoning after its first block | It takes them until it has played with over half of the rovers. Fewer decide nothing |
| A machine with 4 of 12 rovers came back with no folder, after the others had been held. All shards leapt 8 runs, which aborted | A shard went by its own stations though others were keeping time | A shard's beat says whether it is lost, and one that is not ends the question. A lost shard waits `--patience` for the others |

**Tests.** `a_lost_clock_that_too_few_have_played_…` and `the_computers_of_a_shard_with_an_empty_folder_…`. Both were written first, and failed.

**Wrong guess.** I first started one rover early. The channel refuses a lone station, so that was no trigger. My first fix for shards passed its test and not the case: stations ask before
the other shards have answered. The test now has them in that order, and failed until the shard waited.

**Cost.** Stations that were told the old time doubt the leap for two runs.
