# An old report of a theft retired the replacement

**Found by.** An independent test of thefts, on the first version of [the list](../a-theft-is-a-standing-goal.md).

**Seen.** A theft was listed while its station was off, and mended from another copy. The first copy's `fleet season` then retired the new rover. So did the repeat of a killed theft after a replacement.

**Cause.** A bare id was pinned to whoever had it at the next look.

**Fix.** The hardware that the folder knows is listed beside the bare id. If the fleet has other hardware, an ordinary change asks which was meant. A theft after one that never ended well asks for `--joined`.

**Test.** `stolen::no_old_report_of_a_theft_shuts_out_the_hardware_that_has_mended_it`, in `tests/epochs`.
