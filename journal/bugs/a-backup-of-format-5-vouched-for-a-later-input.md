# A backup from 0.3.0 vouched for an input that it lacked

**Found by** an independent test of the ledger, by a model, in random plays of an upgrade, and then as `backup-of-0.3.0-then-wipe-calls-lost-input-counted`.

**How it showed.** A rover took 10, was backed up, and took 100 for the same run, which did not count it. The backup was put back at the upgrade, and lost too before the rover had recovered. The 100 was called `counted`, and the tally lacked it.

**Cause.** The first start made an own entry from the backup. Format 5 lists no numbers, so the fate went by the term, as if the own entry had every input of its last run.

**Fix.** If no row has that run, an input of it that the own entry cannot look up is `unknown`. That was already the rule for an input with no number.

**Test.** `an_own_entry_with_no_numbers_does_not_vouch_for_a_last_run_that_no_row_has`. It was seen to fail without the fix.

**Cost.** After an upgrade from 0.3.0 with a lost store, the inputs of a last entry that no run counted are `unknown`, even where the tally has them.
