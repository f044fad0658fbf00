# A reader stopped the history, and the reverse

**Found by** independent tests of base camp and of the known bugs.

**How it showed.** While `export | less` was open, the gateway saved nothing, and after 16 runs reports were lost for good. A gateway that was stopped in a write held `export` and `backup` for a minute. A gateway that was off for 20 runs lacked tracks, and did not say so.

**Cause.** A rollback journal lets a reader and a writer shut each other out. The station kept 16 windows, and did not say when it dropped one.

**Fix.** The history has a write-ahead log. Fetching a page before printing would have cured the pager, but not a reader that is stopped inside a query, nor a backup to a slow stick. The gateway keeps one connection open, since the last to close locks the file, and moves each write into the file at once. A backup stays one plain file.

The station keeps 32 MiB of windows, and tells which it has dropped. The gateway raises an alarm for one that it lacks, and the export names the runs with no reports.

**Cost.** Two more files beside the history, and up to 32 MiB of memory at base camp's rover.

**Test.** `a_reader_and_a_writer_that_have_stopped_hold_up_neither`.
