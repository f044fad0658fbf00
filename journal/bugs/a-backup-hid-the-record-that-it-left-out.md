# A backup hid the record that it had left out

**Found by** an independent test of base camp at full size. One bit of a record flipped in the history. `backup` said so, and left the record out. A camp that was restored from that backup never asked for it, though the rover still had it.

**Cause.** The backup kept the links of the later records, which tell a rover that base camp has all before them. Only `restore` cut those, and it found no damage in the backup.

**Fix.** Both merges cut them, in one function.

**Test.** `a_backup_that_leaves_a_damaged_record_out_asks_for_it_again`.

**Cost.** None.
