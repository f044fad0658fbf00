# Hardware that came back called the other's input counted in a run of the next season

**Found by** an independent test of the ledger's fixes, by a model, as `returning-hardware-names-a-run-of-the-next-season`. No release has it.

**How it showed.** The replacement had 5 counted, and was taken back by an epoch that began a season. The returning hardware named a run of the new season, which lacks the 5.

**Cause.** It came with [the rule for replaced hardware's inputs](new-hardware-says-waiting-once-more.md). Of the two ways in which a receipt shows that the other held an input, only one asked whether a season had begun.

**Fix.** One test of the season covers both.

**Test.** `the_other_s_input_is_not_called_counted_in_the_next_season`, which fails without the fix.

**Cost.** Such an input is `unknown`, as after a lost disk.
