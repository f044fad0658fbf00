# A run had no room for memos that every rover fills

Found by a model that did not write the code, in an independent test of the clients (`wide-memos-stop-the-fleet`). With three memos of 32 bits, 120 rovers on a fence committed run 0 and no other.

**Cause.** The class left the first four memos out of an input's width, since the census's is 0 at all rovers but one. The manual has no such rule, and an algorithm's own `input_bits` was not asked.

**Fix.** Every field counts, unless its algorithm says otherwise, as the census and `orders` do. A bid no longer goes into a row, so any number of senders adds nothing to a motion.

**Test.** `a_run_has_room_for_every_memo_but_those_that_few_rovers_fill`. Shipped algorithms take no more air. A fleet with memos of its own takes their width, from its next epoch on.

## A memo that was entered as 0

The same test found that a rover which returned after 70 runs entered 0 for its memos, with no restart (`memo-zeroed-after-a-night-away`). An entry whose long lags did not fit dropped its memos, and the result
was computed without them.

Such an entry now drops all its values and says so. It still counts toward the quorum, and its rover is excluded from that one run. Room for the longest lags beside every memo would have added 36 bits to the census's 97,
in every run and for every rover. The test is `an_entry_with_no_room_for_its_memo_is_no_member_and_counts_toward_the_quorum`.

**Cost.** A fleet with memos of its own takes their width in air. A rover whose lags and memos do not fit in an entry is excluded from one run.
