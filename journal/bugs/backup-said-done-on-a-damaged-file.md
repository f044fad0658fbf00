# `backup` said done on a damaged file

**Found by** three independent tests, of base camp, the operator's tools and the connectors.

**How it showed.** One sector of the stick went bad. Each evening's `backup` exited 0, and `restore` then refused the whole file. A flipped bit in a record passed both, and was exported. A `restore` as root left a folder that the gateway could not open.

**Cause.** Only the source was checked, and only for its structure. The merge read no old page of its target.

**Fix.** `backup` checks the old file as the drive has it, merges into a copy, reads that back past the cache, and renames it. A backup has a hash of all its rows, and each record is compared with its id. A damaged record is not copied, published or exported, the command says so, and a `restore` mends it from a sound copy, or else has its rover send it again. An independent test found that the first form did not ask for that. Root gives new files to the folder's owner. A backup onto the history's own file system warns.

**Not chosen.** A checksum in each row would say which figure is wrong, and not only that one is. It would change tables that other programs write and read. Mending a damaged backup from the history would hide a failing drive, and lose what only another gateway had put there.

**Cost.** Twice the room on the drive, and the whole file is written each time.

**Tests.** `a_backup_into_a_file_with_one_wrong_bit_fails_and_leaves_that_as_it_is`, `a_damaged_record_is_not_published_and_a_restore_mends_it`.
