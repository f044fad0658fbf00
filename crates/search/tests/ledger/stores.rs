//! Inputs whose store is lost or put back.

use crate::*;

#[test]
fn inputs_that_cancel_do_not_make_an_old_disk_look_sound() {
    for (own_entry, runs_between) in [(Kept, 0), (Kept, 1), (Lost, 0), (Lost, 1)] {
        let mut fleet = Fleet::new();
        let backup = fleet.0[X].store.clone();
        fleet.add(40);
        (0..runs_between).for_each(|_| _ = fleet.play(1));
        let unanswered = sent_before(fleet.add(-40).first_run);
        fleet.play(1);
        fleet.put_back(X, &backup, own_entry);
        assert!(fleet.recover().disk_was_old);
        assert_eq!(fleet.play(1), 100);
        assert!(matches!(fleet.fate(&unanswered), Fate::Unknown { .. }));
    }
}

#[test]
fn an_equal_input_does_not_stand_in_for_a_lost_one() {
    for own_entry in [Kept, Lost] {
        let mut fleet = Fleet::new();
        let lost = fleet.add(1);
        let card = fleet.0[X].store.clone();
        fleet.wipe(Lost);
        fleet.play(2);
        fleet.add(1);
        fleet.play(1);
        fleet.put_back(X, &card, own_entry);
        assert!(fleet.recover().disk_was_old);
        assert_eq!(fleet.play(1), 101);
        assert!(!fleet.is_counted(&lost));
        assert_eq!(fleet.is_lost(&lost), own_entry == Kept);
    }
}

#[test]
fn a_client_that_was_away_for_several_lost_stores_hears_what_became_of_its_inputs() {
    let mut fleet = Fleet::new();
    let counted = fleet.add(3);
    fleet.play(1);
    let lost = fleet.add(5);
    for own_entry in [Lost, Kept, Kept] {
        fleet.wipe(own_entry);
        assert_eq!(fleet.play(2), 103);
    }
    assert!(fleet.is_counted(&counted) && fleet.is_lost(&lost));
}

#[test]
fn a_lost_store_leaves_the_fate_of_an_input_from_many_starts_ago() {
    let mut fleet = Fleet::new();
    let oldest = fleet.add(1);
    fleet.play(1);
    for _ in 0..64 {
        fleet.restart(X);
        fleet.add(1);
    }
    fleet.play(2);
    fleet.wipe(Kept);
    assert_eq!(fleet.play(2), 165);
    assert!(fleet.is_counted(&oldest), "unknown");
}

#[test]
fn an_unanswered_input_is_not_called_lost_once_its_key_may_have_come_again() {
    let mut fleet = Fleet::new();
    let unanswered = sent_before(fleet.next_run());
    fleet.restart(X);
    fleet.play(2);
    let told = fleet.ask(&unanswered, Some("k"));
    assert!(matches!(told.fate, Fate::Lost { .. }));
    fleet.offer(by(5).key("k")).unwrap();
    fleet.play(1);
    fleet.wipe(Lost);
    fleet.play(2);
    assert!(matches!(fleet.fate(&told.receipt), Fate::Unknown { .. }));
}

#[test]
fn putting_back_every_store_keeps_an_entry_whose_rover_died_as_it_sent_it() {
    let mut fleet = Fleet::new();
    let backups = fleet.back_up_all();
    let sample = fleet.add(1000);
    fleet.enter_and_crash();
    assert_eq!(fleet.play(1), 1100);
    fleet.put_back_all(&backups);
    assert_eq!(fleet.play(3), 1100);
    assert!(fleet.is_counted(&sample));
}

#[test]
fn a_restart_after_every_store_is_put_back_loses_no_tally() {
    let mut fleet = Fleet::new();
    let backups = fleet.back_up_all();
    fleet.add(1000);
    fleet.play(1);
    fleet.put_back_all(&backups);
    let timing = fleet.0.fleet().timing().clone();
    fleet
        .0
        .play_to(timing.cutoff_slot - timing.block_slots, &mut ());
    assert!(fleet.0[X].node.status().voted);
    fleet.restart(X);
    assert_eq!(fleet.play(4), 1100);
}

