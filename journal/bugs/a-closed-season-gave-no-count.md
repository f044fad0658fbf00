# A closed season did not say what it had counted

**Found by** two independent tests, of the clients and of other tests' leads.

**How it showed.** A rover was off while two seasons began. Its writer's total was refused with no `counted`, so the writer could not tell what rest to carry over.

**Cause.** After more than one season, the log did not know which of them its last entry had been for.

**Fix.** It notes the last run that it entered in its own season.

**What stays.** A log that is lost near the start of the third season or later still cannot tell, since the snapshot has only the latest season's first run. And once the rover has been counted in the new season, no row has the old tally. Base camp's `export` has it.

**Test.** `a_closed_season_says_what_it_counted_however_many_have_followed`.
