# A repeat gave up within one rest

**Found by.** An independent test of thefts, on the first version of [the list](../a-theft-is-a-standing-goal.md).

**Seen.** With a rest of over 6, a repeat via a restarted station failed before any run was played.

**Cause.** Its wait for a run ended at every number.

**Fix.** It ends at the next that is played.

**Test.** `stolen::a_repeat_waits_for_a_played_run_however_long_the_rest`, in `tests/epochs`.
