# The first run that `rekey` named was too early on a thinned fence

Found by an independent test at 800 rovers, by a model: rekey-accepts-too-early-a-run. With the fence hanging on one relay in two places and orders waiting, 31 of 99 rovers had the epoch in time,
and nine runs did not commit.

**Cause.** An announcement gets only the turns that a run can spare, and such a relay had few or none.

**Fix.** No turn was reserved. The change "Let a run on the fence rest on no relay, and size it for all it may carry" sized the gather for its load and gave each run a second attempt,
which is idle unless the first fails. After it and the changes that landed with it, all 99 have the epoch in time. We did not measure which part does it.

**Test.** `the_first_run_that_rekey_names_is_in_time_on_a_thinned_fence_with_orders_waiting`, which fails on 0.3.0.

**What is left.** The allowance is still measured, not guaranteed: a fence whose two attempts are both full in every run spares nothing.

**Cost.** Nothing of its own. The change that cured it took a run of 800 rovers on 30 km of fence from 0.41 s of air to 1.2 s.
