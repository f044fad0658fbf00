# A rover that no run had counted dropped its inputs when its replacement was taken back

**Found by** an independent test of the ledger's fixes, by a model, as `never-counted-hardware-drops-its-inputs`. 0.5.0 has it too.

**How it showed.** A rover was out of range from the first run, took 510, and was replaced. It came back with none of it, and said `unknown`.

**Cause.** The book kept no row that had never been written, since that looks like a row that an epoch has added.

**Fix.** It keeps up to 8 of those too, in the room that the others leave. Of one epoch's it prefers the lowest ids, since added rows come last.

**Tests.** `hardware_that_no_run_had_counted_is_back_with_its_inputs`, which fails without the fix.

**Cost.** About 10 bytes in each motion for each of up to 8 rovers that an epoch has added.

**Since then.** This is the fix of 0.6.0. The inputs of earlier hardware are now [settled by the first run that counts its replacement](new-hardware-says-waiting-once-more.md).
