# Rovers that were given an epoch while stopped counted toward no quorum

**Found by** an independent test of the fixes to the log. `rekey` gave stopped rovers an epoch by hand. Three of six then lost their stores, a fourth stayed off, and every run aborted with `too-few-disks`.

**Cause.** Such a rover counts only with [the mark that it held the epoch in time](stores-lost-between-two-epochs-stopped-the-fleet.md), and only a running station wrote that.

**Fix.** `rekey` reads a stopped rover's store, and applies the same test that its next start would.

**Test.** `rovers_that_got_an_epoch_while_stopped_count_in_it_though_their_stores_are_lost`, in `tests/epochs/lost_files.rs`.

**Cost.** `rekey` opens the store once.
