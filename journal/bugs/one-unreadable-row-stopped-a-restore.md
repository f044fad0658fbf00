# One unreadable row stopped a restore

**Found by** an independent test of base camp at full size, which flipped 400 bits of a backup, one at a time. With 36 of them `restore` took nothing. With 32 it took a console that `export` then failed on.

**Cause.** A merge checked only that a text was JSON, and stopped at the first message or station that did not parse.

**Fix.** It takes a row only if that reads as what it should be. A later restore from a sound copy then fills the hole. Runs and tallies are parsed only if the backup's digest is wrong, so a sound one costs no more.

**Test.** `a_row_that_a_wrong_bit_has_made_unreadable_costs_a_restore_only_that_row`.

**Cost.** None.
