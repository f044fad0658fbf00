# A reinstated rover was shut out by the next announcement

Found by an independent test of the operator's tools, by a model, on 0.4.0: reinstated-rover-shut-out-by-next-announcement.

**How it showed.** A rover got its new folder on its old hardware. An announcement that corrected the first run told it that it was retired, and it stayed out for good.

**Cause.** A station opened an announcement with its earliest epoch, whose place in the key tree had been revoked.

**Fix.** It uses the earliest of those whose hardware the announcement lists.

**Test.** `a_rover_that_is_reinstated_on_its_own_hardware_takes_an_epoch_that_supersedes_that_one`, seen to fail first.

**Cost.** None.
