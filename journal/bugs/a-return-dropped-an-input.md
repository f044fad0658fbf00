# A rover that returned to an earlier epoch dropped an input, or crashed

Found by an independent test of [the return](a-wrong-reading-ended-an-epoch.md), by a model.

**How it showed.** A wrong reading began a waiting epoch, and the rover took an input to a field that only that epoch has. In a fleet that had ever taken an epoch back, it then returned without the input, and
called it `counted`. If no other input had the same first run, it panicked at every start instead. So did a rover in any fleet that had set such a field and cleared it, and one with an uncounted input to a field that
0.4.0 had taken back. A rover that rightly stayed tried again at every reading of the clock, and logged 300 warnings a run.

**Cause.** The return relied on the check of a change of epoch. That lets any field go once an epoch has been taken back, since 0.4.0's replacements dropped fields. A field that went could leave a batch of the ledger empty.

**Fix.** The return has its own check, with no exception. A batch goes with its last field. A return that has failed is tried once in a run.

**Tests.** `an_earlier_take_back_does_not_let_a_rover_return_…` and `a_rover_returns_from_an_epoch_whose_new_field_it_has_set_and_cleared`, both seen to fail first.

**Cost.** A return that fails on a passing fault of the disk waits for the next run. An input to a field that 0.4.0 took back still goes with it, as that release said.
