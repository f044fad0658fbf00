# A season that 0.3.0 had begun was given again

**Found by** an independent test of the fixes to epochs, by a model.

**How it showed.** Release 0.3.0 made an epoch with `--new-season`, which began. After the upgrade it was taken back by an epoch with no new season. The epoch after that said `--new-season`, and `provision` announced season 1.
The rovers were in season 1 already, so nothing started again, and `season_sum` kept an old 500. Release 0.6.0 did the same.

**Cause.** `Spent::by` skipped the seasons that a gap in the history may hide only for the epoch that directly follows the gap. If that one began no season, nothing recorded the skip.

**Fix.** No epoch's season is beyond its own number, and the numbers that a gap may hide stay missing from the history. So a new season now comes after the highest number that has no record. This also holds for a history that 0.6.0 wrote.

**Test.** `a_number_and_a_season_that_0_3_0_may_have_given_…`, on real folders of 0.3.0, was seen to fail without the fix.

**Cost.** In such a fleet the seasons skip some numbers, once.
