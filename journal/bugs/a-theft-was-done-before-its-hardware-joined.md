# A theft was done before its hardware joined

**Found by.** An independent test of thefts, on the first version of [the list](../a-theft-is-a-standing-goal.md).

**Seen.** New hardware of a round by hand was stolen during the visits. `fleet stolen` exited 0, and the round then let it in. The new keys' folder, on a stick, did not see the list either.

**Cause.** Only the epochs that the station held were searched for the thief, and only folders that lay together for lists.

**Fix.** Every known epoch that can still follow is searched. A round's folder notes where the earlier lists are, and reads them while it can reach them.

**Test.** `stolen::a_theft_is_not_done_while_an_epoch_that_brings_the_hardware_can_take_force`, in `tests/epochs`.
