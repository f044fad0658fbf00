# Hardware that came back with no store called a counted input lost

**Found by** an independent test of the ledger's fixes, by a model, as `returned-hardware-calls-a-counted-input-lost`. No release has it.

**How it showed.** The replacement took 7,000, which was counted. A client that had no answer asked the earlier hardware, which had come back with a lost store, and heard `lost`. That rover also called its own counted input `unknown`.

**Cause.** It had all of its own keys back, and took any other key never to have been taken. And it took every input that was not on its store for one that the other hardware might have had.

**Fix.** Its keys prove nothing for the runs up to the other hardware's last. An input that its own entry lists is its own.

**Tests.** `hardware_that_is_back_with_no_store_tells_its_own_inputs_from_the_other_s`, which fails without the fix.

**Cost.** Nothing.
