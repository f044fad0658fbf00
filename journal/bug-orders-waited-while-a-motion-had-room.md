# Under faults, orders went in every other run only

Found by [the fleet of 96](../docs/fault-tests.md#eight-nodes-on-one-machine), played as eight nodes on one machine. Its clients send two orders a run, and a run serves four senders. Yet orders waited up to ten runs, and two had not been delivered at the end.

**Cause.** Claims and old receipts made the motion too long. It was then cut twice at once: it forgot terms and old receipts, and it also put new orders off whenever the last run had carried some.

**Fix.** Orders are put off only if the first cut is not enough.

**Test.** `a_motion_that_fits_without_old_receipts_carries_new_orders`, which failed without the fix. It costs nothing on the air, and a drafter lays such a motion once more.
