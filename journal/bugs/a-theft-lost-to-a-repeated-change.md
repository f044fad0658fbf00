# A theft lost to a repeated change

**Found by.** An independent test of changes of the fleet.

**Seen.** A change was repeated via a second rover. A theft via the first then said that it went ahead, and lost about 1 time in 12.

**Cause.** "No other station was heard to have it" was taken for "no other has it".

**Fix.** Each handing over is recorded in the epoch's folder. See [A theft is a standing goal](../a-theft-is-a-standing-goal.md).

**Cost.** Such a theft follows the other change, and takes four runs.

**Test.** `stolen::a_theft_does_not_race_a_change_that_a_repeat_has_given_to_a_second_station`, in `tests/epochs`.
