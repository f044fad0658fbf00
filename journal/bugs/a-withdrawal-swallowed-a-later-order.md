# A withdrawal swallowed a later order with the same key

**Found by** an independent test of the fixes to the clients' notes.

**How it showed.** An order was given by HTTP and withdrawn with `order --withdraw`. Its rover was replaced. Another text under that key was then told `withdrawn`, and never sent.

**Cause.** The withdrawal did not know the text, so its note matched every text. The note of the withdrawal itself had only the key's id, so it also caught a later order after a second lost log.

**Fix.** A station tells an open order's text. A client reads and notes that before it withdraws, and the withdrawal's line has the text's CRC-32. If the text is not known, as in a note of 0.12.0, a new order under that key is refused with `key-reused`.

**Cost.** One more request and one more sync for a withdrawal.

**Test.** `test_a_withdrawal_speaks_only_for_its_own_text`, which fails on 0.12.0.

The fault test of a season found that Rust's `deliver_order` never ended for an order that only the notes knew to be withdrawn, since it went on to ask the station. It now takes any last word. The test is `the_delivery_of_an_order_that_was_withdrawn_ends_after_a_lost_log`, which was not run without the fix.

## After a lost store

A log kept only the ids of its withdrawals. So after a lost store the station itself called another text under a withdrawn key `withdrawn`, where a sound store refuses it with 422.

It now keeps 15 bits of a hash of the text, the addressee and the last run, in spare bits of the order's place. That takes up to 3 bytes for each of 64 withdrawals, and no new format. One other text in 32,767 still passes for the withdrawn one, and so does any under a withdrawal of 0.13.0 or before. Neither is carried.

The test is `another_text_under_a_withdrawn_key_is_refused_after_a_lost_store`, which was an expected failure.
