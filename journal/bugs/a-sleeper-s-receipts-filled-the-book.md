# A sleeper's receipts filled the book

**Found by** an independent test of the core.

**How it showed.** One rover slept between runs, and had sent 64 orders. Another sender's addressee was then off for one run, and that order ended `unknown` though it had arrived.

**Cause.** A receipt left the book only when its sender entered as an owner. A sleeper has a claim in every entry. So its receipts stayed for good, and awaited dispatches were forgotten to make room.

**Fix.** The rule was there so that a later row would show an old disk for what it is. A claim that has written the row does that as well.

**Test.** `the_receipts_of_a_sender_that_sleeps_between_runs_crowd_out_no_other`, which failed before.

**Cost.** Stations must agree on the book, so the frames have a new version.
