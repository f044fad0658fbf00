# `counted` named a run of another log

**Found by** the search, in seed 7001317 of `--machines --own-entries`. Release 0.11.0 fails it too.

**How it showed.** Both copies of a log were put back from the first season. Then the store alone was put back from the second. Asked after an input of the first season, the station named a run of the second, which does not have it.

**Cause.** A fate names the first outcome in the store that had the rover as a member. This store's outcomes were of another branch of the log.

**Fix.** No run after the log's own row is named. The answer is `waiting` until the next commit.

**Test.** That seed, in `the_seeds_that_once_failed_pass`.

**Cost.** After such a restore, a fate can take one more run.
