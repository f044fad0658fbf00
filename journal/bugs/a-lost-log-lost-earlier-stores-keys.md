# A lost `taken-keys` did not get back the keys of earlier stores

**Found by** a model that read the code.

**How it showed.** A rover lost its store, later its `taken-keys`, and later its store again. A key from the first store was then taken anew, and counted twice, though some file had held it at every moment.

**Cause.** A start copied only the store's own keys to the log, and not those that it had got back from the log before.

**Fix.** It copies both.

**Test.** `a_log_that_is_lost_gets_back_the_keys_of_an_earlier_store_too`, which fails without the fix.

**Cost.** The log keeps a lost store's keys for as long as the store does, which is for good.
