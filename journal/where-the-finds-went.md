# Where the finds went

**The problem.** `finds/` had the scripts by which independent tests showed 216 bugs: 20,391 lines, of which 16,705 were Python, with a harness of its own in most of its 33 parts. CI played ten. Its README said that each of the others had a test beside its fix, and nothing held it to that.
The folder is last whole in `c9ba2492`, where the paths that older entries name can be read and played.

| Option | Verdict |
|---|---|
| Play every case in CI | Many need the programs of earlier releases, which a fresh machine lacks, and most repeat a test |
| Keep them, unplayed | They go stale unseen |
| Delete them on the README's word | That word was wrong for 20 of them |
| Map each to a test, write what is missing, and delete them | Chosen |

**How.** A model held each case's symptom and cause against the tests that were added since the first find, and against the tests that the bugs' entries name. A script checked that each name is of exactly one test.
It read a test's body only where the name left doubt, and did not undo each fix to see that test fail. So the table is model-labelled, and a row shows a test of the same cause, not always of the same history.

| Cases | What became of them |
|---|---|
| 186 | Had a test |
| 9 | Were mended, and **had no test**. They have one now |
| 8 | Are held by an expected failure. The README counted seven as mended, though they are open at least in part |
| 6 | Were open, and moved to `known-issues/`, on its one harness. Each still shows its bug there |
| 3 | Were open in the MQTT client or the gateway |
| 4 | Were mended, had no test, and lose their feature |

Tests of overlapping, cancelled and erased epochs, and of the broker as a store, go when those features do. [The leads](leads-of-the-independent-tests.md) have an entry of their own.

