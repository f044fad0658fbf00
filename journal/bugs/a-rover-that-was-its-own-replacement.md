# A rover that ran on as its own replacement called a counted input lost

**Found by** an independent test of the ledger's fixes, by a model, as `replaced-in-place-counts-twice`. No release has it.

**How it showed.** A running rover was given the folder of its own `--replace`. The epoch's first run counted its 5, and it lost power before the commit. It then called the 5 `lost`, and the client had it counted twice.

**Cause.** It came with [the notes that settle replaced hardware's inputs](new-hardware-says-waiting-once-more.md). They took each new writer of a row to claim it first, and to say there whose ledger it has. This rover never restarted, so it made no claim, and then took its own entry for other hardware's.

**Fix.** The book drops a row's notes when the row is written with no claim since the last of them.

**Test.** `a_rover_that_runs_on_as_its_own_replacement_calls_its_first_entry_counted`, which fails without the fix.

**Cost.** Nothing. Having the rover claim at the change of epoch would have cost it a run.
