# A backup outranked a new log

**Found by** an independent test of recorded client histories.

**How it showed.** A rover lost its log and took an input. The backup of its store was then put back, and the input was dropped and `unknown`.

**Cause.** The two files were ranked by how often each log had gone back from a wrong clock. That orders copies of one log, and these were two.

**Fix.** Each log draws a number as it begins. Between different ones the start takes `own-entry`, unless that is empty or the store has the newer snapshot.

**Cost.** Ten bytes in the log's head.

**Test.** `a_backup_from_after_a_wrong_clock_does_not_outrank_a_log_that_was_begun_since`.
