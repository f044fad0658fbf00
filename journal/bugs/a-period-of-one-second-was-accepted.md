# A period of one second was accepted

**Found by.** An independent test of other tests' leads.

**Seen.** `period_s = 1` took force as 600, and ended the fleet's rest.

**Cause.** A period shorter than a run was read as "as often as can be".

**Fix.** Only the fleet's own `period_s` or a multiple of its period is taken.

**Cost.** None.

**Test.** `refusals::a_period_that_is_shorter_than_a_run_is_refused`, in `tests/epochs`.
