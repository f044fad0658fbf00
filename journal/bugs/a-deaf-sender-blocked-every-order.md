# A deaf sender blocked every order

**Found by** an independent test of runs, orders and recovery.

**How it showed.** With no fence, a rover that was heard and heard nobody held a long order. Twelve runs carried no order at all, and another rover's expired.

**Cause.** A bundle travels only on request, which the deaf rover never heard. Its bid had waited longest, so it kept the room. A sender gives up its place half of the time after a run that carried nothing, but only if it has committed that run.

**Fix.** With no fence, a sender that did not commit the last run gives way in the same manner.

**Test.** `a_sender_that_hears_nobody_does_not_keep_the_room`, in `crates/sim/tests/sim/orders.rs`.

**Cost.** In its first run after an absence, a sender bids as a new one half of the time.