#[test]
fn a_lost_reading_is_taken_again_unless_a_later_one_has_been() {
    for has_later in [false, true] {
        let mut fleet = Fleet::new();
        fleet.offer(priority(5)).unwrap();
        let backup = fleet.0[X].store.clone();
        let lost = fleet.offer(priority(10)).unwrap().receipt;
        fleet.put_back(X, &backup, Lost);
        if has_later {
            fleet.offer(priority(90)).unwrap();
        }
        fleet.play(2);
        assert!(fleet.is_lost(&lost));
        let refusal = fleet.offer(again(priority(10), &lost)).err();
        assert_eq!(refusal, has_later.then_some(Refusal::Superseded));
    }
}

/// The image is sure only of a run before the lost reading's.
#[test]
fn nor_if_the_later_one_had_an_image_s_date() {
    let mut fleet = Fleet::new();
    let (image, keys) = (fleet.0[X].store.clone(), fleet.0[X].keys.clone());
    fleet.play(4);
    let lost = fleet.offer(priority(80).key("older")).unwrap().receipt;
    fleet.lose_store(X, &image, Lost);
    fleet.0[X].keys = keys;
    fleet.play(1);
    fleet.restart(X);
    let resend = fleet.0[X].node.resend().unwrap();
    let later = Input {
        unanswered: Some(resend.unanswered),
        epoch: Some(resend.epoch),
        date: resend.date.map(Box::new),
        first_date: true,
        ..priority(20).key("later")
    };
    fleet.play(2);
    fleet.offer(later).unwrap();
    fleet.play(1);
    let resent = fleet.offer(again(priority(80).key("older"), &lost));
    assert_eq!(resent, Err(Refusal::Superseded));
}

#[test]
fn of_two_lost_readings_of_one_run_the_later_stays_whichever_is_sent_again_first() {
    for order in [[0, 1], [1, 0]] {
        let mut fleet = Fleet::new();
        let readings = [priority(4).key("older"), priority(9).key("newer")];
        let receipts = readings.clone().map(|it| fleet.offer(it).unwrap().receipt);
        fleet.wipe(Lost);
        fleet.play(2);
        order
            .into_iter()
            .for_each(|at| _ = fleet.offer(again(readings[at].clone(), &receipts[at])));
        assert!(fleet.0[X].node.status().input.contains(&9));
    }
}

#[test]
fn a_backup_from_the_second_of_two_recoveries_keeps_its_input() {
    let mut fleet = Fleet::new();
    fleet.restart(X);
    fleet.add(20);
    fleet.recover();
    fleet.restart(X);
    fleet.add(7);
    fleet.cut_off(true);
    fleet.play(1);
    let backup = fleet.0[X].store.clone();
    fleet.play(1);
    fleet.put_back(X, &backup, Kept);
    fleet.cut_off(false);
    assert_eq!(fleet.play(2), 127);
}

#[test]
fn a_key_that_two_stores_took_stays_counted_once_the_one_that_came_back_is_lost_too() {
    let (mut fleet, input) = (Fleet::new(), by(5).key("k"));
    fleet.offer(input.clone()).unwrap();
    let backup = fleet.0[X].store.clone();
    fleet.wipe(Kept);
    let receipt = fleet.offer(input.clone()).unwrap().receipt;
    fleet.put_back(X, &backup, Kept);
    fleet.play(2);
    fleet.wipe(Kept);
    fleet.play(2);
    assert!(matches!(fleet.track_key(&receipt), Fate::Counted { .. }));
    assert!(fleet.offer(input).unwrap().repeat);
}

#[test]
fn a_lost_correction_waits_for_the_lost_input_that_it_corrects() {
    let mut fleet = Fleet::new();
    let (mistake, correction) = (fleet.add(4000), fleet.add(-3960));
    fleet.wipe(Lost);
    fleet.play(2);
    let resent = again(by(-3960), &correction);
    assert!(fleet.offer(resent.clone()).unwrap_err().is_temporary());
    fleet.offer(again(by(4000), &mistake)).unwrap();
    fleet.offer(resent).unwrap();
    assert_eq!(fleet.play(1), 140);
}

