# A station that was off for two epochs by hand never got on the air

Found by an independent test of the operator's tools, by a model, on 0.4.0: off-for-two-epochs-by-hand-never-attaches.

**How it showed.** A rover held two epochs that had both begun, and its files' times did not show that. The channel refused it for good.

**Cause.** After a refusal a station tried only the next epoch, and the fleet was in the one after.

**Fix.** It tries every epoch that it may be in, in turn.

**Test.** `a_station_that_was_off_for_two_epochs_by_hand_joins_the_second`, seen to fail first.

**Cost.** None.
