# New hardware spread an epoch that `rekey` had refused

**Found by** an independent test of epochs, by a model.

**How it showed.** An epoch replaced a relay, and `rekey` refused it as too soon. The new relay was switched on with its folder. From the first run it passed the announcement on,
so the fence changed over hop by hop, and three runs did not commit.

**Cause.** Every station passes on the epoch that it is in, for those that were away. One that has caught up first waits to see the fleet in it, but new hardware did not.

**Fix.** Hardware that joined with an epoch passes it on only once it has played a run of it with most of the fleet.

**Test.** `new_hardware_passes_on_no_epoch_that_the_fleet_was_never_given`, seen to fail without the fix.

**Cost.** After each start in that epoch, new hardware passes it on one run later. A retired rover, which can open those frames, can tell that from them, as it can of a station that has caught up.
