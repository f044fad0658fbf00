# The tests and judges that changed in 0.5.0

Models that wrote none of the changes read those since a776df5 to `faults/`, `crates/check`, the player and `.ci`, and the older tests that were altered with the fixes for spares, the ledger, epochs and the tools.
They went by the diff, and then by each author's reasons. Unless a row says otherwise, the verdict comes from reading.

## Eased without cause, and restored

| Test | What was eased | Now |
|---|---|---|
| The fault test, on relays that miss an epoch | It [asks each relay for its epoch](#the-old-test-was-wrong), and one on old keys was excused for any time. With a record changed so that no relay heard until the end, nobody was owed any of the last ten runs, and it passed | The excuse ends after six runs as part of the fence, which is what `rekey` allows. That record owes its last three runs, and a sound one owes what it did |
| `a_sound_fence_hides_stretches_and_depots` | It went over to spares, so nothing audited the fence that every fleet of 0.4.0 has | Both are played, to the same bound. The one with no spares has crashes and pauses, as before. With losses of power it leaks, which is a known issue |
| Random seasons | One round of 30 steps for two, so no fault struck a fleet that had settled before | Two rounds |
| `pooled_runs_give_away_chokepoints…` | 180 meshes for 60 after a failure, with the same bars. The old test did fail by luck, for 3 seeds of 16 on 0.4.0. But more meshes raise the mean gain from 0.33 to 0.45, so the bars became easy | The bars are 0.35 for 0.25, 0.53 for 0.5, and 0.14 for 0.2 |

## Eased, and restored later

In `an_epoch_that_a_wrong_reading_has_begun_waits_again`, the rover no longer played a run of the epoch that began too soon. With that run put back, the test hung in 3 plays of 9, while the rover was still on the wrong channel.
On real processes the same case passed 12 times of 12. The test let the virtual clock go on while the rover was off the air to change epoch. It now waits for that change, has its run back,
and passed 13 plays of 13.

## A second reading

A second reader, a model that wrote none of them, read the four restorations (7f6d5d6, 9ad1748, adb05b6 and de9ab28) and the tests that changed with two late fixes (feca31a and 80772d5). It found no assertion eased.
The pooled test's bar for crashes stayed at 0.4 on the larger sample, while its other bars rose.

## The fault test's clock waits for its driver

The old test was wrong, since its verdict depended on [the driver's share of a core](a-fault-driver-that-keeps-up.md#the-clock-now-waits). The limits, rates, seeds and judges are the same, and the announcement comes a little later.
The clock waits only between runs. We played the fleets of `.ci/steps/faults` once each, at a load of about 170 on 32 cores, and all three plays passed.

| Play | Faults | Struck in mid-run | Struck in the run that was drawn, or at its deadline | Inputs offered in mid-run |
|---|---|---|---|---|
| Rovers alone | 29 | 29 | 29 | 99% |
| Cells | 201 | 89 | 198 | 97% |
| Cells, without the wait | 201 | 198 | 87 | 98% |

One fault takes the power of all 102 relays a tenth of a run before a deadline. The driver was that late, so it struck at the deadline, and without the wait it struck early in the next run. That explains most of the difference.
So on a busy machine a fault in a run's last tenth is not played as drawn, with the wait or without. The test no longer has the machine to itself, which makes that likelier.

## Eased, as the cost of a fix

| Test or judge | Change | Verdict |
|---|---|---|
| `the_main_job_fits…` | 1.75 s with spares, and 3 s of silence for 1.25 | The old limits on air time hold with no spares. Spares have none on the slow radios |
| `a_run_takes_three_saves…` | 600 syncs for 400, and it waits for each run by itself | Still exact. The wait never was what it measured |
| The comparison of taps | With spares, polls are drawn, so they are compared by audience and rate | The old tests keep a fence with no spares, and stay exact slot by slot. The depot, retirements and restarts are now compared with spares too |
| The simulator's fences, the audit's planted flaws, and the fault test | They have spares | Few tests now play a fence with none under faults. We played 40 such fleets in the simulator, with crashes, loss and weak relays, and `check` passed each. The fault test's seed now draws other cuts, which last longer |
| Both judges, on `relays_down` | Spares are owed too | More is owed, but the 99% is over relays and spares together. The fault test does not ask that a spare which is up is told so |
| Two tests of a full disk | It fills after the vote, to keep a run `pending` | A disk that is full for all of an epoch's last run is no longer played |
| The ledger's `put_back` | It keeps the keys with the own entry, as a station does | The loss of the keys alone is no longer played |
| Random seasons' judge | `season_sum` may fall once for each new season, even one that was taken back, and a shut-out may be refused as not signed | Stricter on the whole: it has each tally, fates, orders and a fence |
| The model check's air | Each period of a gather has noise, since a root that hears nothing no longer drafts | The model plays few slots, so its roots draft as they did. It does not reach the new rule, which two tests in the simulator hold |
| The launcher on the real clock | It waits up to 5 s for a late outcome, and asks again | The first `pending` stays in the record. A fault that falls due in that time strikes late |

## The old test was wrong

| Test or judge | Why |
|---|---|
| The fault test, on relays' epochs | The manual of 0.4.0 counts a relay on old keys as down, and so did the judge, but it had a relay's status only after a fault. In our play no relay was late, so the change excused nothing |
| `check`, on deadlines, and the player, on who is owed | They held every epoch to the first one's. One outcome picks the length of the run at which it changed, and a wrong length anywhere else is still caught |
| The model check, on saved motions | It took a settled book with no outcome for a motion. A station saves no motion but the one that it holds, so none goes unseen. We did not play the planted bug again |
| `the_real_clock_counts_what_it_cannot_keep…` | It demanded frames after the channel's documented grace had ended. The same assertions now have 2,000 ms to save in, and the run with 100 must still end |
| `a_clock_that_steps_back_means_silence…` | It had one reading erase keys. Nothing tests a wipe after one unproven reading |
| `a_fenced_station_starts_unless…` | It asserted a refusal, which was the bug |
| `a_full_disk_refuses_input…`, `on_the_real_clock_a_stalled_write…` | They expect `aborted` for `pending`, which is the new answer |
| `bare_positions_keep_their_ids…` | Its file of bare `x,y` is now refused, so it has `x_m,y_m` |

## As strict, or stricter

| Test or judge | Change |
|---|---|
| Both judges, on a rollback that cannot be noticed | It excuses no run |
| Both judges, on an order called `unknown` | They excuse less. `check` still takes a failing disk from any time, if the station restarted before the answer |
| A sound fence's bound, the law of contests, the store's growth, the row on apertures | [Made stricter](tests-that-were-eased-before-0.4.0.md). The law's sum is rearranged, and has the same terms |
| `an_order_with_no_key_stays_refused…`, `a_run_is_not_called_aborted…`, `a_sender_is_told_the_truth…` | Each had passed without its fix |
| `after_an_abort_a_rover_knows…`, `a_station_names_the_relay_to_mend…` | The same counts, of the relays that take turns. The second also kills a spare |
| `…forced_on_a_stopped_relay…` | One play for five, but it demands that nobody else changes over |
| The pinned frames, and the announcement's digest | Recorded again, each under a new version |
| `.ci/steps/model-check`, `.ci/run` | The same cases, with fewer at once, and the demo alone |

`entries_go_round_a_listener…` failed after the roll call changed. Its seed, losses and limit stayed as they were, and [the relay was mended](bugs/a-weak-relay-dammed-the-gather.md).
