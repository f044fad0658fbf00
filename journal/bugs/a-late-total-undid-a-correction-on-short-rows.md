# A late total undid a correction, where rows have no makeup

**Found by** an independent test of totals, corrections and keys.

**How it showed.** In a fleet with short rows a rover counted 1,000 and then -900, and lost its log. A late copy of the total took the tally back to 1,000.

**Cause.** Such a row does not say that its tally has had a correction. Nor does one of 0.15.0, or one with over 440 bits of values, which even passed for a row that does.

**Fix.** The log's [trace](../keys-with-no-date.md#the-second-design-know-of-the-loss-and-keep-the-keys) has each tally's makeup, and stands in for the row's.

**Cost.** A few bytes in that file.

A whole disk takes the trace along. Such a tally is now [taken as mixed](an-unknown-makeup-passed-for-totals.md).

**Test.** `a_late_total_undoes_no_correction_on_short_rows`.
