# A test waited too late for a parked rover's save

**Found by** repeating `a_parked_rover_votes_while_its_algorithm_overruns` on a busy machine, where 8 plays of 38 failed.

**Cause.** Its channel waits for no disk, so the test holds the clock until the parked rover has saved. It held it at the first contest, when the roll call was over. A rover whose save came after that did not take part, and the bare quorum had no run.

**Fix.** The test holds the clock in the silence before the roll call, until the saves have stopped. Side by side, the old place failed 7 plays of 12 and the new one none. No assertion changed.

**Wrong guess:** that the test took another write for the save. The counts were the same in the plays that failed.
