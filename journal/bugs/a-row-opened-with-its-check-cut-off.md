# A row opened with its check cut off

**Found by** the author of the rows' check, who left it as a known issue.

**How it showed.** A relay zeroed the last three bytes of an absent rover's sealed row. Every rover opened the rest as a random tally, which went into `season_sum`.

**Cause.** A row with no tail passes for one of 0.15.0. Its run, its epoch and its salt would show that it is newer, but the relays supply all three.

**Fix.** The signed epoch says whether every row of its season has a check. That is so in a new fleet, and in an upgraded one from its next season, unless a period is too short for full rows. A row with no tail then fails as an altered one does.

**Cost.** One byte in each announcement.

**What stays.** In the season of the upgrade, a rover that has been off since has a true row with no check, and the operator cannot know when the last is gone. A stolen relay can also still erase a row, or put an older one back.

**Tests.** `an_absent_rover_s_row_whose_check_is_cut_off_does_not_open`, and `a_row_with_no_check_opens_until_its_season_is_over`.
