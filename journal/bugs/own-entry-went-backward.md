# `own-entry` went backward, or lacked the entry that a run had counted

**Found by** an independent test of the core on a fence, by a model, at 89fbf0b. Cases: `restore-all-missed-motion`, `restore-all-then-restart`.

**How it showed.** With every store put back, a tally of 1,010 came back as 10, if the rover had missed the last motion or was killed as it recovered.

**Cause.** The file held the rover's row of the last book that it saved. A rover that misses the motion saves none, and a restored fleet's first book has an older row.

**Fix.** The file is written with every write, and holds the ledger as far as the next run could enter it. A start that finds it later than the store drops what no run can
have entered, keeps the rest in the store, and writes only that back until it has recovered. It is used only if it covers the row, so an old file is still harmless.

| Option | Verdict |
|---|---|
| Write the file as the rover enters | Not built. The entry would wait for a disk in every run |
| Keep every acknowledged input in it, entered or not | Not built. A retry in the same gap between runs would need its key to be as durable as the input |
| Sync it before each answer | Not built. A third sync for each input, and an input on its way to the disk holds up the entry |
| Write it before the answer, and sync it on a thread | Built |

**Test.** `putting_back_every_store_keeps_an_entry_whose_rover_died_as_it_sent_it`, `a_restart_after_every_store_is_put_back_loses_no_tally`.

**Cost.** One more thread, and syncs of the files and their folder at most once a second, which nothing waits for. A power cut within that second, followed by the loss of every store, can still take the last write.
