# When a `--replace` was taken back, the earlier hardware dropped the inputs on its sound disk

**Found by** an independent test of epochs, by a model, as `taken-back-replace-drops-inputs`.

**How it showed.** A rover acknowledged 500 out of reach, and was replaced. It turned up, and the epoch was taken back. It came back without the 500, called that `unknown`, and said that its disk had been wiped.

**Cause.** A recovery takes the row to hold every input up to the row's run. That is so for a later state of the same disk, and not for other hardware. The rover could not tell which of its own entries had counted before the other took over.

**Fix.** The first motion after a replacement keeps a copy of the row. Hardware that has the id again recovers to that copy, and adds what the other changed. The motion that counts it drops the copy, so an image of the same disk cannot add its inputs again.

**Tests.** `hardware_that_is_back_after_another_had_its_id_has_each_input_counted_once`, and the random histories of `the_seasons_add_up_to_the_inputs_of_both_machines_…`, with corrections and seasons. Both fail without the fix.

**Cost.** One byte in every motion, and about 12 for each replaced rover, up to 64. No run is longer.

**What is left.** A motion that is cut for length drops the copies, since many replacements must not stall a small fleet. Earlier hardware that returns by a second `--replace` is new hardware by the roster.
To go by its ledger instead would count its inputs again each time that an image of its disk was put back. In both cases the inputs are dropped and `unknown`, as before.
The copy is also dropped once the new hardware [has that store](an-inherited-store-counted-twice.md), or [is asked about one of those inputs](a-lost-input-came-back-with-its-hardware.md).

**Not taken.** A column with the earlier hardware's last run would not have been enough, since its ledger has folded the later inputs into one tally. Calling them `lost` would have relied on clients to send again what a sound disk holds.

**Since then.** This is the fix of 0.6.0. The inputs of earlier hardware are now [settled by the first run that counts its replacement](new-hardware-says-waiting-once-more.md).
