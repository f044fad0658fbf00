# A lost store took its keys and its inputs' fates with it

**Found by** the project's own [entry on counting each input once](../counting-each-input-once.md), which left both, and shown by independent tests, by a model, at 89fbf0b.
Cases: `known-08-lost-input-unknown`, `known-23-key-repeated-after-a-lost-disk`.

**How it showed.** After two wipes a lost input was `unknown`, so no client sent it again. After one, the same `submit --key` counted twice.

**Cause.** Only the store knew keys and numbers, and a row remembers one recovery.

**Fix.** Both now lie beside the identity too. `own-entry` lists the numbers in the tally. `taken-keys` is a log of keys, and a store that lacks its last line takes in what it
lacks as it opens. A repeat of such a key gets its first answer if the input counts, is taken anew if it is lost, and waits while that is not known.

We first gave such a repeat its first answer at once. That acknowledges an input which the station knows to be gone, and a client that does not wait would never hear of it.

**What cannot be fixed.** If the files go with the store, all that is left is the row and the receipt.

- *Keys.* A new key and a repeated one then look the same, unless the mesh holds keys. A row has some 44 bits, and a rover takes any number of keys between two runs. So the
  station counts a repeat twice, or refuses every key for a day.
- *Fates.* Let a rover lose its disk n times while a client is away, each time with or without an uncounted input of 0. The 2^n histories need different answers, and the rover's disk is empty in all.
  So the row would need n bits, for any n. A longer row only moves the limit, and `unknown` is the true answer beyond it.

A second reading found the argument sound. It is about a key alone: a client that has a receipt, or says `unanswered`, is never counted twice.
`known_issue_a_key_that_every_file_has_lost_counts_once` shows it, and is expected to fail.

**Test.** `a_key_that_a_lost_store_took_counts_once`, `an_unanswered_input_that_a_lost_store_took_is_found_by_its_key`,
`a_client_that_was_away_for_several_lost_stores_hears_what_became_of_its_inputs`.

**Cost.** 96 more bytes on the card for each key, and a longer first start after a lost store.
