# A wait for a long period always failed

**Found by.** An independent test of other tests' leads.

**Seen.** `fleet apply --wait` of a period 24 times as long exited 2, though the change had committed.

**Cause.** It counted its patience at the old pace, and the new epoch's first run lay beyond that.

**Fix.** It counts at the slower of the two.

**Cost.** None.

**Test.** `periods::a_wait_for_a_long_period_lasts_until_its_first_run`, in `tests/epochs`.
