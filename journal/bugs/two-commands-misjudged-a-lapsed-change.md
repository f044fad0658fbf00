# Two commands misjudged a lapsed change

**Found by** an independent test of the fixes for lapsed changes.

| How it showed | Cause | Fix |
|---|---|---|
| A relay's theft was signed apart on a change that had lapsed. The advised repeat with `--after` said that the theft had been made, and signed nothing | It looked the relay up in the last folder, where the first attempt had given the id to a spare | It looks in the epoch that `--after` names |
| With the fence down, `provision --via` a rover that had been away called the epoch in force lapsed. Its advice led to a round that other stations refuse | It went by the clock, and the rover had missed the commit | Only a later commit shows a lapse. With none, it says that the station cannot tell |

**Tests.** `nor_does_that_of_a_relay_…` and `a_station_that_was_away_does_not_call_…`.
