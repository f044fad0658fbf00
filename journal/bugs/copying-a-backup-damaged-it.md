# Copying a backup damaged it

**Found by** an independent test of the operator's tools. `backup` from one backup to another drive exited 0. Each later use of the first then called it damaged.

**Cause.** A backup leaves a note in its source, from which rovers hear that they may forget their records. That changed a file which has a digest.

**Fix.** Only a gateway's own history gets the note.

**Test.** `no_backup_on_the_history_s_own_disk_lets_rovers_forget`.

**Cost.** None.
