# A theft with a wrong epoch exited 0

**Found by.** An independent test of thefts, on the first version of [the list](../a-theft-is-a-standing-goal.md).

**Seen.** `--joined 1`, for a spare of epoch 2, was told to be in force.

**Cause.** Any earlier number passed, and hardware that never was is in no roster.

**Fix.** A known roster must show that hardware.

**Test.** `stolen::a_theft_of_hardware_that_never_was_is_refused`, in `tests/epochs`.
