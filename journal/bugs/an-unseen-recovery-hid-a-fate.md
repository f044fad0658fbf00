# A recovery that no client saw made a waiting client's input `unknown`

**Found by** the search, in seed 800983 of `--orders --epochs --own-entries`. Release 0.5.0 has it too.

**How it showed.** A rover lost every file, recovered from its row, and lost its store again before a client could ask. Two inputs ended `unknown`, and the one that was lost was never sent again.

**Cause.** The last recovery went by the own entry, whose term began with the unseen recovery. No receipt had that term, though both had the row's.

**Fix.** An input that the own entry does not list, and that is no later than the row, is judged by the row's term.

**Test.** `a_recovery_that_no_client_saw_hides_no_fate_that_the_row_tells`, which fails without the fix.

**Cost.** Nothing.
