# A repeated add added twice

**Found by.** An independent test of changes of the fleet.

**Seen.** Via a relay, or after a change that began late, a repeat of `fleet add` added the same rovers under new ids.

**Cause.** It guessed from the runs since `first_run` whether the new folders were in use. A relay has no such runs, and `first_run` is only a bound.

**Fix.** While the new folders are still in the operator's folder and unused, the same words are refused.

**Cost.** That repeat exits 2, where it exited 0.

**Test.** `repeats::no_repeat_shuts_out_a_spare_or_adds_a_rover_while_its_folder_is_still_there`, in `tests/epochs`.
