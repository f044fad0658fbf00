# Going back after a wrong clock put inputs in the wrong run

An independent test of the operator's tools, by a model, found three cases.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `wrong-clock-input-counts-twice-after-lost-store` | After a lost store, a counted input was `waiting` for run 901, and its key was taken anew | Only the store knew in which run it had become due | The own entry has that too. An input from a wrong time that nothing places is `unknown` |
| `going-back-calls-counted-inputs-lost` | After a lost store and a wrong clock, every counted input was `lost` | The run was chosen by the empty ledger, and the own entry's inputs were pulled down to it | It is after the inputs of both |
| `wrong-clock-drops-input-of-new-hardware` | New hardware dropped an input, with no disk lost | It became due in run 0, so the row was taken to hold it | It is also after the run of the keys with which the rover last started on a right clock |

We asked whether inputs should go back at all. Refusing input until the clock is proven would stop a rover that is out of reach for two runs after every long stop, and leaving the input to wait for run 901 hides it for days.
The run has to lie after every row of an earlier store, and no later than any row of a later one. The ledger, the own entry and the keys are all that a rover has of the first.

**Tests.** `an_input_from_a_wrong_time_is_still_counted_once_its_store_is_lost`, `a_wrong_clock_after_a_lost_store_leaves_counted_inputs_counted`,
`a_rover_with_no_files_keeps_an_input_from_a_wrong_time_and_counts_it_once`, and the random histories of `each_key_counts_once_through_restarts_backups_wipes_and_wrong_clocks`.

**Cost.** About 10 bytes in the own entry for each start that took inputs on a wrong clock.

A store that is lost before the clock is right again has [its own entry](a-store-lost-on-a-wrong-clock.md).

Each test was seen to fail with the fixes taken out.
