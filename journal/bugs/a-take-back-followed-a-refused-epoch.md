# The take-back that `rekey` asked for was refused too

**Found by** an independent test of epochs, by a model: take-back-follows-a-refused-one. No release has it.

**How it showed.** `rekey` refused [a take-back that would leap](taking-back-a-period-made-time-leap.md), and said to make it again with `--taken-back-has-begun`. With any later first run, the new one got the same refusal and the same advice.

**Cause.** `provision` took the last erased epoch for the one that had begun. By then that was the refused one, which no station held.

**Fix.** Only a station knows which epoch is in force, so the option takes its number, and `rekey` names it.

**Test.** `a_take_back_that_was_refused_is_made_again_with_a_later_first_run`. It needs the option's number, so the failure was seen with the same steps on the program before the fix.

**Cost.** Nothing.
