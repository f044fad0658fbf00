# A key that a crash kept out of `taken-keys` counted twice once the store was lost

An independent test of the ledger, by a model, found it by reading the code, and showed it on real processes.
A rover was killed 25 times under load, and later lost its store. Of 193 keys that were sent again, 6 were taken anew (`key-missing-from-taken-keys`).

A key is copied after the store's sync, and nothing made up for a copy that was missed. The keys that older releases took had no copy either.

Each start now adds the keys that only the store has, in the order of their first runs. It costs one read of the log and of the store's keys at each start, with
memory for a hash of each line. That has not been timed with a million keys. The test is `a_key_whose_copy_a_crash_prevented_outlives_its_store`.
