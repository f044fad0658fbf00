# A power cut could put an older file back under the store's name

**Found by** an independent test of the leads on loss, by a model, at 89fbf0b. Cases: `known-21-copy-renamed-in-while-running`, `known-21-failed-folder-sync`.

**How it showed.** A copy was renamed over the store, an input of 1,000 was acknowledged, and the power was cut. The rename was undone, and the rover was a
member with 10 of 1,010.

**Cause.** Syncing a file does not sync its name. The folders were synced only at the start, and any error was dropped. A running station told a replaced
store by its first 32 bytes, which an exact copy shares. The [earlier entry](../one-sync-a-save.md) chose those bytes over the inode because the inode misses
`cp`. It takes both.

**Fix.** The store syncs its folders before its first write, and refuses writes until that succeeds. Each write compares the inode as well as the bytes. The
station keeps the old file open, so its number is not given out again. Only folders on the store's own device are synced, and where the station's user
may not open one, the whole file system is.

**Tests.** `a_copy_that_is_renamed_over_an_open_store_is_not_written_to` and `a_restored_store_takes_no_write_until_its_name_is_synced`. Both fail without the fix.

**Cost.** One `stat` for each write.
