# Two replacements with no run between them share one kept row

**Found by** an independent test of the ledger's fixes, by a model, in random histories with aborted runs. It is open, and no fix has been tried.

**How it showed.** A real rover had 10 counted and 500 waiting. Two epochs each replaced it, and every run between them aborted. The second was taken back, and the second machine was counted. Then the first was taken back. The first machine had a sound disk, but the sum was 10 and the 500 was `unknown`. When the runs between the epochs committed, the sum was 510.

**Cause.** `Book::hand_over` keeps one row for an id in each motion, under the epoch of its latest hardware. No motion saw the first replacement, so the only kept row is under the second. The second machine takes it for its own, and the motion that counts that machine drops it.

**Tests.** `known_issue_two_replacements_with_no_run_between_keep_a_row_each`. Its control is `hardware_is_back_with_its_inputs_after_two_replacements`.

**Cost.** The first machine's uncounted inputs are dropped, and no client sends them again.
