# An order to a rover that only a taken-back epoch had crashed its sender in every run

Found by an independent test of the epochs, by a model. Release 0.4.0 has it too.

**How it showed.** An epoch added a rover that never came, and a run carried an order to it. Once the epoch was taken back, the sender panicked in each run that it would have been a member of, also after a restart.
A return to the epoch before, after a wrong clock, did the same.

**Cause.** A carried order is offered again once its addressee is heard, and the sender read that from the addressee's row. A book of the smaller class has no such row.

**Fix.** An addressee that is no rover of the fleet counts as not heard. The order stays open, as one to a retired rover does, and goes to the next rover with that id.

**Test.** `a_rover_plays_on_with_an_order_to_one_that_only_a_taken_back_epoch_had`, seen to fail first.

**Cost.** Nothing.
