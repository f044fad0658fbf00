# A late round stranded its stations

**Found by.** An independent test of changes of the fleet.

**Seen.** Two stations had begun an epoch by hand that never committed. They refused every later folder, and an acknowledged input was never counted.

**Cause.** A visit was judged against the epoch in force, which an epoch by hand becomes by the clock alone.

**Fix.** A station marks such an epoch at its first commit. Until then any later visit may take its place.

**Cost.** One small file. After an upgrade the mark waits for the next commit.

**Test.** `refusals::stations_of_a_late_round_come_back_with_their_inputs_in_the_next`, in `tests/epochs`.
