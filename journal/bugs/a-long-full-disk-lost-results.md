# A long full disk lost results

**Found by** an independent test of the core.

**How it showed.** After 300 runs with a full disk, a rover never got the last 44 results, or an order to all in one of them.

**Cause.** Only 256 learned results could wait for the disk. The carrier had noted the later ones as known, and never asked again.

**Fix.** As many wait as can be learned, which is 768, and the oldest gives way. Asking again was not built: a rover whose disk stays full would hold the oldest ask in every run.

**Test.** `a_disk_that_was_full_for_three_hundred_runs_gets_every_result`, which failed before.

**Cost.** Up to 512 more results in memory while a disk is full. Firmware keeps the latest 256, and asks for the rest after its next start.
