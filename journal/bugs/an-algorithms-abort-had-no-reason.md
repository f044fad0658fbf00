# A run that the algorithm aborted had no reason in its report

**Found** by an independent test of the leads on loss, by a model, on 0.3.0: `algorithm-abort-has-no-reason`.

**Cause.** The reason came from the carrier, for which the run was decided. It was also taken when the outcome was written, so one that
waited for the disk past the next run had none.

**Fix.** There is a reason `algorithm-failed`, and a run's note is made when the run closes.

**Test.** `a_run_that_the_algorithm_aborts_says_so`. **Cost.** A client that lists the reasons must learn one more.

The case passed with the fix, and no longer sets up now that `sites` does not fail.
