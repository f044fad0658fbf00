# A new rover sat out a run after a restart

**Found by** seasons 300003010 and 300003031.

**How it showed.** An added rover lost power in the first run that counted it. It was excluded from the next, though it had lost nothing.

**Cause.** A claim of a log with no commit named no earlier start, unless the folder had first started before run 0. Such a name fits a row of any age, which was a risk with salts of 16 bits or fewer. No added rover starts before run 0, and nor does any rover on GPS time.

**Fix.** The rule now holds only for the narrow salts of old releases. A name of 31 bits is as safe here as in any other claim.

**Test.** `an_added_rover_that_loses_power_in_the_first_run_that_counts_it_…`.
