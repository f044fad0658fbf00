# A spare acknowledged a correction, and dropped it

**Found by** 3 of 40 seasons, under the stricter judge.

**How it showed.** After the first season, a spare or a rover with a lost disk took an addition and then a correction, before its first commit. That commit dropped the correction as `unknown`.

**Cause.** A log that knows of a loss puts off additions with no date. Corrections were thought to wait for any recovery. But an empty log is of season 0, so it takes any later one for new, and in a new season it takes a correction that its own additions cover.

**Fix.** A log that knows of a loss judges no correction before it has recovered, unless one must end an overflow.

We first put off only those with no date. A play of mixed inputs then had a spare refuse a dated one for good, before its first commit, while the old hardware came back and counted it. That path is the same, by reading. The play was not repeated.

**Cost.** Such a correction waits for one commit.

**Test.** `a_log_that_knows_of_its_loss_acknowledges_no_correction_…`.
