# The history was not the only source

**Found by** independent tests of base camp, of the operator's tools and of the connectors.

| How it showed | Cause | Fix |
|---|---|---|
| A restored console lost an urgent message that nobody had cleared | The inbox was read from `gateway.redb`, which no backup has | The tables `messages` and `clearings`. The inbox is their union with the archive, so a damaged history still hides nothing |
| A second gateway's backup hid an added rover from every export | Exports listed the rovers of the saved console, which is a cache, and a backup took the older one | The table `roster`, where the later epoch wins. An export lists every rover that has data, named or not |
| An export on another machine moved samples to another day | Only a zone's name was saved, and many have none | The history has the name, the rule or the zone's file. One from before this warns |
| A new season dropped the day's top rover | The day's list was as long as the new season's rows | It is as long as any of the day's |

**A wrong guess.** The messages seemed to follow from `runs`, with no new table. But a merge keeps the best report of a run, and so replaces the abort that brought an urgent message with another gateway's commit that lacks it.

A clearing of 0.15.0 had an id that later messages shared. The upgrade gives it to the first of them, which is the one that was shown. A backup of 0.15.0 has no clearings, so its urgent messages show again.

**Cost.** The history has version 3, which earlier releases refuse.

**Tests.** `a_merge_hides_no_message_clearing_rover_or_zone`, `test_a_restored_camp_shows_the_messages_that_nobody_has_cleared`, `test_the_camp_and_the_queues_that_0_15_0_wrote_open_whole`, `a_rover_that_is_off_keeps_its_day_s_finds_through_a_new_season`.
