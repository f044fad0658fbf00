# An input was `unknown` if its store was lost before a wrong clock was right again

**Found by** an independent test of the ledger, by a model. It was a known issue of 0.5.0.

**How it showed.** A rover acknowledged an input for run 901, lost its store, and started on the right clock. The input was in no sum, and was `unknown`, so no client sent it again.

**Cause.** Only [going back](going-back-misplaced-inputs.md) gave such an input a real run, and no store was left to go back. The own entry did not know the input, and an old one would have looked the same after another store had had it counted.

**Fix.** The own entry lists the last 64 sessions with their last first runs, whether or not their inputs outlive the store. If it accounts for the rover's row, no other store has had anything counted.
The recovery then places the sessions from a wrong time just after all that it brought back, where their inputs are `lost`. If it does not account for the row, they stay `unknown`.

**Tests.** `an_input_whose_store_is_lost_on_a_wrong_clock_is_lost`, which fails without the fix, and the random histories of `each_key_counts_once_though_answers_never_come_…`.
The control is `an_own_entry_from_a_wrong_time_does_not_call_an_input_lost_that_a_later_store_had_counted`.

**Cost.** Nothing beyond [that list](an-untaken-input-was-unknown.md).
