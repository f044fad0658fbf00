//! One key that is sent more than once, by its client or by an operator.

use quiet_mesh_core::{Fate, Input, Inquiry, Refusal};

use crate::{Fleet, Lost, X, again, by};

#[test]
fn a_later_attempt_is_not_called_lost_for_an_earlier_one() {
    let input = by(500).key("k");
    let (mut fleet, first, original) = Fleet::replaced_after(&input);
    assert!(fleet.is_lost(&first));
    let second = fleet.offer(again(input.clone(), &first)).unwrap();
    assert_eq!(fleet.play(1), 600);
    fleet.take_back(&original);
    fleet.play(3);
    let fate = fleet.by_run(second.first_run, Some("k"));
    if let Fate::Lost { .. } = fate {
        _ = fleet.offer(Input {
            replaces: Some(second.first_run),
            ..input
        });
    }
    assert_eq!(fleet.play(1), 600, "{fate:?}");
}

#[test]
fn a_void_correction_is_not_called_counted_by_its_first_run() {
    let (mut fleet, correction) = Fleet::with_a_void_correction();
    fleet.play(4);
    assert!(fleet.is_lost(&correction));
    let fate = fleet.by_run(correction.first_run, None);
    assert!(!matches!(fate, Fate::Counted { .. }), "{fate:?}");
}

#[test]
fn an_input_between_two_void_corrections_stays_counted_by_its_first_run() {
    let (mut fleet, first) = Fleet::with_a_void_correction();
    fleet.play(4);
    let between = fleet.add(50);
    assert_eq!(fleet.play(2), 50);
    fleet.cut_off(true);
    let second = fleet.offer(by(-30).key("second")).unwrap().receipt;
    fleet.play(1);
    fleet.new_season();
    fleet.cut_off(false);
    fleet.play(4);
    for void in [first, second] {
        assert!(fleet.is_lost(&void));
        let fate = fleet.by_run(void.first_run, None);
        assert!(!matches!(fate, Fate::Counted { .. }), "{fate:?}");
    }
    let fate = fleet.by_run(between.first_run, None);
    assert!(matches!(fate, Fate::Counted { .. }), "{fate:?}");
}

#[test]
fn an_input_that_the_operator_has_resent_is_not_called_lost() {
    let input = by(500).key("k");
    let (mut fleet, receipt, original) = Fleet::replaced_after(&input);
    fleet.take_back(&original);
    fleet.play(3);
    fleet.resend_dropped();
    assert_eq!(fleet.play(1), 600);
    fleet.swap_hardware();
    fleet.play(2);
    let fate = fleet.fate(&receipt);
    if let Fate::Lost { .. } = fate {
        _ = fleet.offer(again(input, &receipt));
    }
    assert_eq!(fleet.play(1), 600, "{fate:?}");
}

#[test]
fn a_receipt_with_the_replacement_s_mark_stays_counted() {
    let (mut fleet, input) = (Fleet::new(), by(500).key("k"));
    let run = fleet.offer(input.clone()).unwrap().first_run; // The answer is lost.
    let original = fleet.swap_hardware();
    fleet.play(2);
    let mut receipt = fleet
        .offer(Input {
            unanswered: Some(run),
            ..input
        })
        .unwrap()
        .receipt;
    assert_eq!(fleet.play(1), 600);
    assert!(matches!(fleet.track(&mut receipt), Fate::Counted { .. }));
    fleet.take_back(&original);
    fleet.play(3);
    assert!(
        fleet.is_counted(&receipt),
        "{receipt} {:?}",
        fleet.fate(&receipt)
    );
}

#[test]
fn a_counted_input_is_not_lost_to_a_stale_receipt() {
    let (mut fleet, input) = (Fleet::new(), by(500).key("k"));
    let mut first = fleet.offer(input.clone()).unwrap();
    fleet.wipe(Lost);
    fleet.play(2);
    assert!(matches!(fleet.track(&mut first.receipt), Fate::Lost { .. }));
    fleet.offer(again(input.clone(), &first.receipt)).unwrap();
    assert_eq!(fleet.play(1), 600);
    fleet.wipe(Lost);
    fleet.play(2);
    assert!(!fleet.is_lost(&first.receipt));
}

#[test]
fn a_backup_that_lists_an_input_does_not_call_it_lost_once_it_was_resent() {
    let (mut fleet, receipt, original) = Fleet::replaced_after(&by(500).key("k"));
    fleet.take_back(&original);
    fleet.play(3);
    let backup = fleet.0[X].store.clone();
    fleet.resend_dropped();
    assert_eq!(fleet.play(1), 600);
    fleet.put_back(X, &backup, Lost);
    for _ in 0..3 {
        assert!(!fleet.is_lost(&receipt));
        assert_eq!(fleet.play(1), 600);
    }
}

#[test]
fn a_keyless_input_that_was_resent_is_not_lost_by_a_mark() {
    let mut fleet = Fleet::new();
    let mut receipt = fleet.add(500);
    let original = fleet.swap_hardware();
    fleet.play(1);
    assert!(matches!(fleet.track(&mut receipt), Fate::Waiting { .. }));
    fleet.play(1);
    fleet.take_back(&original);
    fleet.play(3);
    fleet.resend_dropped();
    assert_eq!(fleet.play(1), 600);
    assert!(!fleet.is_lost(&receipt));
}

