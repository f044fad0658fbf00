# An unproven clock left inputs `unknown`, and a wrong one counted them twice

**Found by** the search, in seed 1201 of `--machines`, and by an independent test of the fates of inputs. The search's judge had been taught to excuse the first half.

**How it showed.** A rover starts after a long stop, takes an input, and loses its log before a commit. The input ends `unknown`, though the clock was right and no run has it. The other way round, an image from a clock that was ahead is put back with its keys, and its pending input counts again.

**Cause.** An input that a clock dates to run 9 can be in the row of run 3, if that clock was wrong and the log went back. Nothing in the row said whether that had happened. So receipts assumed that it always had, and images that it never had.

**Fix.** The row says it, in one bit. A log that goes back, or takes a resend whose date is still ahead, claims its row as *early* until the true time has passed that date. A receipt, a date and a logged input from an unproven clock each have two runs: the sure one and the clock's. The clock's is believed unless the log has met an early row. A commit proves the inputs that the same start has dated.

The excuse is out of the search's `must_know`, and a quarter of its seeds now let the true time pass a wrong clock.

**The first version counted a key twice,** as an independent test of this fix showed. A counted key was repeated twice at a restored folder. The first repeat noted that folder's sure run, which was the earliest of all, with the present as the clock's run. The second took that line for the first sending, and the station believed it. Earlier clients would have done the same, so a date's second run now counts only beside `first_date`, which a client sends only with the line that was noted first. The test is `test_a_key_counts_once_however_often_it_is_repeated_at_a_restored_folder`.

**Cost.** One bit in a claim and in a row, and 12 characters in such a receipt. A log that finds an early row in a gap does not know the wrong date, so that rover doubts unproven dates for good, as every rover did before.

## Aborts

An image also tells the aborts of the wrong time. A start now erases the aborts of any time that its log had not proven, if its keys have gone beyond the proven time or its folder is a copy.

An image of the whole disk shows neither. It is byte for byte the disk of a rover that woke on a right clock, aborted a run and was switched off. Only erasing that rover's aborts too would cover it, and then no rover that is out of reach after a long stop would keep a record of its runs. Its first commit shows a gap, and [it erases them then](the-table-of-losses-played.md). Since then [every start erases them](../what-no-design-can-tell-apart.md#what-was-fixed), at that price.

## A date that is still ahead

Such a receipt was `unknown` after a gap, and the promises had an exception for it. Take two histories in which a log takes an input on a wrong clock and is lost. In the second an image of it was made, and comes back once the date has passed. No row is early, so the image's input must count, as that of a right clock would. The station that is asked meanwhile sees the same in both.

A resend is safe all the same, since taking it makes the row early. So a sending that got no answer is taken again, and so is one that is resumed from its receipt: `inputs_from_a_wrong_clock_are_taken_again_once_after_a_lost_log`.

Now a question makes the row early too. The answer is `waiting` until this start has written an early row, which takes two runs, and then `lost`. `an_input_that_is_dated_ahead_and_lost_with_its_log_is_lost_for_good` failed before, and also brings the image back. The exception is gone.

## What stays

We tried the same for a wrong clock that had passed its proof, and the image then counted an input that had been called `lost`. Its log keeps no second run for such an input, so an early row does not make it drop that. That receipt stays `unknown`. So does any unproven one at a rover that doubts such dates for good.

**Tests.** In `crates/search/tests/ledger`: `an_input_from_a_clock_that_has_leapt_is_lost_unless_the_row_is_early`, `the_input_of_an_image_from_a_clock_that_has_leapt_counts_once` and `a_resend_that_counts_before_its_wrong_date_is_not_taken_again_after_that`. Also `a_store_from_a_wrong_time_that_has_passed_forgets_its_abort`, and seed 1201.
