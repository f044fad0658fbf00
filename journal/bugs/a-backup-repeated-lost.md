# A backup repeated `lost` to a client that had resumed

**Found by** the search, in seed 888 of `--machines`. An input was lost, resent and counted. A new process resumed from the first receipt at a machine that still held it, and then asked a log that had been put back from before the resend. That said `lost`.

**Cause.** A process that resumes cannot know what was sent since its receipt was saved. `Delivery` noted that on the receipt when the station answered `unsettled`, but not when it acknowledged a repeat.

**Fix.** It notes it in both cases. `lost` then needs a row that was written after the resumption, which a backup does not have.

**Cost.** Such a client hears `lost` up to one run later.

**Test.** Seed 888, in `the_seeds_that_once_failed_pass`.
