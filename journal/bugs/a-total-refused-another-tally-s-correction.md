# A total had another tally's correction refused

**Found by** seasons 300003023, 301001032, 302001017 and several more, in which a rover has two tallies and only one gets totals.

**How it showed.** A correction was refused, since "the tally may have had or lost a total". That tally had never had one.

**Cause.** A date names a total that no run has counted, so that a correction is not taken without it. It did not say of which tally. So after any gap, once that total was lost or replaced, the date told against every tally.

**Fix.** The date also has a bit for each tally with such a total, by a hash of its name. A date of an earlier release has none, and is read as before.

**Cost.** 12 characters in a date while a total waits. One pair of tallies in 22 shares a bit, and keeps the fault.

**Test.** `a_lost_total_refuses_no_correction_of_another_tally`.
