# A client's read from a slow disk held up a vote

**Found by** reading. A reader held the store's lock while it read the disk, and a write needs that lock to note where its records lie. So an export that stalled on a card kept a saved motion from its vote.

| Option | Verdict |
|---|---|
| Readers share a snapshot of the index, which a write copies | Not built. With a million keys the index has up to some 250,000 places, and under load nearly every write would copy them |
| **Lock the index for each look-up, and never across a read** | Chosen. A file is only appended to, so a place stays good. A reader keeps the old file open when the store is written afresh |

A walk over many records can now see a write that lands meanwhile. Two reads in a row always could.

**Test.** In `a_read_that_waits_for_the_disk_holds_up_no_write` a read lasts until two writes and a rewrite have ended. It hung before.
