# A station that was shut out never heard that the epoch was taken back

Found by the random seasons of `tests/epochs/seasons.rs`, on their first seed, written by the model that fixed it.

A rover heard an epoch that retired it, and was cut off until after its first run. The fleet had taken that epoch back. The rover stayed out for the 80 runs that the test allows.

**Cause.** From the first run the gate gave the radio no plan at all, so it did not listen either.

**Fix.** A station that is shut out listens outside the cells, and only its courier gets the frames. It transmits nothing.

**Test.** `a_rover_that_was_silenced_by_an_epoch_that_was_taken_back_hears_of_that`, with and without a fence.

**Cost.** A retired station that is left on keeps its receiver on.

The seasons retire, replace, reinstate, supersede, take back, start seasons and restore stores, with kills and cuts, on eight rovers with no fence. After the fix they passed 14 seeds that had not been played before. They play no epoch by hand, change of
period, upgrade, failing disk or order.
