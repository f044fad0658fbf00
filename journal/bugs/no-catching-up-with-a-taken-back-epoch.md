# A rover could not catch up with the epoch in force once it held that epoch's take-back

**Found by** an independent test of epochs, by a model: no-catching-up-with-a-taken-back-epoch.

**How it showed.** A rover was off while an epoch began, and was then given its take-back, which was weeks away. `rekey --catch-up` refused the epoch in force as not signed, and the rover stayed excluded.

**Cause.** [Catching up behind a later epoch](a-later-epoch-barred-the-one-in-force.md) allowed only the epochs that the later one was made after. The fleet may just as well be in one that it takes back.

**Fix.** Those count too. The rover then stands as any other that began the epoch before its take-back came.

**Test.** `a_rover_that_holds_the_take_back_of_the_epoch_in_force_catches_up_with_that_epoch`, seen to fail without the fix.

**Cost.** Nothing.
