# A correction waited for its station into a new season

**Found by** an independent test of the core and the clients. A rover died in a season's last run, and `submit` and Python were each given a correction. It restarted in the new season, and both came off that season's tally.

**Cause.** A client dates an input by the first status that it gets, and a station that is down gives none.

**Fix.** The status has `down_from`, the run that was next when the station stopped, by its keys and its log. A correction that had to wait for the station takes that as its date.

**Not taken.** The client's own clock could date the wait, but a virtual clock has no period to convert it with.

**Cost.** A correction that is given while a rover is down across the start of a season is refused, even if it was given after that start. The refusal says to use a new key.

**Test.** `test_a_correction_that_waits_for_its_station_stays_in_its_season`.

An independent test of the first version found three faults, all mended:

| Fault | Mend |
|---|---|
| A station lost its radio for 3 s, and a correction was refused, since its process had begun in an earlier season | With no clock, `down_from` is the run in which that went. A client keeps the first that it is told, and no other error counts as a wait |
| After a long stop the status's own date was kept, and with it the cover of a later addition | A wait always replaces the date |
| A spare gave its own first run | New hardware gives 0. So in any season but the first, a correction that waited for a spare needs a new key |
