# The outside cases that can no longer be set up

Each scripted case from an earlier release guards against its bug coming back. Of 137 on answers, epochs, the field, hiding and stalls, 13 stop before their verdict on 0.11.0, since what they set up is gone.
That is no pass, so this names the test that holds the same promise today. The matches are model-labelled.

| Case | Where it stops | Held by |
|---|---|---|
| `lost-input-called-counted` | A lost store no longer loses the input | `a_second_wipe_does_not_turn_a_lost_input_into_a_counted_one`, `another_amount_under_its_key_does_not_make_a_lost_input_counted` |
| `away-during-take-back` | It waits for an epoch's number to be given twice | `a_rover_that_was_away_leaves_an_epoch_that_was_taken_back_and_its_field` |
| `taken-back-field-bars-rover` | The same | That, and `an_input_to_a_field_that_only_a_taken_back_epoch_had_is_kept` |
| `new-season-does-nothing` | The same | `a_new_season_begins_though_an_earlier_one_that_was_taken_back_did` |
| `full-disk-loses-operator-notes` | It names a station that its fleet no longer has | `tests/epochs/interrupted.rs`, which fills the disk at every write of each command |
| `rekey-accepts-too-early-a-run` | Its script finds none of the relays that it looks for | `the_first_run_that_rekey_names_is_in_time_on_a_thinned_fence_with_orders_waiting` |
| `two-take-backs-share-the-air` | One channel cannot play two timings | `a_take_back_transmits_with_neither_epoch_where_the_period_holds_only_two_whole_runs` |
| `known-17-stale-relay-shows-the-crowd` | The same | The tests named `…_keeps_clear_of_…`. They compare calendars, and no taps |
| `late-rekey-plays-old-draws` | Its statistic cannot be computed on today's taps | `a_listeners_draws_never_sound_twice` has restarts and restored folders, and `nor_does_one_that_catches_up_with_an_epoch_after_its_roll_call` the late catch-up |
| `known-11-committee-loses-its-majority` | It names a relay of the former fence | `a_run_commits_although_nine_relays_at_the_centre_die_in_it` |
| `known-13-root-dies-in-mid-motion` | Its script fails on today's timetable | `a_run_commits_whenever_its_root_dies` |
| `stuck-after-start-on-full-disk` | A start no longer writes | `a_station_that_starts_on_a_full_disk_sees_it_mended_with_no_clock` |
| `keys-on-exfat-are-open` | It needs `exfatprogs` and `exfat-fuse` | Itself. With those installed it passes |

Four more stop on 0.10.0 and 0.12.0 alike.

| Case | Where it stops | Held by |
|---|---|---|
| `algorithm-abort-has-no-reason` | `sites` no longer fails | `a_run_that_the_algorithm_aborts_says_so` |
| `modem-latest-not-stale` | Its mock modem brings the station to no run | `the_latest_run_is_stale_unless_the_modem_answers` |
| `known-04-relay-silent-after-roll-call` | On a busy machine it outlasts ten minutes | `relays_that_lose_power_change_nothing_that_posts_hear_…` |
| `census-shown-as-empty` | A restarted rover no longer sits out a run | `an_old_result_reads_the_same_after_rovers_are_retired` |