#[test]
fn a_lost_correction_waits_for_its_input_however_long_the_rover_was_off() {
    let mut fleet = Fleet::new();
    let (_, correction) = (fleet.add(4000), fleet.add(-3960));
    fleet.0.crash(X);
    fleet.play(150);
    fleet.wipe(Lost);
    fleet.play(2);
    assert_eq!(
        fleet.offer(again(by(-3960), &correction)),
        Err(Refusal::AwaitsInput)
    );
}

#[test]
fn a_key_that_a_lost_store_took_is_refused_with_another_amount() {
    for runs_between in [0, 2] {
        let mut fleet = Fleet::new();
        fleet.offer(by(5).key("k")).unwrap();
        fleet.wipe(Kept);
        (0..runs_between).for_each(|_| _ = fleet.play(1));
        assert_eq!(fleet.offer(by(9).key("k")), Err(Refusal::KeyReused));
        assert!(fleet.offer(by(5).key("k")).unwrap().repeat);
        assert_eq!(fleet.play(2), 105);
    }
}

#[test]
fn of_two_readings_of_one_run_the_later_outlives_a_store_whichever_start_took_them() {
    let mut fleet = Fleet::new();
    fleet.restart(X);
    fleet.offer(priority(4)).unwrap();
    let backup = fleet.0[X].store.clone();
    fleet.restart(X);
    let later = fleet.offer(priority(9)).unwrap().receipt;
    fleet.put_back(X, &backup, Kept);
    fleet.play(2);
    assert!(fleet.is_counted(&later) && fleet.0[X].node.status().input.contains(&9));
}

#[test]
fn a_lost_store_leaves_the_fates_of_the_last_64_starts_though_an_earlier_one_shares_their_run() {
    let mut fleet = Fleet::new();
    fleet.add(1);
    let receipts = Vec::from_iter((0..64).map(|_| (fleet.restart(X), fleet.add(1)).1));
    fleet.play(2);
    fleet.wipe(Kept);
    assert_eq!(fleet.play(2), 165);
    assert!(receipts.iter().all(|it| fleet.is_counted(it)));
}

#[test]
fn hardware_that_is_back_after_another_had_its_id_has_each_input_counted_once_or_lost() {
    for (was_heard, has_season) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut fleet = Fleet::new();
        let entered = fleet.add(500);
        fleet.cut_off(!was_heard);
        fleet.enter_and_crash();
        fleet.play(1);
        fleet.restart(X);
        let waiting = fleet.add(20);
        let original = fleet.0[X].store.clone();
        fleet.cut_off(false);
        fleet.replace(true);
        fleet.wipe(Lost);
        let other = fleet.add(3);
        let before = fleet.play(3);
        assert_eq!(before, if was_heard { 603 } else { 103 });
        fleet.0.crash(X);
        fleet.replace(false);
        if has_season {
            fleet.new_season();
        }
        let sum = before * u64::from(!has_season);
        fleet.put_back(X, &original, Lost);
        assert!(!fleet.recover().disk_was_old);
        fleet.restart(X);
        assert_eq!(fleet.play(2), sum);
        let fate = fleet.fate(&entered);
        match was_heard {
            true => assert!(matches!(fate, Fate::Counted { run } if fleet.season_sum(run) >= 600)),
            false => assert!(fleet.is_in_doubt(&entered)),
        }
        assert!(fleet.is_in_doubt(&waiting));
        assert!(!fleet.is_lost(&other));
        fleet.put_back(X, &original, Lost);
        assert_eq!(fleet.play(2), sum);
    }
}

#[test]
fn a_resumed_input_that_is_lost_is_sent_again_after_a_second_lost_store() {
    let (mut fleet, input) = (Fleet::new(), by(5).key("k"));
    let receipt = fleet.offer(input.clone()).unwrap().receipt;
    for (amount, own_entry) in [(1, Lost), (2, Kept)] {
        fleet.wipe(own_entry);
        fleet.play(2);
        fleet.offer(by(amount).key(amount.to_string())).unwrap();
        fleet.play(1);
    }
    let unanswered = sent_before(receipt.first_run + 1);
    assert!(matches!(fleet.track_key(&unanswered), Fate::Lost { .. }));
}