| Case | Test |
|---|---|
| `access/stray-rover-opens-earlier-runs` | `a_rover_that_has_missed_an_epoch_opens_none_…` |
| `bridge/gpsd-sleeper-wakes-too-late` | `known_issue_a_rover_that_wakes_3_s_…` |
| `bridge/page-omits-a-parked-rover-s-battery` | **New:** `a_parked_rover_with_a_low_battery_…` |
| `bridge/spare-inherits-a-low-battery` | **New:** `a_level_is_forgotten_after_two_turns_…`, **New:** `a_spare_with_no_gauge_needs_no_visit_…` |
| `broker/denial-at-a-start-raises-no-alarm` | `test_a_list_that_denies_reading_at_a_start_is_an_alarm` |
| `broker/denied-inputs-raise-no-alarm` | `test_known_issue_a_list_that_denies_only_inputs_is_an_alarm` |
| `broker/earlier-fleet-s-result-counts-a-key-twice` | None. It rests on dates and keys at the broker, which this release drops |
| `broker/fresh-correction-is-backdated` | `test_a_correction_goes_with_the_additions_…` |
| `broker/fresh-order-is-backdated` | `test_an_order_that_waited_for_its_station_keeps_its_age` |
| `broker/gateway-gives-way-to-itself` | `test_a_gateway_leaves_the_broker_to_hardware_…` |
| `broker/old-access-list-stops-the-gateway` | `test_a_gateway_does_without_its_probes` |
| `broker/python-never-hears-a-short-answer` | `test_python_hears_an_answer_that_has_no_room_…` |
| `broker/raised-size-limit-is-never-tried` | `test_a_limit_on_length_that_is_lifted_…` |
| `broker/root-s-file-stops-a-station` | `test_a_folder_that_lets_the_group_pass_…` |
| `broker/unsent-queue-ends-unknown` | `test_known_issue_an_unsent_queue_…` |
| `broker/upgrade-raises-a-false-alarm-of-loss` | `test_a_session_that_had_no_probes_…` |
| `camp/catch-up-strands-a-rover-after-a-wrong-clock` | `a_rover_that_has_erased_its_keys_on_a_wrong_clock_comes_back_…` |
| `camp/catch-up-with-no-clock-brings-old-keys-back` | `a_clock_that_is_wrongly_behind_brings_…` |
| `camp/denied-test-ends-every-connection` | `test_a_broker_that_hangs_up_at_each_denial_…` |
| `camp/fuse-overlay-in-memory-takes-inputs` | `tmpfs_shows_through_an_overlay_…` |
| `camp/geojson-in-feet-passes-with-no-warning` | `positions_with_no_unit_are_refused_beside_…` |
| `camp/marked-input-counts-twice-after-submit` | `test_a_queued_input_that_another_has_sent_…` |
| `camp/mended-access-list-raises-a-false-alarm` | `test_a_broker_that_hangs_up_at_each_denial_…` |
| `camp/power-cut-raises-a-false-alarm-of-loss` | `test_a_power_cut_that_the_broker_has_not_…` |
| `camp/sentry-erases-the-gateway-s-session` | `test_a_broker_that_ties_ids_to_logins_…` |
| `camp/tests-crowd-results-out-of-a-queue` | `test_an_idle_gateway_fills_no_…` |
| `changes/quick-take-back-stalls-the-fleet` | `a_take_back_allows_for_an_epoch_that_has_had_no_time_to_spread` |
| `changes/theft-brings-old-retirements-forward` | `a_retirement_that_0_10_0_planned_is_no_theft` |
| `changes/theft-passes-for-a-repeated-replace` | `a_theft_is_no_repeat_of_a_replacement` |
| `claims/overtaken-copy-s-inputs-stay-waiting` | Moved to `known-issues/` |
| `claims/sleeper-back-in-reach-is-left-out` | `a_claim_of_two_earlier_starts_takes_…` |
| `connectors/correction-overtakes-its-input` | `test_what_is_lost_with_the_log_is_resent_in_its_order` |
| `connectors/damaged-gateway-state-loses-an-input` | `test_a_damaged_last_write_does_not_…` |
| `connectors/events-call-an-expired-order-current` | `an_event_does_not_age_an_order_…` |
| `connectors/firmware-cannot-start-after-orders` | `long_results` in `firmware/run --mishaps` |
| `connectors/firmware-denies-a-commit-after-a-restart` | `no_time` in `firmware/run --mishaps` |
| `connectors/firmware-drops-lines` | `backlog` in `firmware/run --mishaps` |
| `connectors/firmware-erases-results-on-a-wrong-time` | `only_later_results_displace_a_result`, `wrong_time` in `firmware/run --mishaps` |
| `connectors/firmware-stays-shut-out-after-a-take-back` | `take_back` in `firmware/run --mishaps` |
| `connectors/full-disk-hides-orders-and-runs` | `an_inbox_has_the_orders_that_wait_for_a_full_disk` |
| `connectors/gateway-repeat-sets-a-reading-back` | `test_a_repeated_key_keeps_its_place_…` |
| `connectors/gateway-retains-aborts-of-a-wrong-clock` | `test_an_abort_on_a_wrong_clock_is_taken_back` |
| `connectors/gateway-saves-in-a-removed-file` | `test_a_gateway_whose_file_is_replaced_…` |
| `connectors/gateway-sets-a-reading-back` | `test_readings_that_wait_through_a_restart_…` |
| `connectors/lost-order-overtakes-a-later-one` | `an_order_that_is_sent_again_stays_before_a_later_one` |
| `connectors/older-lost-reading-supersedes-the-newer` | `two_lost_readings_of_one_run_keep_…` |
| `connectors/paused-station-fails-an-export` | `a_station_that_has_no_socket_or_is_paused_…` |
| `connectors/queued-correction-takes-from-the-next-season` | `test_a_correction_that_waited_takes_from_no_…` |
| `connectors/queued-order-arrives-as-the-newest` | `test_an_order_that_waited_for_its_station_keeps_its_age` |
| `connectors/repeated-order-comes-back-as-the-newest` | `test_orders_keep_their_age_or_stay_…` |
| `connectors/returned-gateway-counts-twice` | `test_a_backup_repeats_no_input_…` |
| `connectors/third-gateway-retains-an-old-result` | `test_an_older_result_does_not_make_…` |
| `couriers/resent-reading-loses-to-a-queued-older-one` | Open. It goes to `python/tests` with the gateway's redesign |
| `couriers/unnoted-mqtt-reading-loses-to-an-older-one` | Open. It goes to `python/tests` with the gateway's redesign |
| `covers/fixes-stop-a-fence-with-no-covers` | `on_a_fence_with_no_covers_a_fix_…` |
| `covers/lost-store-is-still-heard` | `posts_hear_a_lost_or_old_store_…` |
| `covers/network-rtk-survey-is-refused` | `a_receiver_s_doubt_is_read_…` |
| `covers/shared-parcels-shrink-a-slow-fence` | `shared_blobs_ask_no_more_…` |
| `covers/short-period-shows-an-order-s-sender` | `a_period_that_is_too_short_to_hide_…`, `known_issue_a_short_period_hides_…` |
| `covers/survey-with-no-fix-loses-its-warning` | `a_receiver_s_doubt_is_read_…` |
| `covers/upgraded-sinr-fleet-cannot-start` | `shared_blobs_ask_no_more_…` |
| `covers/upgraded-slow-fleet-with-orders-cannot-start` | `a_fence_keeps_the_travel_that_an_earlier_…` |
| `crossing/plain-fleet-never-gets-the-planned-caller` | **New:** `plan_gives_a_plain_fleet_of_two_callers_a_third` |
| `crossing/small-k-lets-a-sparse-fence-pass` | `one_flaw_that_a_fleet_has_lets_no_other_in` |
| `crossing/upgrade-lets-a-stray-overlap-the-fleet` | `second_crossings_do_not_reach_into_…` |
| `crossing/visitor-to-a-fence-never-learns-older-results` | `a_rover_that_comes_for_single_runs_learns_…` |
| `dates/broker-outage-backdates-a-correction` | `test_a_correction_at_the_end_of_an_outage_…` |
| `dates/mqtt-calls-a-delivered-order-withdrawn` | None. It rests on dates and keys at the broker, which this release drops |
| `dates/mqtt-correction-at-a-stray-takes-from-the-next-season` | None. It rests on dates and keys at the broker, which this release drops |
| `dates/mqtt-repeat-never-hears-its-refusal` | `test_a_repeat_hears_that_it_is_malformed` |
| `dates/queued-correction-is-refused-despite-its-cover` | Open. It goes to `python/tests` with the gateway's redesign |
| `dates/resent-mqtt-reading-loses-to-an-older-one` | `test_a_reading_s_date_puts_it_after_…` |
| `dates/shut-out-mqtt-input-ends-unknown-at-the-spare` | None. It rests on dates and keys at the broker, which this release drops |
| `dates/uncounted-input-is-no-cover-out-of-reach` | `an_input_that_was_only_entered_out_of_reach_…` |
| `dates/upgrade-backdates-a-waiting-correction` | `test_a_correction_that_waits_with_no_date_file_…` |
| `depot/abandoned-restore-lets-a-thief-in` | `an_erased_restore_leaves_…` |
| `depot/erased-round-on-other-computers` | `so_it_does_if_the_stations_folders_had_…` |
| `depot/export-tells-skipped-numbers-as-aborts` | `the_aborts_of_a_rover_on_an_old_calendar_…` |
| `depot/killed-move-is-finished-by-its-repeat` | `a_move_that_is_killed_in_its_wait_…` |
| `depot/repeated-restore-retires-the-spares` | `an_operator_with_old_folders_goes_on_…` |
| `depot/repeated-theft-loses-the-waiting-season` | `a_repeated_theft_hands_over_the_season_…` |
| `depot/restored-folder-rekeys-replaced-hardware` | `hardware_that_was_replaced_before_the_backup_…` |
| `depot/restored-gateway-counts-a-refused-correction` | `test_a_refusal_outlasts_the_state` |
| `depot/second-theft-of-a-relay-passes-for-a-repeat` | `a_rover_that_missed_runs_cannot_show_…` |
| `depot/stray-firmware-keeps-its-keys` | `a_sleeper_keeps_no_key_from_before_…`, `a_clock_that_counts_on_through_restarts_erases_keys` |
| `depot/theft-after-an-epoch-by-hand-passes-for-a-repeat` | `an_epoch_by_hand_gives_out_another_folder_…` |
| `depot/theft-brings-a-take-back-forward` | `a_theft_brings_no_take_back_forward` |
| `depot/upgraded-gateway-drops-its-queue-at-a-spare` | `an_undated_input_that_was_never_sent_…` |
| `depot/upgraded-gateway-sends-an-old-order-as-new` | `test_the_state_that_0_10_0_wrote_opens_whole` |
| `depot/waiting-season-blocks-a-repeated-theft` | `a_theft_beside_a_waiting_season_is_repeated_…` |
| `guards/api-folder-inside-the-station-is-closed` | `test_the_folder_of_api_admits_…` |
| `guards/forgotten-handover-counts-twice` | `hardware_whose_handover_is_forgotten_…` |
| `guards/forgotten-handover-ends-unknown` | Moved to `known-issues/` |
| `guards/gpsd-rival-receiver-names-wrong-seconds` | `a_dispute_stands_until_…` |
| `guards/restore-after-upgrade-loses-a-retired-tally` | `the_first_start_after_an_upgrade_puts_…` |
| `guards/stray-sleeper-keeps-its-keys` | `a_rover_out_of_reach_that_sleeps_through_runs_…` |
| `latecomer/given-scenario-undoes-a-waiting-season` | `one_given_scenario_does_not_stand_…` |
| `latecomer/late-epoch-s-sender-tells-false-aborts` | `a_fleet_that_is_late_for_a_shorter_period_lists_…` |
| `latecomer/stray-file-bars-a-theft` | `a_later_date_alone_is_no_edit` |
| `latecomer/waiting-spare-is-called-retired` | `a_waiting_spare_is_not_called_retired_…` |
| `ledger/restarted-addressee-gives-no-receipt` | Moved to `known-issues/` |
| `ledger/void-corrections-make-counted-inputs-unknown` | `an_input_between_two_void_corrections_…` |
| `mends/advice-at-a-spare-loses-a-correction` | `test_the_advice_for_a_correction_that_waited_…` |
| `mends/catch-up-on-a-slow-clock-brings-old-keys-back` | `a_clock_that_is_wrongly_behind_brings_…` |
| `mends/correction-outwaits-a-pause-into-a-new-season` | `test_a_correction_that_gave_up_on_its_station_…` |
| `mends/correction-outwaits-two-starts-into-a-new-season` | `test_a_correction_that_gave_up_on_its_station_…` |
| `mends/visiting-rover-never-learns-an-old-order` | `a_rover_that_visits_for_one_run_in_three_…` |
| `mends/withdrawal-swallows-a-later-order` | `test_a_withdrawal_speaks_only_for_its_own_text` |
| `orders/awaited-orders-expire-early` | `more_orders_than_the_snapshot_has_room_for_…` |
| `orders/late-receipt-for-a-lost-order` | `an_order_outlives_a_restart_reaches_a_rover_…` |
| `orders/power-cut-after-an-outage-empties-a-run` | `nor_does_one_after_a_longer_outage_…` |
| `orders/python-calls-an-arrived-order-refused` | **New:** `test_an_order_that_shut_out_hardware_took_…` |
| `orders/repeat-crowds-out-a-new-order` | `an_order_that_is_repeated_for_an_absent_rover_…` |
| `orders/shifts-keep-an-order-to-all-open` | Moved to `known-issues/` |
| `planning/keep-out-in-feet-read-as-metres` | `positions_with_no_unit_are_refused_beside_…` |
| `planning/retired-relay-on-a-sounded-fence` | `the_soundings_of_a_retired_relay_are_dropped` |
| `posts/late-relay-shows-that-rovers-are-away` | `a_fixed_station_judges_by_the_relays_alone` |
| `posts/parked-rover-s-place-is-heard` | `the_fence_does_not_show_where_a_parked_rover_stood` |
| `posts/retiring-an-added-rover-is-heard` | `no_rover_s_retirement_by_its_role_…` |
| `promises/copy-overfills-the-room-for-orders` | `a_proposal_has_no_orders_of_a_copy_…` |
| `promises/crated-rovers-keep-an-order-undelivered` | `an_order_to_all_is_delivered_while_added_…` |
| `promises/late-starter-s-correction-is-refused` | `a_rover_that_starts_in_a_new_season_takes_…` |
| `promises/long-outage-empties-a-run` | `a_run_that_is_saved_and_aborted_after_a_long_…` |
| `promises/python-repeat-makes-an-order-the-newest` | `test_orders_keep_their_age_or_stay_…` |
| `promises/receipt-outgrows-a-request` | `a_receipt_stays_short_and_good_…` |
| `promises/rows-show-readings-one-too-high` | `the_rows_give_each_reading_…` |
| `promises/two-copies-exclude-their-id` | `two_live_copies_seldom_cost_…` |
| `promises/undated-correction-takes-from-the-next-season` | `test_a_correction_that_waits_for_its_station_stays_…` |
| `promises/withdrawal-on-one-copy-is-undone` | `a_withdrawal_is_confirmed_only_once_both_…` |
| `ratchet/clock-mended-after-the-epoch-strands-a-rover` | `an_epoch_that_was_made_before_the_clock_was_mended_…` |
| `ratchet/late-shorter-period-stops-the-fleet` | `a_shorter_period_that_begins_late_…` |
| `ratchet/late-shorter-period-tells-false-aborts` | `a_fleet_that_is_late_for_a_shorter_period_lists_…` |
| `ratchet/mended-rover-misses-a-sooner-epoch` | `a_mended_rover_follows_an_epoch_…` |
| `ratchet/missed-shorter-period-strands-a-rover` | `a_rover_that_was_out_of_reach_when_the_period_became_…` |
| `ratchet/overheard-epoch-spoils-its-ratchet` | `a_misled_rover_that_overhears_…` |
| `ratchet/restarted-rover-misses-a-sooner-round` | `so_does_one_that_was_switched_off` |
| `relays/move-from-an-area-follows-the-rovers` | `a_move_from_an_area_takes_no_width_…` |
| `relays/paused-relay-shows-an-epoch` | `a_relay_that_is_paused_as_an_epoch_begins_…` |
| `relays/repeated-move-strands-parked-rovers` | `a_repeat_that_would_strand_a_quorum_…` |
| `relays/retried-move-frees-the-old-floor` | `the_old_ground_keeps_its_relays_until_a_move_…` |
| `resends/busy-correction-is-refused-for-good` | `test_a_correction_that_got_busy_is_counted_later` |
| `resends/carried-order-expires-and-is-then-delivered` | `a_carried_order_does_not_expire_while_…` |
| `resends/followed-input-lost-twice-ends-unknown` | `a_resend_with_no_date_is_taken_after_a_second_lost_log`, `a_delivery_that_a_second_process_has_resumed_…` |
| `resends/full-disk-makes-a-noted-key-new` | `test_the_clients_share_their_notes_…` |
| `resends/input-after-a-restart-ends-unknown` | `known_issue_an_input_with_no_key_has_a_fate_…` |
| `resends/moved-folder-drops-its-orders` | Moved to `known-issues/` |
| `resends/old-client-gets-unknown-on-a-sound-disk` | `known_issue_a_lost_input_that_is_asked_after_…` |
| `resends/old-note-corrects-the-next-season` | **New:** `test_a_note_of_0_10_0_keeps_its_correction_…` |
| `resends/old-note-sets-a-reading-back` | `test_a_note_of_0_10_0_dates_its_reading` |
| `resends/python-key-counts-twice-through-submit` | `test_the_clients_share_their_notes_…` |
| `resends/random-key-counts-twice` | `test_the_clients_share_their_notes_…` |
| `resends/refused-key-ends-unknown` | `test_the_clients_share_their_notes_…` |
| `resends/resumed-key-is-noted-too-late` | **New:** `test_a_key_that_is_resumed_from_its_receipt_…` |
| `resends/shared-receipt-leaves-orders-expired` | `an_order_whose_receipt_had_no_room_…` |
| `resends/unproven-clock-swaps-two-readings` | `two_lost_readings_keep_their_order_though_only_…` |
| `resends/withdrawal-before-an-upgrade-is-undone` | `a_log_that_kept_no_withdrawals_takes_…` |
| `runs/abort-gives-no-reason` | `a_run_that_the_disk_aborts_says_so` |
| `runs/deaf-sender-blocks-every-order` | `a_sender_that_hears_nobody_does_not_keep_the_room` |
| `runs/excluded-sender-blocks-its-cell` | `a_sender_that_stays_excluded_does_not_block_its_cell` |
| `runs/full-disk-silences-events` | `an_inbox_has_the_orders_that_wait_for_a_full_disk` |
| `runs/learned-order-is-never-confirmed` | `known_issue_an_order_that_its_addressee_only_learns_…`, `an_order_reaches_a_rover_that_is_there_for_one_run_at_a_time` |
| `runs/order-of-a-rover-that-missed-a-run-waits` | `an_order_of_a_rover_that_misses_every_second_…` |
| `runs/order-on-a-stalled-clock-is-backdated` | `an_order_is_dated_by_a_fresh_reading` |
| `runs/overflow-cannot-be-corrected` | `a_correction_ends_the_overflow_…` |
| `runs/read-only-restart-serves-nothing` | `a_station_that_has_no_socket_or_is_paused_…`, `a_client_reaches_the_spare_socket_…` |
| `runs/sleeper-raises-no-alarm` | `aborts_in_a_row_are_counted_through_restarts`, `a_relay_that_is_unheard_twice_…` |
| `runs/sleeping-holders-pass-on-no-result` | `distant_rovers_that_sleep_between_runs_…` |
| `salts/advised-receipt-counts-a-correction-twice` | `test_a_key_counts_once_however_often_…` |
| `salts/correction-outwaits-a-long-stop-into-a-new-season` | `test_a_correction_that_waits_for_its_station_stays_…` |
| `salts/correction-waits-for-a-spare-into-a-new-season` | `test_the_advice_for_a_correction_that_waited_…` |
| `salts/noted-withdrawal-is-undone` | `test_orders_keep_their_age_or_stay_…` |
| `salts/old-python-counts-twice-after-a-restore` | `test_submit_heeds_the_database_of_an_earlier_…` |
| `salts/other-key-s-resend-makes-a-lost-input-unknown` | Moved to `known-issues/` |
| `salts/radio-hiccup-refuses-a-correction` | `test_a_correction_that_waits_for_a_clock_…` |
| `salts/second-repeat-counts-twice-after-a-restore` | `test_a_key_counts_once_however_often_…` |
| `salts/unnoted-correction-takes-from-the-next-season` | **New:** `test_a_correction_that_was_refused_between_two_seasons_…` |
| `season/correction-at-an-image-ends-unknown` | `a_new_correction_at_an_old_image_…` |
| `season/correction-at-an-image-is-backdated` | `a_new_correction_at_an_old_image_…` |
| `season/refused-theft-takes-force` | `a_theft_via_a_station_that_a_waiting_epoch_retires_…` |
| `season/returning-member-lacks-the-book` | `a_rover_that_has_missed_a_run_commits_the_next_…` |
| `season/second-theft-beside-a-season` | `a_theft_beside_a_waiting_season_is_repeated_…` |
| `sooner/older-folder-s-theft-sends-an-edit` | `nor_of_an_older_folder_s_radio_…` |
| `sooner/spare-of-an-erased-epoch-takes-the-seat` | `the_spare_of_an_epoch_that_was_taken_back_…` |
| `sooner/theft-advice-drops-added-rows` | `that_advice_keeps_the_rows_…` |
| `stations/old-python-key-counts-twice-through-submit` | `test_submit_heeds_the_database_of_an_earlier_…` |
| `stations/played-runs-are-called-skipped` | `a_rover_that_changes_over_before_the_fleet_…` |
| `stations/refused-correction-takes-from-the-next-season` | **New:** `test_a_correction_that_was_refused_between_two_seasons_…` |
| `stations/stopped-rover-gets-no-mark` | `rovers_that_got_an_epoch_while_stopped_…` |
| `tally/long-full-disk-loses-results-and-orders` | `a_disk_that_was_full_for_three_hundred_…` |
| `tally/missed-commit-moves-a-correction-into-the-next-season` | `an_input_that_the_old_season_may_have_counted_…` |
| `tally/order-lost-in-mid-run-overtakes-a-later-one` | `an_order_that_is_lost_in_mid_run_stays_…` |
| `tally/resend-unseats-an-unfenced-coordinator` | `in_gossip_the_census_s_widest_entry_…` |
| `tally/sleeper-s-receipts-make-orders-unknown` | `the_receipts_of_a_sender_that_sleeps_…` |
| `tally/stray-rover-s-first-correction-takes-from-the-next-season` | `a_correction_from_a_rover_that_missed_a_season_…` |
| `tally/unaware-rover-s-correction-is-resent-into-the-next-season` | `a_correction_of_an_input_that_was_counted_unawares_…` |
| `tally/wrong-clock-makes-a-rover-ask-for-all-its-results` | `a_rover_that_goes_back_from_a_wrong_clock_…` |
| `upkeep/brought-forward-epoch-strands-a-station` | `a_rover_that_missed_an_epoch_by_hand_being_brought_…` |
| `upkeep/change-doubles-the-period-unsaid` | `a_run_that_outgrows_its_period_is_told` |
| `upkeep/changes-via-a-relay-end-in-a-refused-theft` | `a_relay_shows_who_has_the_vote` |
| `upkeep/missed-epoch-creeps-a-hop-a-run` | `known_issue_with_no_fence_a_missed_epoch_…` |
| `upkeep/move-on-apertures-silences-the-fleet` | `rovers_on_apertures_keep_their_ground_…` |
| `upkeep/rover-retired-by-role-cannot-be-replaced` | `a_rover_that_was_retired_by_its_role_is_replaced` |
| `upkeep/second-theft-lets-the-first-thief-in` | `a_take_back_lets_no_stolen_hardware_in`, `commands_that_overlap_keep_…` |
| `upkeep/theft-advice-ends-the-season` | `a_theft_during_a_round_by_hand_is_refused_…` |
| `upkeep/theft-puts-off-a-waiting-season` | `an_erased_period_moves_neither_a_theft_…` |
| `upkeep/unaware-rover-corrects-the-next-season` | `a_rover_that_has_missed_a_season_takes_no_…` |
| `upkeep/wait-returns-before-an-overtaken-change` | `the_wait_for_a_change_fails_if_…` |
| `upkeep/waiting-field-blocks-a-theft` | `a_theft_goes_ahead_of_an_epoch_that_cannot_…` |
| `upkeep/waiting-retirements-block-a-theft` | `a_theft_goes_ahead_of_an_epoch_that_cannot_…` |
| `workshop/resurveyed-relay-keeps-its-soundings` | **New:** `a_relay_that_has_moved_loses_its_soundings` |
| `workshop/theft-advice-brings-a-ground-forward` | `nor_does_its_advice_bring_a_ground_forward` |
| `workshop/theft-sends-an-abandoned-draft` | `a_theft_takes_no_ground_of_a_draft` |
| `workshop/theft-takes-an-edited-scenario` | `a_theft_takes_no_edit_of_the_kept_scenario` |
| `workshop/two-moved-relays-shut-the-others` | `two_listeners_that_slide_off_…` |
| `workshop/upgrade-step-undoes-a-survey` | `an_epoch_from_a_stale_scenario_names_…` |
| `workshop/upgraded-slow-fence-refuses-a-theft` | `a_fence_keeps_the_travel_that_an_earlier_…` |
