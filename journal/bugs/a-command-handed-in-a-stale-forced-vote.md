# A command handed in a stale forced vote

**Found by.** An independent test of thefts, on the first version of [the list](../a-theft-is-a-standing-goal.md).

**Seen.** A `fleet force` never spread, and the fleet recovered by itself. Each later command gave it to its station, which began it alone and fell silent.

**Cause.** Every command finishes the folder's last change, and a forced vote has no last run.

**Fix.** Only `fleet force` hands one over, and not once the fleet has committed without it.

**Test.** `stolen::nor_a_forced_vote_that_the_fleet_has_done_without`, in `tests/epochs`.
