# A fleet that was late for a shorter period told false aborts

**Found by** an independent test of the fixes to the keys and the fleet's commands. The fleet went from run 9 to run 13, and every rover exported 10 to 12 as `aborted`.

**Cause.** A station noted only the numbers that are skipped before an epoch's first run. A quicker calendar that begins late has also had numbers go by after that run.

**Fix.** A station whose book shows that the fleet went on in the old epoch, past the new one's start, notes the numbers that the new calendar has passed. As with any skip, it lists them once a committed run follows one from before them.

**Test.** `a_fleet_that_is_late_for_a_shorter_period_lists_the_numbers_that_it_leaves_out`, in `tests/epochs/skips.rs`. Without the fix its export had six such rows.

**Cost.** None.
