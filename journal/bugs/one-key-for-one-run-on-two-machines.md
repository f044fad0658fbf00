# Returning hardware called its replacement's input lost, if it had the same key for the same run

**Found by** an independent test of the ledger's fixes, by a model, as `same-key-same-run-on-two-machines`. Release 0.6.0 counts the input twice too, by adding its own copy.

**How it showed.** A rover took a 5, and was switched off before it answered. Its replacement took the repeat for the same run, and had it counted. After a take-back the original called the replacement's receipt `lost`, and the client sent the 5 again.

**Cause.** A key on the disk with the same first run made the input pass for the machine's own, though the receipt had another number. So it went with the absence.

**Fix.** Only the number makes a numbered input the machine's own. This one is told by its receipt, like any input of the other machine: `counted` if that shows it, and otherwise `unknown`.

**Test.** `a_key_that_both_machines_took_for_one_run_is_not_called_lost_once_counted`, which fails without the fix.

**Cost.** Nothing.