#[test]
fn a_client_that_was_told_lost_does_not_replace_what_the_operator_has_resent_since() {
    let input = by(500).key("k");
    let (mut fleet, receipt, original) = Fleet::replaced_after(&input);
    assert!(fleet.is_lost(&receipt));
    let replacement = fleet.0[X].store.clone();
    fleet.take_back(&original);
    fleet.play(3);
    fleet.resend_dropped();
    assert_eq!(fleet.play(1), 600);
    fleet.swap_hardware();
    fleet.put_back(X, &replacement, Lost);
    for refusal in [Refusal::Busy, Refusal::Unsettled] {
        assert_eq!(fleet.offer(again(input.clone(), &receipt)), Err(refusal));
        assert_eq!(fleet.play(2), 600);
    }
}

#[test]
fn a_key_that_went_to_both_machines_is_not_called_lost_by_its_first_run() {
    let (mut fleet, mut input) = (Fleet::new(), by(500).key("k"));
    let run = fleet.offer(input.clone()).unwrap().first_run; // The answer is lost.
    let original = fleet.swap_hardware();
    fleet.play(2);
    input.unanswered = Some(run);
    fleet.offer(input).unwrap();
    assert_eq!(fleet.play(1), 600);
    fleet.take_back(&original);
    fleet.play(3);
    assert!(matches!(fleet.by_run(run, Some("k")), Fate::Unknown { .. }));
}

#[test]
fn a_resend_to_a_spare_and_a_resume_from_the_lost_receipt_count_once() {
    let (mut fleet, input) = (Fleet::new(), by(500).key("k"));
    let mut receipt = fleet.offer(input.clone()).unwrap().receipt;
    fleet.wipe(Lost);
    fleet.play(2);
    assert!(matches!(fleet.track(&mut receipt), Fate::Lost { .. }));
    let mut spare = Fleet::new();
    spare.play(2);
    spare.swap_hardware();
    _ = spare.offer(again(input.clone(), &receipt)); // The answer is lost, and so is the client.
    let resumed = Input {
        unanswered: Some(0),
        receipt: Some(receipt),
        ..input
    };
    fleet.offer(resumed).unwrap();
    assert_eq!(fleet.play(1), 600);
    fleet.replace(true);
    fleet.put_back(X, &spare.0[X].store, Lost);
    assert_eq!(fleet.play(3), 600);
}

#[test]
fn a_correction_that_stale_hardware_took_again_stays_in_its_season() {
    let (mut stale, input) = (Fleet::new(), by(-40).key("k"));
    let first = Fleet::new().offer(input.clone()).unwrap().receipt;
    stale.play(3);
    let resumed = Input {
        unanswered: Some(0),
        receipt: Some(first),
        ..input.clone()
    };
    let second = stale.offer(resumed).unwrap().receipt;
    let mut fleet = Fleet::new();
    fleet.new_season();
    fleet.add(50);
    assert_eq!(fleet.play(5), 50);
    assert_eq!(
        fleet.offer(again(input, &second)),
        Err(Refusal::SeasonClosed)
    );
}

#[test]
fn a_lost_sending_stays_lost_beside_its_replacement_and_is_not_replaced_twice() {
    let input = by(500).key("k");
    let (mut fleet, first, _) = Fleet::replaced_after(&input);
    for is_repeat in [false, true, true] {
        assert!(fleet.is_lost(&first));
        // A run and a key do not name one sending.
        let fate = fleet.by_run(first.first_run, Some("k"));
        assert!(matches!(fate, Fate::Unknown { .. }), "{fate:?}");
        let ack = fleet.offer(again(input.clone(), &first)).unwrap();
        assert_eq!(ack.repeat, is_repeat);
        assert!(!is_repeat || fleet.play(1) == 600);
    }
}

#[test]
fn the_logs_of_both_machines_tell_whether_a_dropped_input_was_counted() {
    // What the replacement takes under its key, and how many runs it has after that.
    for (amount, runs, was_counted) in [(500, 1, true), (500, 0, false), (7, 1, false)] {
        let (mut fleet, receipt, original) = Fleet::replaced_after(&by(500).key("k"));
        fleet.offer(by(amount).key("k")).unwrap();
        (0..runs).for_each(|_| _ = fleet.play(1));
        let other = fleet.0[X].clone();
        fleet.take_back(&original);
        fleet.play(2);
        let [own, others] = [&fleet.0[X], &other].map(|it| it.node.inquiry(None));
        let told = Inquiry::was_counted_by_any(
            &receipt,
            &[(&own, &fleet.0[X].store), (&others, &other.store)],
        );
        assert_eq!(told.unwrap(), Some(was_counted), "{amount} {runs}");
    }
}

#[test]
fn an_entry_whose_commit_the_other_machine_missed_is_not_taken_for_uncounted() {
    let input = by(500).key("k");
    let (mut fleet, receipt, original) = Fleet::replaced_after(&input);
    let unanswered = Some(receipt.first_run);
    fleet
        .offer(Input {
            unanswered,
            ..input
        })
        .unwrap();
    let (spare, spare_mark) = (fleet.0[X].store.clone(), fleet.0[X].mark.clone());
    fleet.take_back(&original);
    fleet.play(1);
    assert_eq!(fleet.dropped(), [quiet_mesh_core::Change::Add(500)]);
    let original = fleet.0[X].store.clone();
    fleet.0.crash(X);
    fleet.replace(true);
    fleet.0[X].mark = spare_mark;
    fleet.put_back(X, &spare, Lost);
    fleet.enter_and_crash();
    assert_eq!(fleet.play(1), 600);
    let other = fleet.0[X].clone();
    fleet.take_back(&original);
    let told = [0, 2].map(|runs| {
        (0..runs).for_each(|_| _ = fleet.play(1));
        let [own, others] = [&fleet.0[X], &other].map(|it| it.node.inquiry(None));
        let logs = [(&own, &fleet.0[X].store as _), (&others, &other.store as _)];
        Inquiry::was_counted_by_any(&receipt, &logs).unwrap()
    });
    assert_eq!(told, [None, Some(true)]);
}
