# Numbers were counted as runs

**Found by** independent tests of orders and of base camp, in fleets with a longer period. At 16 times the period an order was `expired` after 3 runs, and not 32. At three times, the console said "Run 8 has no result here" for two thirds of the time, so a real outage looked like any other half hour.

**Cause.** Both took a difference of numbers for a count of runs. Reading every such difference in the tree found more: how long a withdrawal, an order to all and the list of adopted runs are kept, and when a relay's battery is due again.

**Fix.** Spans are a `RunCount`, which only `Fleet::numbers_of` or a `Numbering` turns into numbers. The gateway goes by `Status::last_played`.

A second test of that fix found two spans that it had missed: at 32 times the period, relays dropped an order for a later shift after 24 runs, and not 768.

**Cost.** None.

**Tests.** `an_addressee_gets_its_runs_to_confirm_an_order_however_long_the_period`, `relays_keep_an_order_for_a_later_shift_however_long_the_period`, and `a_number_that_the_fleet_rests_in_is_no_run_without_a_result`.
