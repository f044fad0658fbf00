# A motion put orders off although it had room for them

A model read this in the code, while it looked for why orders piled up in [the fleet of 96](../fault-tests-on-earlier-fences.md#eight-nodes-on-one-machine).

**Cause.** A motion that was too long was cut twice at once: it forgot terms and old receipts, and it also put new orders off whenever the last run had carried some.

**Fix.** Orders are put off only if the first cut is not enough.

**Test.** `a_motion_that_fits_without_old_receipts_carries_new_orders`, which failed without the fix. It costs nothing on the air, and a drafter lays such a motion once more.

**Wrong guess.** We took this for that fleet's trouble, but a second play still had runs with no orders. Nearly all were odd runs, in which a sender gives its parcels to an announcement that some station has yet to confirm. That stays.
