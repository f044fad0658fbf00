# A run had no room for memos that every rover fills

Found by a model that did not write the code, in an independent test of the clients (`wide-memos-stop-the-fleet`). With three memos of 32 bits, 120 rovers on a fence committed run 0 and no other.

**Cause.** The class left the first four memos out of an input's width, since the census's is 0 at all rovers but one. The manual has no such rule, and an algorithm's own `input_bits` was not asked.

**Fix.** Every field counts, unless its algorithm says otherwise, as the census and `orders` do. A bid no longer goes into a row, so any number of senders adds nothing to a motion.

**Test.** `a_run_has_room_for_every_memo_but_those_that_few_rovers_fill`. Shipped algorithms take no more air. A fleet with memos of its own takes their width, from its next epoch on.
