# A correction waited for its station into a new season

**Found by** an independent test of the core and the clients. A rover died in a season's last run, and `submit` and Python were each given a correction. It restarted in the new season, and both came off that season's tally.

**Cause.** A client dates an input by the first status that it gets, and a station that is down gives none.

**Fix.** The status has `down_from`, the run that was next when the station stopped, by its keys and its log. A correction that had to wait for the station takes that as its date.

**Not taken.** The client's own clock could date the wait, but a virtual clock has no period to convert it with.

**Cost.** A correction that is given while a rover is down across the start of a season is refused, even if it was given after that start. The refusal says to use a new key.

**Test.** `test_a_correction_that_waits_for_its_station_stays_in_its_season`.
