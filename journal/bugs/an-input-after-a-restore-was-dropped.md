# An input that a restored store took could be dropped, and called counted

An independent test of the ledger, by a model, found it by reading the code, and showed it on real processes.
A rover took 7 while it recovered. Before the next run its store was backed up, used and put back, and it then took 500. Runs counted 7, and called the 500 `counted` (`input-after-restore-dropped`).

A recovering rover merges its new inputs into the batch of its last stretch of recovery. The own entry, which had seen that stretch end, then took the place of the whole batch.

Now nothing joins a batch that an own entry is to replace. That costs one more batch until the recovery ends.
The test is `a_store_from_the_end_of_a_recovery_that_is_put_back_at_once_keeps_its_next_input`. Random restores of real processes, in about 25 plays, had not met it.
