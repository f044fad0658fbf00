# The tests and judges that changed in 0.7.0

A model that wrote none of the changes read those from 1f48ba5 to a6edb05 to older tests, judges and fixtures, and to the promises. `.ci`, `faults/` and `check` had none.
It went by the diff, and then by each author's reasons. Unless a row says otherwise, the verdict comes from reading. Nobody else has read the restorations.

## Eased without cause, and restored

| Test | What was eased | Now |
|---|---|---|
| `the_spare_of_a_parked_rover_stays_at_work_…` | As a known issue it looked at runs 1 to 3, and once fixed at runs 1 to 29 | Runs 1 to 3. In 30 plays on a busy machine the spare was heard in run 1 or 2, and 40 more passed. It fails without the fix |
| `a_station_that_lacks_the_epoch_in_force_…`, which is new | cb019de, a fix to something else, stopped it from stopping the retired rover, and gave no reason | There is a test for each case. Both pass, and both fail without the fix |
| `known_issue_a_fence_that_is_laid_for_an_exact_survey_…` | It was deleted, since `plan` no longer lays such a fence by default. But it alone showed that `assert_sturdy` can fail | It is back as that control |

## Eased, and not restored

| Test | Change | Verdict |
|---|---|---|
| `new_hardware_is_owed_runs_…` | It took the place of a known issue's test, which had up to eight plays, since the load does not always leave an input uncounted. It has one, and its twin with no load is gone | Weaker. A play takes 35 s on a busy machine, and `either_machine_calls_an_uncounted_input_lost_…` meets the case every time |
| `it_stays_at_work_in_an_epoch_…`, which is new | It now allows a run that the channel skipped, on which it used to panic | This reader's own change. Its 29 runs had hidden [a leak in the first](bugs/a-slow-algorithm-silenced-an-epoch-s-first-run.md), which is now a known issue with a test |

## Replaced hardware now loses an input that 0.6.0 kept

Since df10eef, hardware that comes back after a run has counted its replacement calls its uncounted inputs `lost`, though its disk is sound. These tests asked for such an input to count, and now ask for `lost`:

- `hardware_that_is_back_after_another_had_its_id_…`, `hardware_that_is_back_with_no_store_…` and `hardware_that_no_run_had_counted_…`;
- `the_seasons_add_up_to_the_inputs_of_both_machines_…`, for the inputs from before the replacement;
- `hardware_is_back_with_its_inputs_after_two_replacements`, which is now part of `each_machine_calls_its_input_lost_…`;
- `a_rover_whose_replacement_is_taken_back_…`, which is now two tests;
- the known issues of a second replacement, of two replacements, and of a store that is lost after the return.

`the_replacement_calls_no_input_lost_that_can_still_come_back` now asks before the replacement is a member. `the_replacement_s_own_lost_input_…` is deleted with the flag that it tested.

**[The proof](bugs/new-hardware-says-waiting-once-more.md) holds.** If new hardware must say `lost` at the first question once it is a member, the earlier hardware cannot tell whether it has, and so must not count the input.
Each changed case plays the replacement until it is a member. Each asks for an exact sum, and the cases that come back sooner still ask for the input to count.

**It does not show that the old tests were wrong.** It shows that they and a prompt `lost` cannot both be had. Release 0.6.0 kept the input and was late with the answer, and this one chooses the other way.
So "no fix is possible" holds only while the prompt answer is promised. The two known issues of an older reading pass because that reading is now dropped. The three in the list above left the known issues by asking for `lost`, and not by keeping the input.

## Promises that say less

| Change | Verdict |
|---|---|
| The one allowed loss now covers a disk that is "replaced with its hardware", from the first run that counts the replacement | **Weaker,** as above. The loss is a known issue with a test |
| An input can be `unknown` if an own entry may hold its key, once `taken-keys` is lost | Weaker in words. Release 0.6.0 said `unknown` there too, and in more cases |
| A further million keys count as one of the 64 starts | Weaker, as the cost of [a fix](bugs/expired-keys-made-a-lost-input-unknown.md) |
| An input can be `unknown` if other hardware may have taken it | Weaker, as the cost of fixes for false fates, such as [a false `counted`](bugs/a-third-machine-counted-a-shut-out-input.md). No older test changed |

One fix brought a new breach of `reported`, which no promise excuses: [a spare's input can be called `lost` and then count](bugs/a-postponed-replacement-dropped-its-inputs.md#what-is-left). It is a known issue with a test.

## Changed with the product

| Test or judge | Change | Verdict |
|---|---|---|
| `a_fleet_with_decoys_is_silent_…` | It expects epoch 11 for epoch 1 | As strict. The number 1 was [the bug](bugs/a-number-of-0.1.3-was-given-again.md), since such a folder may have had an epoch 1 |
| `a_crew_is_asked_for_the_relays_that_make_…`, which is new | Its draw went from 3 to 50 | Stricter, since its author found that 3 passed without the fix. We saw 50 fail without it, but only just: 98.995% for 99% |
| `the_fence_is_the_default_and_does_not_follow_…` | It compares two default plans, and makes the old comparison with `--survey-error 0` | Stricter |
| Other tests that lay a fence by `plan`, and the fence that the audit lays | They get the closer rows of the new default | They assert the same, of a sturdier fence. Those that use `generate` keep the old rows |
| The pinned frames | Recorded again, under version 16 | The golden files are the same bytes, and the hash of two runs is new |
| `plant-bugs` | Three patterns follow the code | They plant the same bugs. It was not played for this reading |

## As strict, or stricter

| Test | Change |
|---|---|
| The take-back with the same period, and its control | The cut is measured to the deadline, and the start is pinned |
| A stopped station's take-back, and its control | They are one test, in which the station must also be counted again |
| `no_input_counts_twice_or_against_its_fate_…` | It allows no `waiting` at the first question |
| The season of format 5, and two tests of copies | They became helpers, with the old cases and more |
| The test of `unproven.rs` | One more assertion |
| The search | `--without-keys` plays again the case that [0.6.0 had dropped](tests-that-changed-in-0.6.0.md#eased-and-not-restored) |
| `cluster`'s wait for its stations | It goes on without one that the channel keeps refusing, and warns. The judges are unchanged |

## Fixes that we took out

| Commit | Test | Without the fix |
|---|---|---|
| 488fcbe | `an_export_has_no_row_for_a_run_before_…` | Fails, with rows for runs 0 to 4 |
| cf61e7c | `a_survey_whose_last_digit_…` | Fails, at the survey whose axes differ |
| 820afa4 | `an_input_that_format_8_kept_…` | Fails, with `counted` for `unknown` |
| b9153de, the understudy | Both tests of a parked rover's spare | Both fail |
| b9153de, the end of the wait for a node that holds up a run | The same | **Both pass,** in three plays, and hear the spare as soon. They do not hold that part of the fix |
