# A rover that had missed a season corrected the next one

**Found by** an independent test of the operator's tools. A rover with a counted 40 was out of reach as a season began. It took +100 and then -36, which was meant for the 40. The new season had 64.

**Cause.** A correction was tied to the old season only if it came before the new one's first run. But this rover still showed the old tally after that.

**Fix.** A rover that knows of a season takes no correction until it has entered it. So any that is pending then was taken unawares. If the old tally was not 0, it is void and listed, unless inputs of the old season go on and cover it.

**Cost.** A correction that was meant for the +100 is void too, and must be given again. The log is the same in both cases.

**Test.** `a_rover_that_has_missed_a_season_takes_no_correction_from_the_next`.
