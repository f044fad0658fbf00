//! Inputs and orders that X takes on a clock that is far ahead.

use crate::*;

#[test]
fn an_input_from_a_wrong_time_is_still_counted_once_its_store_is_lost() {
    let (mut fleet, input) = (Fleet::new(), by(7).key("k"));
    let receipt = fleet.mislead(|it| it.offer(input.clone())).unwrap().receipt;
    assert_eq!(fleet.play(2), 107);
    fleet.wipe(Kept);
    fleet.play(2);
    assert!(fleet.is_counted(&receipt) && fleet.offer(input).unwrap().repeat);
}

#[test]
fn an_input_whose_store_is_lost_on_a_wrong_clock_is_counted() {
    let mut fleet = Fleet::new();
    let sample = fleet.mislead(|it| {
        let sample = it.add(7);
        it.0[X].store = it.0[X].store.log();
        sample
    });
    assert_eq!(fleet.play(2), 107);
    assert!(fleet.is_counted(&sample));
}

#[test]
fn an_own_entry_from_a_wrong_time_does_not_call_an_input_lost_that_a_later_store_had_counted() {
    let mut fleet = Fleet::new();
    let (sample, backup) = fleet.mislead(|it| (it.add(7), it.0[X].store.log()));
    assert_eq!(fleet.play(2), 107);
    fleet.put_back(X, &backup, Lost);
    for _ in 0..2 {
        assert_eq!(fleet.play(2), 107);
        assert!(!fleet.is_lost(&sample));
        fleet.wipe(Kept);
    }
}

#[test]
fn a_store_from_a_wrong_time_leaves_a_log_that_was_begun_since() {
    let mut fleet = Fleet::new();
    let backup = fleet.mislead(|it| (it.add(0), it.0[X].store.clone()).1);
    fleet.wipe(Lost);
    fleet.play(2);
    fleet.add(7);
    fleet.put_back(X, &backup, Kept);
    assert_eq!(fleet.play(2), 107, "the later log is gone");
}

#[test]
fn a_wrong_clock_after_a_lost_store_leaves_counted_inputs_counted() {
    let mut fleet = Fleet::new();
    fleet.play(2);
    let sample = fleet.add(7);
    fleet.play(1);
    fleet.wipe(Kept);
    fleet.0[X].call(|node, _| node.save_orders());
    fleet.mislead(|it| it.0[X].call(|node, _| node.save_orders()));
    assert_eq!(fleet.play(2), 107);
    assert!(fleet.is_counted(&sample));
}

#[test]
fn a_rover_with_no_files_keeps_an_input_from_a_wrong_time_and_counts_it_once() {
    let mut fleet = Fleet::new();
    fleet.play(3);
    fleet.wipe(Lost);
    let backup = fleet.mislead(|it| (it.add(7), it.0[X].store.clone()).1);
    assert_eq!(fleet.play(2), 107);
    fleet.put_back(X, &backup, Lost);
    assert_eq!(fleet.play(2), 107);
}

#[test]
fn a_wrong_clock_expires_no_order() {
    for is_sent_again in [false, true] {
        let mut fleet = Fleet::new();
        let order = Order {
            last_run: Some(100),
            given: Some(1),
            ..order("go")
        };
        if !is_sent_again {
            fleet.0.order(X, order.clone()).unwrap();
        }
        fleet.mislead(|it| {
            it.0[X].call(|node, _| node.order(order.clone()).unwrap());
            for slot in [0, it.0.fleet().timing().slots_per_run] {
                assert!(it.0[X].advance(Time::At { run: 901, slot }));
            }
        });
        fleet.play(4);
        let fate = fleet.0[X].node.order_fate(order.id);
        assert!(
            matches!(fate, Some(OrderFate::Delivered { .. })),
            "{fate:?}"
        );
    }
}

#[test]
fn an_image_from_a_wrong_time_that_has_passed_counts_its_input_once() {
    let mut fleet = Fleet::new();
    let image = fleet.mislead_to(6, |it| (it.add(7), it.0[X].store.clone()).1);
    assert_eq!(fleet.play(2), 107);
    fleet.0.crash(X);
    fleet.play(6);
    fleet.put_back(X, &image, Lost);
    assert_eq!(fleet.play(2), 107);
}

/// X takes an input on a clock that is ahead, and loses its log. An image of that is back after the date.
fn dated_ahead_and_lost(is_proven: bool) -> (Fate, u64) {
    let (mut receipt, image) = Fleet::new().mislead_to(11, |it| {
        is_proven.then(|| it.0[X].node.prove_clock(11));
        (it.add(500), it.0[X].store.clone())
    });
    let mut fleet = Fleet::new();
    let keys = fleet.0[X].keys.clone();
    fleet.play(2);
    fleet.wipe(Lost);
    fleet.play(2);
    assert!(!matches!(fleet.track(&mut receipt), Fate::Lost { .. }));
    fleet.0[X].call(|node, _| node.doubt_date(&receipt));
    fleet.play(2);
    let fate = fleet.fate(&receipt);
    fleet.0.crash(X);
    fleet.play(7);
    fleet.0[X].keys = keys;
    fleet.put_back(X, &image, Lost);
    (fate, fleet.play(3))
}

