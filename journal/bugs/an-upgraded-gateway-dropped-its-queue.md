# An upgraded gateway dated its queue at run 0

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway of 0.9.0 had an input queued at a rover that had been replaced some runs before. After the upgrade that input was `unknown`, and never counted.

**Cause.** That release saved no date, so the input was sent as one that any run might have counted. Any gap in the rover's log covers that.

**Fix.** The releases without dates saved each sending before they made it. So an input that their store shows as unsent was unsent at that store's last commit, even if the store is a backup. It is dated there, and the date is saved at once.

**Test.** `an_undated_input_that_was_never_sent_is_dated_after_its_store_s_last_commit`.

**An order had the opposite fault,** which the same test found. One that 0.10.0 had queued has no time of day, so it was sent as new, and passed for the newest order after twelve runs of waiting. It now has the same date. `test_the_state_that_0_10_0_wrote_opens_whole` checks that after an absence of three runs.

**Cost.** One more write at the first start after the upgrade.
