# The rows did not add up to `season_sum`

**Found by** an independent test of the core and the clients, by reading.

**How it showed.** `/v1/rows` lacked the row of a rover whose epoch was taken back, which `season_sum` has. It had rows of zeros for retired relays.

**Cause.** It went by the roster's roles, and not by the book.

**Fix.** It lists every rover, and every other id that a run of the season has counted.

**Test.** `the_rows_are_those_of_the_rovers_and_of_all_that_the_season_s_sum_has`.

**Cost.** A retired station that was never counted has no row.
