# An input that returning hardware had kept under 0.6.0 was dropped at its next return, and called counted

**Found by** an independent test of the ledger's fixes, by a model, as `upgrade-after-a-return-drops-an-input`. No release has it.

**How it showed.** Under 0.6.0 a rover came back from a replacement with an uncounted 5, and went off before a run counted it. After the upgrade it was replaced again, and came back again. No run had the 5, and it was `counted`.

**Cause.** Release 0.6.0 had added the 5 to the other's row, under its old first run. [The new rule](new-hardware-says-waiting-once-more.md) takes the row as it was left to hold every input up to its run.

**Fix.** An input that a recovery of format 8 kept is `unknown` if another absence comes before its rover's next commit as a member.

**Test.** `an_input_that_format_8_kept_is_not_called_counted_after_another_absence`. The finder's case fails without the fix.

**Cost.** Such an input is dropped with no alarm, and no client sends it again.
