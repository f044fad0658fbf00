# A reader worked out a missing rover's samples

**Found by** an independent test of base camp.

**How it showed.** With only the reader's secret, the season's sum less the census's sum gave the samples of the missing rovers, and the same page named them. A rover that left alone gave its exact tally.

**Cause.** The reader's console dropped each rover's tally, and kept two figures from which it follows. It also kept hints that come from a rover's position.

**Fix.** A reader gets the census's sum only while it equals the season's. Dropping the season's instead would not do: the census's falls by a rover's tally as that leaves. A reader's hints are worked out with no position.

**Left.** The season's sum still grows by what a returning rover brings, together with what the others have found in that run.

**Cost.** `quiet_mesh_census_sum_samples` has gaps without `--share-rovers`.

**Test.** `a_reader_gets_no_sum_that_a_missing_rover_s_samples_follow_from`.
