# A spare acknowledged a correction, and dropped it

**Found by** 3 of 40 seasons, under the stricter judge.

**How it showed.** After the first season, a spare or a rover with a lost disk took an addition and then a correction, before its first commit. That commit dropped the correction as `unknown`.

**Cause.** A log that knows of a loss puts off additions with no date. Corrections were thought to wait for any recovery. But an empty log is of season 0, so it takes any later one for new, and in a new season it takes a correction that its own additions cover.

**Fix.** It puts corrections off too, unless the recovery waits for one to end an overflow.

**Cost.** Such a correction waits for one commit.

**Test.** `a_log_that_knows_of_its_loss_acknowledges_no_correction_…`.
