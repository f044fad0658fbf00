# The live page's test raced its faults

**Found by** [a reading of the process tests](../provoking-the-process-tests.md). It was not seen to fail.

**Cause.** The cluster goes by wall time, and three things that the test waited for could pass. A break of the fence lasted 12 s, a run was unanswered for 3 s, and the moves that tell a map's run ended after 300 s.

**Fix.** The flood is in the scenario of a cluster of its own. The test crashes the listener on which that fence hangs, and heals it once it has seen the break. The unanswered run has a cluster whose rovers never wake. The moves go on for 1,000 runs.

**Test.** `.ci/steps/live-page` has every assertion that it had, and `check` also judges the new cluster. The strike and its end were simulated at 25 moments of a run, and `check` passed at each. The test no longer sees a whole flood end, or one row of an open page go from `no answer` to a result.

**Later.** A run's row was still shown for only 12 runs, or 36 s. The page now keeps 144, which outlast the limit that ends a test that hangs.

**Cost.** Two more clusters start.
