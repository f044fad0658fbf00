# An upgrade hid a lost theft

**Found by.** An independent test of thefts, on the first version of [the list](../a-theft-is-a-standing-goal.md).

**Seen.** `fleet status` said nothing of a theft of 0.15.0 that had never taken force.

**Cause.** It went by the list alone, which that release did not keep.

**Fix.** Each theft that the folder has signed counts as listed, and its spare as a spare.

**Test.** `stolen::a_theft_that_was_signed_with_no_list_is_still_owed`, in `tests/epochs`.
