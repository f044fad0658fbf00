# A disk that failed for over 256 runs turned a void correction into a counted one

Found by an independent test of leads that earlier tests had left, by a model.

**How it showed.** A rover took a correction that its season never counted. In the first commit of the next season its disk filled up, between its vote and its
outcome, and stayed full for 262 runs. Once there was room, the correction was `counted`, in a run that lacked it (`long-disk-failure-counts-a-void-correction`).

**Cause.** Only that run's outcome says that the correction is void, and which run closed the season. At most 256 outcomes wait for the disk. The oldest was
dropped unless it had a recovery, while the ledger that it explained was saved.

**Fix.** The oldest plain outcome is dropped. One that counts, recovers, closes or voids anything stays, and one that heard a clone goes only when no plain one is left.
A rover whose disk fails enters no run, so it has few of the first kind.

**Test.** `a_disk_that_fails_for_hundreds_of_runs_keeps_the_fates_of_a_closed_season`.

**Cost.** Nothing.

**A wrong guess.** The first case on real processes passed. The store keeps its first failed write in memory and saves it later, and that write had the outcome.
The bug shows if another write fails first, such as a client's input.
