# A backup from a second recovery lost an input that it held, and called it counted

An independent test of the operator's tools, by a model, found it in a random play (`restored-backup-drops-input-called-counted`). A rover took 100 while it recovered, restarted before the next run, and took 7.
Its backup had both, and when that was put back the sum was 100.

The 7 had joined the batch of the recovery that had ended. The own entry had that batch without it, and took its place. [An earlier fix](an-input-after-a-restore-was-dropped.md) forbade that only once the store
had been put back. Now nothing ever joins a batch that the own entry has, which removes the condition. It costs one batch until the recovery ends.

The test is `a_backup_from_the_second_of_two_recoveries_keeps_its_input`. `each_key_counts_once_through_restarts_backups_wipes_and_wrong_clocks` plays random histories of the kind.

Each of these tests was seen to fail with the fixes taken out.