#[test]
fn an_input_that_is_dated_ahead_and_lost_with_its_log_is_lost_for_good() {
    assert_eq!(dated_ahead_and_lost(false), (Fate::Lost { run: 5 }, 100));
}

#[test]
#[should_panic(expected = "it is unknown")]
fn known_issue_so_is_one_from_a_wrong_clock_that_had_passed_its_proof() {
    let told = dated_ahead_and_lost(true);
    assert!(!matches!(told.0, Fate::Unknown { .. }), "it is unknown");
    assert!(matches!(told, (Fate::Lost { .. }, 100)));
}

#[test]
fn an_image_of_a_whole_disk_from_a_wrong_time_forgets_its_abort_at_once() {
    put_back_an_image_from_a_wrong_time(false, 0);
}

#[test]
fn so_does_one_whose_clock_had_passed_its_proof_as_it_recovers() {
    put_back_an_image_from_a_wrong_time(true, 2);
}

#[test]
#[should_panic(expected = "a commit is told as an abort")]
fn known_issue_an_image_of_a_whole_disk_from_a_proven_wrong_time_forgets_its_abort_at_once() {
    put_back_an_image_from_a_wrong_time(true, 0);
}

/// It is asked so many `runs` later.
fn put_back_an_image_from_a_wrong_time(is_proven: bool, runs: usize) {
    let mut fleet = Fleet::new();
    let keys = fleet.0[X].keys.clone();
    let image = fleet.mislead_to(4, |it| {
        is_proven.then(|| it.0[X].node.prove_clock(5));
        for slot in [0, it.0.fleet().timing().slots_per_run] {
            assert!(it.0[X].advance(Time::At { run: 5, slot }));
        }
        it.0[X].store.clone()
    });
    fleet.play(6);
    assert!(fleet.0.outcome(X, 5).unwrap().unwrap().decision.is_some());
    fleet.0.crash(X);
    fleet.0[X].keys = keys;
    fleet.put_back(X, &image, Lost);
    (0..runs).for_each(|_| _ = fleet.play(1));
    // A daemon tells no abort from that run on, and erases them with its next write.
    let is_erased = (fleet.0[X].node.taken_back_from()).is_some_and(|it| it <= 5);
    let told = fleet.0.outcome(X, 5).unwrap().filter(|_| !is_erased);
    assert!(
        told.is_none_or(|it| it.decision.is_some()),
        "a commit is told as an abort"
    );
}

/// An image from before a longer period counts the runs ahead, until it hears of that epoch.
#[test]
fn an_image_that_has_gone_back_keeps_what_it_takes_from_then_on() {
    give_inputs_to_an_image_that_runs_ahead(0);
}

#[test]
#[should_panic(expected = "an input is dropped")]
fn known_issue_it_keeps_what_it_took_before_it_went_back() {
    give_inputs_to_an_image_that_runs_ahead(4000);
}

/// It takes one input while it is ahead, and another after.
fn give_inputs_to_an_image_that_runs_ahead(while_ahead: u32) {
    let mut fleet = Fleet::new();
    let (image, keys) = (fleet.0[X].store.clone(), fleet.0[X].keys.clone());
    fleet.add(20);
    fleet.play(8);
    fleet.lose_store(X, &image, Lost);
    fleet.0[X].keys = keys;
    fleet.mislead_to(14, |it| it.add(while_ahead.into()));
    let receipt = fleet.add(3);
    assert!(receipt.leap().is_some());
    // A commit proves only the dates of its own start.
    fleet.restart(X);
    let sum = 123 + u64::from(while_ahead);
    assert_eq!(fleet.play(3), sum, "an input is dropped");
    assert!(fleet.is_counted(&receipt));
}

/// Its period may be longer, so that it counts fewer runs than the fleet has had.
#[test]
fn an_image_from_an_earlier_epoch_takes_no_receipt_for_a_wrong_clock_s() {
    let mut fleet = Fleet::new();
    let (mut image, old_fleet) = (fleet.0[X].clone(), fleet.0.fleet().clone());
    fleet.new_epoch(0);
    fleet.add(20);
    fleet.play(8);
    let receipt = fleet.add(5);
    image.restart(&old_fleet, 1).unwrap();
    let slot = old_fleet.timing().slots_per_run;
    assert!(image.advance(Time::At { run: 3, slot }));
    let asked = image.node.inquiry(None).track(receipt, None, &image.store);
    fleet.put_back(X, &image.store, Lost);
    fleet.play(3);
    assert!(fleet.is_lost(&asked.unwrap().receipt));
}

/// X has been off, so it is sure only of a run of the old season.
#[test]
fn an_input_that_a_season_s_first_commit_counts_from_an_unproven_clock_is_counted_after_a_lost_log()
{
    let mut fleet = Fleet::new();
    fleet.0.crash(X);
    fleet.play(3);
    fleet.restart(X);
    fleet.new_season();
    let receipt = fleet.add(500);
    assert!(receipt.leap().is_some());
    assert_eq!(fleet.play(1), 500);
    fleet.wipe(Lost);
    assert_eq!(fleet.play(2), 500);
    assert_eq!(fleet.fate(&receipt), Fate::Counted { run: 4 });
}
