# An announcement that was given to a spare did not reach the fleet in time

An independent test of the spares, by a model, found it. `rekey` took an announcement at a guard's spare, and said that it was passed on. The spare then changed over alone, and a
retired rover stayed a member. At first a guard's spare never spoke. Once spares greeted the relays, a short announcement got through, but one of 1,505 bytes did
not by the first run that `rekey` had named.

## Cause

`runs_to_spread` took every station without turns for a rover, which has a cell's parcels. A spare has one greeting a run for it, and an idle spare has none.

## Fix

A spare is allowed two runs for each frame, and `rekey` refuses at an idle one. `--catch-up` goes by the same allowance. The cost is a later first run, if the announcement
is given to a spare: those 1,505 bytes get 48 runs there, and 14 at its guard.

## Test

`the_first_run_that_rekey_names_at_a_spare_is_in_time_and_an_idle_one_names_none` in `tests/epochs/fence.rs`. We saw it fail with the old allowance.
