# A test of the real clock gave the machine 50 ms to play a run

**Found by** a run of the tests on a busy machine. On one core with six spinners, `the_real_clock_counts_what_it_cannot_keep_…` failed 5 times in 8, always for too few replies.

**Cause.** The test was wrong. Its radio's slots take no time, so the air is always behind, and gets half of `save_ms`, which was 100. The channel then rightly ends the run with filler, and the stations never build the frames that the test counts.

**Fix.** The same counts are asserted on a run with 2 s for saving. The run with 100 ms is still played, and must still reach its deadline at every station. The test takes about 12 s longer.

**Cost.** Those 12 s. The product did not change.
