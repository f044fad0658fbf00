# After a lost log, a new key was dropped or refused

**Found by** the fenced fault test, in one play of three, and by an independent test of the fixes to inputs. Release 0.15.0 had neither fault.

**How it showed.** A rover lost its log, acknowledged an addition with a new key and no date, and dropped it at its next commit. After that it refused such keys for a day, even from a client whose notes were whole.

**Cause.** The rover learned of the loss only from the commit, and then knew only how much the lost keys came to.

**Fix and cost.** [It now knows at its start, and keeps a list of the keys](../keys-with-no-date.md#the-second-design-know-of-the-loss-and-keep-the-keys).

**Tests.** `a_rover_that_knows_of_a_loss_acknowledges_no_key_that_it_may_have_to_drop` and `a_list_that_has_outlived_the_log_tells_each_new_key_from_a_repeat`.
