# Records were lost with one disk

**Found by** an independent test of the known bugs.

**How it showed.** Of 1,100 records that were `delivered`, 76 were nowhere after base camp was restored from its backup. A lost `identity/records` took a waiting record with it, and raised no alarm.

**Cause.** A rover let go of all but its last 1,024 on one gateway's word. A waiting record had one file, and a missing folder passed for an empty one.

**Fix.** `backup` notes in the history how far it has come, if it wrote to another file system. Each answer carries the age of that, in a byte that the nonce gave up. A rover lets go only of what was delivered before such a backup. It has room for 4 MiB or 16,384 others, and it and the console raise an alarm from half of that. It now goes back for a restored gateway in steps of four times, and not two.

Each record is saved with the identity and with the store, and a start mends either from the other. The store's copy is in a folder with its owner's name, since an independent test showed that another rover's card passed for it. A third small file has the last place, so the loss of both raises the alarm.

The history notes each gap that a rover could not fill. The alarm and the export name those rovers, until a restore has filled it.

An independent test of backups found a hole in the first form: a new history that was backed up while it caught up passed for a copy. A rover now waits for a later backup whenever a gateway has been behind. The same test found that one backup did not end the alarm, since a rover noted only its first delivery, and that a restore vouched for a backup on the same disk. A rover now notes each, and a restore vouches for nothing.

**Not chosen.** Always keeping 4 MiB needs no word from base camp. But a new gateway gets old records before new ones, and at 128 bytes a run that would hold the new ones up for months. Refusing records when the room is full would stop the field work for a fault at base camp.

**Cost.** A record is written twice. A nonce has 24 bits. Whoever holds a rover learns when base camp made its backup. With no backups, a rover keeps up to 4 MiB in memory.

**Tests.** `a_rover_keeps_delivered_records_until_a_backup_has_them_and_warns_before_it_cannot`, `a_record_outlasts_a_kill_a_lost_store_and_a_change_…`.
