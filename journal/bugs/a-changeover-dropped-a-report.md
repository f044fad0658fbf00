# A changeover dropped a report

**Found by** an independent test of the customer's day at full size.

**Seen.** A rover that was off for the run that committed a change was counted in the next, and sent no report in it.

**Cause.** It changed over at the beacon. Its new carrier had no report, and the daemon makes one only as a run begins or ends.

**Fix.** The report passes to the new carrier. It is sealed for base camp, and for no epoch.

**Test.** `a_rover_s_report_outlasts_a_changeover`.
