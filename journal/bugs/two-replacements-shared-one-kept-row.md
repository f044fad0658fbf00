# Two replacements with no run between them shared one kept row

**Found by** an independent test of the ledger's fixes, by a model, in random histories with aborted runs.

**How it showed.** A real rover had 10 counted and 500 waiting. Two epochs each replaced it, and every run between them aborted. The second was taken back, and the second machine was counted. Then the first was taken back. The first machine had a sound disk, but the sum was 10 and the 500 was `unknown`. When the runs between the epochs committed, the sum was 510.

**Cause.** `Book::hand_over` kept one row for an id in each motion, under the epoch of its latest hardware. No motion saw the first replacement, so the only kept row was under the second. The second machine took it for its own, and the motion that counted that machine dropped it.

**Fix.** A note no longer belongs to one machine. It says from which epoch on the row's writers joined, and each claim keeps that true. Returning hardware goes back through the notes for as long as the writers joined after it. Its inputs are [settled by the first run that counts its replacement](new-hardware-says-waiting-once-more.md).

**Tests.** `each_machine_calls_its_input_lost_when_two_replacements_are_taken_back_in_turn`, and `hardware_that_is_back_by_a_second_replacement_keeps_its_input_or_calls_it_lost`, which the same rule covers. Both fail without the fix.

**Cost.** A take-back to hardware that was itself a replacement leaves up to two more notes in the book, each of about 12 bytes.
