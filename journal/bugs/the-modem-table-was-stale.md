# The manual's table of modems was stale

**Found by** an independent test of the planner, which worked one row out again.

**How it showed.** The table gave 62 s of air for `sx1262-fsk`, where `plan` gave 75 s. The row for `lr2021` was further off: 13 s, against 19 s.

**Cause.** Probably the table had been made for an earlier timetable.

**Fix.** All three rows were worked out again, as the page says to.

**Test.** None in the project, so the table can go stale again when the fence changes.

**Cost.** None.
