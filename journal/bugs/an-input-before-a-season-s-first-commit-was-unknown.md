# An input from before its season's first commit was `unknown` after a lost log

**Found by** the search, after which the promise was narrowed to allow it.

**Cause.** The book dates a season by its first commit. If the first runs aborted, an input of those seemed to be one that the old season might have counted.

**Fix.** A first sending that a rover takes in the new season, on a proven clock, has that season in its receipt. The promise has its earlier words again.

**Cost.** Twelve characters in such a receipt.

**Test.** `an_input_from_before_its_season_s_first_commit_stays_counted_after_a_lost_log`, which failed before.

## Other words that left the promises

A long pause was named beside "two recoveries". It is one, since a rover that sleeps through a run claims its row afresh. Five assumptions excused bugs: fates that old releases did not save, an aborted run before an upgrade from 0.1.3, copies from 0.5.0, surveys in feet, and the aborts of an image from a wrong clock. None of those is fixed. Each is a known issue.
