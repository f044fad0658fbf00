# One run on a wrong clock expired every order that had a last run

**Found by** an independent test of the answers, by a model, as `wrong-clock-expires-orders`.

**How it showed.** A rover held an order for up to run 100, saw run 500 end on a wrong clock, and went back to run 2. The order was `expired`, and no run carried it.

**Cause.** The end of any run expired orders, and dropped their text. So did sending an order again on such a clock.

**Fix.** An order expires only by a run that is sure to have started: one that the rover has reached with no restart or jump since a commit, or whose motion it has held. A run that the clock jumps over expires nothing.
Bringing expired orders back was no option, since a sender that hears `expired` may act on it.

**Test.** `a_wrong_clock_expires_no_order`, which fails without the fix.

**Cost.** After a restart or a jump, an order that is past its last run stays `waiting` until the clock is sure. No run carries it meanwhile.
