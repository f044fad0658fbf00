# An input that a replacement had called lost came back, and counted twice

**Found by** an independent test of the ledger's fixes, by a model, as `lost-at-the-replacement-counts-twice`. No release has it.

**How it showed.** A rover acknowledged 500 and was replaced. Its client asked the new hardware, heard `lost`, and sent the 500 again. The replacement was taken back, and the sum was 1,010 for 510.

**Cause.** Since [keeping the row of replaced hardware](returning-hardware-dropped-its-inputs.md), such an input can still count. The new hardware went on calling it `lost`.

**Fix.** While its last commit has a kept row, the new hardware answers `waiting` for an input that it did not take. The question makes its next entry ask for the row to be dropped. Once a committed run has done so, it says `lost`.

**Tests.** `an_input_that_the_replacement_has_called_lost_does_not_come_back`, `the_replacement_calls_no_input_lost_that_can_still_come_back`, and the random histories of `no_input_counts_twice_or_against_its_fate_…`. All fail without the fix.

**Cost.** The client waits one run more, from which the rover is excluded. One such question gives up all of the earlier hardware's uncounted inputs, so if it does come back they are `unknown` there, as in 0.5.0. An entry has a fourth caveat, in the same bits.

**Not taken.** Answering `unknown` would have kept every client from sending again what dead hardware took, which is the usual case. Dropping the row when a lost input is sent again would miss inputs with no key, and let `lost` become `counted`.

**Since then.** This is the fix of 0.6.0. The inputs of earlier hardware are now [settled by the first run that counts its replacement](new-hardware-says-waiting-once-more.md).
