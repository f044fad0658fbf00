# A rover that started in a new season refused its own correction

**Found by** an independent test of the core and the clients. A rover was added in a later season, and took +100 and −30 before its first commit. The correction waited, and was then refused as one of a closed season.

**Cause.** A date says how much of the tally is sure to go on into the new season. Only a row's owner gave that, since a log that has just started may be a backup whose pending inputs the old season has counted.

**Fix.** The log keeps what it has added since it knew of the season. No backup can make that part of the old one, so a claimant's date gives it.

**Cost.** A few bytes in the log's head.

**Test.** `a_rover_that_starts_in_a_new_season_takes_a_correction_of_what_it_has_added_since`.