#[test]
fn a_recovery_that_no_client_saw_hides_no_fate_that_the_row_tells() {
    let mut fleet = Fleet::new();
    let mut lost = fleet.add(5);
    fleet.wipe(Lost);
    let mut counted = fleet.add(7);
    fleet.recover();
    for receipt in [&mut lost, &mut counted] {
        assert!(matches!(fleet.track(receipt), Fate::Waiting { .. }));
    }
    fleet.play(1);
    fleet.wipe(Lost);
    fleet.recover();
    fleet.wipe(Kept);
    assert_eq!(fleet.play(2), 107);
    assert!(fleet.is_lost(&lost) && fleet.is_counted(&counted));
}

/// The sum once a 500 has gone with its store to new hardware, and the old has come back with it too.
fn sum_after_both_machines_had_one_store(misses_its_first_entry: bool) -> u64 {
    let start_in = |fleet: &mut Fleet, home| {
        let (epoch, salt) = (fleet.0.fleet().clone(), fleet.salt());
        fleet.0[X].restart(&epoch, salt).unwrap();
        fleet.0[X].node.move_into(home);
        fleet.0.tell_time(X);
    };
    let mut fleet = Fleet::new();
    start_in(&mut fleet, 1);
    fleet.play(2);
    fleet.add(500);
    let original = fleet.0[X].store.clone();
    fleet.replace(true);
    fleet.lose_store(X, &original, Lost);
    if misses_its_first_entry {
        fleet.0.step(&mut ());
    }
    start_in(&mut fleet, 2);
    assert_eq!(fleet.play(4), 600);
    fleet.replace(false);
    fleet.lose_store(X, &original, Lost);
    start_in(&mut fleet, 1);
    fleet.play(3)
}

#[test]
fn an_input_on_a_store_that_both_machines_had_counts_once() {
    assert_eq!(sum_after_both_machines_had_one_store(false), 600);
}

#[test]
fn a_store_that_both_machines_had_counts_once_though_the_new_one_is_heard_late() {
    let sum = sum_after_both_machines_had_one_store(true);
    assert_eq!(sum, 600, "counted twice");
}

#[test]
fn a_key_that_no_store_took_is_not_called_counted_after_a_lost_store() {
    let mut fleet = Fleet::new();
    let first_run = fleet.offer(by(5).key("real")).unwrap().first_run;
    fleet.play(2);
    fleet.wipe(Kept);
    fleet.play(2);
    let fate = |key| fleet.by_run(first_run, Some(key));
    assert!(matches!(fate("real"), Fate::Counted { .. }));
    assert!(matches!(fate("never sent"), Fate::Unknown { .. }));
}

#[test]
fn an_unanswered_input_that_a_lost_store_never_took_is_lost() {
    let mut fleet = Fleet::new();
    let unanswered = sent_before(fleet.add(1).first_run);
    fleet.play(1);
    fleet.wipe(Kept);
    fleet.play(2);
    let fate = fleet.track_key(&unanswered);
    assert!(matches!(fate, Fate::Lost { .. }), "unknown");
}

#[test]
fn a_reading_that_is_resumed_before_the_first_run_does_not_go_over_a_newer() {
    let mut fleet = Fleet(Sim::new(&clique(ROVERS.len())), None);
    let reading = priority(10).key("first");
    let receipt = fleet.offer(reading.clone()).unwrap().receipt;
    fleet.wipe(Lost);
    fleet.offer(priority(90)).unwrap();
    let resumed = Input {
        unanswered: Some(0),
        ..reading.clone()
    };
    assert_eq!(fleet.offer(resumed), Err(Refusal::Unsettled));
    fleet.play(2);
    assert!(fleet.is_lost(&receipt));
    let resent = fleet.offer(again(reading, &receipt));
    assert_eq!(resent, Err(Refusal::Superseded));
}

#[test]
fn an_input_that_is_not_lost_is_not_replaced() {
    let mut fleet = Fleet::new();
    let first = fleet.offer(by(5).key("k")).unwrap().receipt;
    fleet.cut_off(true);
    fleet.play(1);
    let resent = again(by(5).key("k"), &first);
    assert_eq!(fleet.offer(resent.clone()), Err(Refusal::Busy));
    fleet.cut_off(false);
    fleet.play(2);
    assert!(fleet.offer(resent).unwrap().repeat);
    assert_eq!(fleet.play(1), 105);
}
