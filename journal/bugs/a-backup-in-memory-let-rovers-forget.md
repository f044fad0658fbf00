# A backup in memory let rovers forget

**Found by** an independent test of the operator's tools, by reading. A backup counts as the records' second copy if it is on another file system, and tmpfs is one. Rovers then dropped records that a reboot left on one disk.

**Fix.** `backup` asks what a station asks of its own folder. On a medium that does not last it warns, and the rovers hear of no backup. It still writes the file, which may be on its way elsewhere.

**Test.** `test_a_backup_in_memory_lets_no_rover_forget`.

**Cost.** None.
