# A relay that was paused showed that an epoch had begun

**Found by** an independent test of the fence's fixes, by a model.

**How it showed.** Twin fleets had one relay paused across the start of a run. In one, a rover's theft took force with that run, and there the relay stayed silent after it woke. The taps differed in 1,024 rows.

**Cause.** A fixed station that starts in the middle of a run keeps off the air until any pledge of its earlier start has ended. A change of epoch did the same, in case the old epoch had pledged in that run.
But this relay had left the old epoch at a deadline, so nothing was pledged.

**Fix.** A node that changes epoch between runs is not held off, however late its next reading comes. One that changes in the middle of a run, or takes a wrong time back, still is.

**Test.** `a_relay_that_is_paused_as_an_epoch_begins_does_not_show_it`.

**Cost.** None.
