# One wrong reading of the clock still erased a few keys, or a whole epoch

Left open by [the first fix](one-wrong-reading-kept-a-station-out-for-days.md), and read in the code by a model.

**How it showed.** A first reading up to five runs ahead erased the keys between. One past a waiting epoch's first run began that epoch and erased the old one, so the station was
silent until the true time got there. `rekey` did the same to a stopped station whose computer's clock had stepped forward.

**Cause.** A short step counted as sure. A change of epoch erased the old keys however the time was known, and the new epoch's timekeeper began as sure of its first run.

**Fix.** One reading erases only the keys of a run that is known to have started. The station still begins an epoch on a first reading, but keeps the one that it left until the
clock is proven, as it keeps a run's keys. A reading from before the first run takes it back to that epoch. If the calendars differ it first tunes its radio to the old one, since
only that tells the time to go back to. A running station may lose a field that holds nothing, which the way back needs. We first allowed that at a start too, and a store of another algorithm was no longer refused.

**The option that lost.** To begin no epoch until the clock is proven is less code. But every station that was off across a change of epoch would then miss two more runs.

**Tests.** The last five in `crates/station/tests/station/wrong_clock.rs`. Those of a short step, of a wrong reading and of `rekey` were seen to fail first.
`a_clock_that_steps_back_means_silence_even_after_a_wipe` relied on one reading of run 5 erasing keys, and now has the clock count up to it.

**Cost and limits.** After a stop of over a run, the keys that were on the disk all along stay for up to two more runs at a station that hears nobody, an ended epoch's too.
[Two epochs, and inputs to a new field,](a-wrong-reading-began-two-epochs.md) were mended later. A stopped station that `rekey` misjudges, and that starts after the first run of an epoch which the others
have superseded, is like one that missed that news: it joins them with the later epoch.
