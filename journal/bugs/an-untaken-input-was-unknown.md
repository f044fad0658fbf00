# After a lost store, an unanswered input that it never took was `unknown`

**Found by** an independent test of the clients, by a model, as `unsaved-input-unknown-after-new-store`. It was a known issue of 0.5.0.

**How it showed.** An input got no answer, and another was counted in the same run. The store was then lost. The first was `unknown`, so no client sent it again.

**Cause.** Its key was not in `taken-keys`, but that file can be missing or behind while the own entry is not. Nothing showed that it was whole.

**Fix.** The own entry has a checksum of the keys of each of the last 64 sessions. The store keeps the same sum over the keys that it takes or gets back from the log. If they agree for every session whose inputs the recovery brought back from that run on,
a key that the store lacks was never taken, and the input is `lost`. Otherwise it stays `unknown`.

**Tests.** `an_unanswered_input_that_a_lost_store_never_took_is_lost`, which fails without the fix, and the random histories of `each_key_counts_once_though_answers_never_come_…`.
The control is `an_unanswered_input_is_not_called_lost_if_the_log_of_keys_lacks_one`.

**Cost.** Store format 8. About 22 bytes for each such session in the ledger and in the own entry, and one small record in each write that has a key.
