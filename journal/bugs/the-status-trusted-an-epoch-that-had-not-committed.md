# The status trusted an epoch that had not committed

**Found by.** An independent test of thefts, on the first version of [the list](../a-theft-is-a-standing-goal.md).

**Seen.** Via the only rover that a late round had reached, `fleet status` exited 0 while the thief went on committing.

**Cause.** It judged the list by the station's epoch, which had begun by the clock.

**Fix.** With no commit in that epoch, the earlier ones are judged too.

**Test.** `stolen::the_status_takes_no_epoch_for_in_force_that_no_run_has_committed`, in `tests/epochs`.
