# A depot's listener had too few turns

**Found by** an independent test of the limits.

**Seen.** With 100 rovers at one depot and 13 readings each, the same nine were left out of every run.

**Cause.** The gather had time for all rows to cross the fence, but not for one listener to send a whole crowd's in its own turns. Only the window allowed for that.

**Fix.** The run allows for it too. The census of 800 is no longer, since its crowd's rows fit the turns that blobs already need.

Rows also went in a fixed order, so a crowd beyond its class lost the same ones in each run. The order now begins at a number that follows from the run.

**Test.** `one_cell_has_turns_for_all_the_long_rows_of_a_depot`, `rows_that_are_as_far_go_in_the_run_s_order`.
