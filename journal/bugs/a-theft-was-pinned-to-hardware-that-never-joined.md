# A theft was pinned to hardware that never joined

**Found by.** An independent test of the mends to [the list of thefts](../a-theft-is-a-standing-goal.md).

**Seen.** After a replacement had lapsed, a theft was reported with no station. The next change said falsely that the id had new hardware, and offered erasing the entry.

**Cause.** With no station, the folder's newest epoch was taken to be in force.

**Fix.** All the hardware that the folders know for that id is listed.

**Test.** `stolen::a_theft_with_no_station_is_not_pinned_to_hardware_that_never_joined`, in `tests/epochs`.
