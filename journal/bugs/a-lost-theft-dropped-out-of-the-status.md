# A lost theft dropped out of the status

**Found by.** An independent test of changes of the fleet.

**Seen.** Two copies each signed a theft. Once the loser's copy had made any other change, nothing showed that its thief was still in.

**Cause.** The status looked only at the last epoch that the folder had made.

**Fix.** The next change carries the theft, and the status fails until then. It also names every other change that never took force.

**Cost.** None.

**Test.** `stolen::a_theft_that_has_lost_fails_the_status_until_the_next_change_carries_it`, in `tests/epochs`.
