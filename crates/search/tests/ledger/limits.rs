//! Pairs of histories that leave X the same log and its client the same question, or nearly. No answer may
//! be false in either.

use quiet_mesh_core::{Fate, Receipt};

use crate::{Fleet, Lost, X, by};

/// X starts, is counted, and loses its log. Before it was counted, it or a copy took an input.
fn taken_before_a_first_commit(by_a_copy: bool) -> (Fate, u64) {
    let (mut fleet, mut copy) = (Fleet::new(), Fleet::new());
    fleet.restart(X);
    copy.add(0); // This gives it another salt.
    copy.restart(X);
    for it in [&mut fleet, &mut copy] {
        it.0.play_to(it.0.fleet().timing().guard_slot, &mut ());
    }
    let receipt: Receipt = if by_a_copy { &mut copy } else { &mut fleet }.add(500);
    fleet.play(2);
    fleet.wipe(Lost);
    let sum = fleet.play(2);
    (fleet.fate(&receipt), sum)
}

#[test]
fn an_input_from_before_a_first_commit_may_be_a_copy_s_after_a_lost_log() {
    for (by_a_copy, sum) in [(false, 600), (true, 100)] {
        assert_eq!(
            taken_before_a_first_commit(by_a_copy),
            (Fate::Unknown { run: 4 }, sum)
        );
    }
}

/// A row that kept its owner's salt for the whole term would tell the two apart.
#[test]
#[should_panic(expected = "Unknown")]
fn known_issue_its_own_is_called_counted() {
    let (fate, _) = taken_before_a_first_commit(false);
    assert!(matches!(fate, Fate::Counted { .. }), "{fate:?}");
}

/// X is counted, and loses its log. It or a copy took an input, whose client has kept no receipt.
fn asked_by_key_after_a_lost_log(of_a_copy: bool) -> (Fate, u64) {
    let (mut fleet, mut copy) = (Fleet::new(), Fleet::new());
    copy.restart(X);
    let ack = if of_a_copy { &mut copy } else { &mut fleet }.offer(by(500).key("k"));
    fleet.play(1);
    fleet.wipe(Lost);
    let sum = fleet.play(2);
    (fleet.by_run(ack.unwrap().first_run, Some("k")), sum)
}

#[test]
fn so_may_one_that_is_asked_after_by_its_first_run() {
    for (of_a_copy, sum) in [(false, 600), (true, 100)] {
        assert_eq!(
            asked_by_key_after_a_lost_log(of_a_copy),
            (Fate::Unknown { run: 3 }, sum)
        );
    }
}

/// X starts on a log that lacks an input, which a later state of that log took, or else a spare.
fn asked_with_no_receipt(of_a_spare: bool) -> (Fate, u64) {
    let (mut fleet, mut other) = (Fleet::new(), Fleet::new());
    if of_a_spare {
        other.swap_hardware();
    }
    let run = other.offer(by(500).key("k")).unwrap().first_run;
    fleet.restart(X);
    fleet.play(2);
    let fate = fleet.by_run(run, Some("k"));
    fleet.replace(of_a_spare);
    fleet.put_back(X, &other.0[X].store, Lost);
    (fate, fleet.play(3))
}

#[test]
fn an_input_that_a_log_lacks_may_be_a_spare_s_for_all_that_its_first_run_says() {
    for (of_a_spare, sum) in [(false, 100), (true, 600)] {
        assert_eq!(
            asked_with_no_receipt(of_a_spare),
            (Fate::Unknown { run: 1 }, sum)
        );
    }
}

/// A backup brings back an input that the row lacks, and drops it. That log writes the row, and is lost.
/// An operator may have sent the input again in between.
fn dropped_by_a_lost_log(is_resent: bool) -> (Fate, u64) {
    let mut fleet = Fleet::new();
    let mut receipt = fleet.offer(by(500).key("k")).unwrap().receipt;
    let backup = fleet.0[X].store.clone();
    for (store, resends) in [(Default::default(), false), (backup, is_resent)] {
        fleet.put_back(X, &store, Lost);
        fleet.play(1);
        fleet.track(&mut receipt);
        resends.then(|| fleet.resend_dropped());
        fleet.play(1);
    }
    fleet.wipe(Lost);
    let sum = fleet.play(2);
    (fleet.fate(&receipt), sum)
}

#[test]
fn a_dropped_input_that_an_operator_resent_is_not_called_lost_after_a_lost_log() {
    let told = dropped_by_a_lost_log(true);
    assert!(matches!(told, (Fate::Unknown { .. }, 600)), "{told:?}");
}

#[test]
fn one_that_nobody_resent_is_called_lost() {
    let told = dropped_by_a_lost_log(false);
    assert!(matches!(told, (Fate::Lost { .. }, 100)), "{told:?}");
}

/// X starts on its files of run 0, reads run 6 on its clock, and takes an input. Either that clock is wrong,
/// or it is right and the files are an image. X is counted in run 1 and 2, and loses its log.
#[test]
fn an_input_from_a_clock_that_has_leapt_may_be_in_an_earlier_run() {
    let told = [false, true].map(|is_clock_right| {
        let (mut fleet, mut image) = (Fleet::new(), Fleet::new());
        let taker = if is_clock_right {
            &mut image
        } else {
            &mut fleet
        };
        let receipt = taker.mislead_to(6, |it| it.add(500));
        fleet.restart(X);
        fleet.play(2);
        fleet.0.crash(X);
        fleet.play(4);
        fleet.wipe(Lost);
        (fleet.play(2), fleet.fate(&receipt))
    });
    assert_eq!(told, [600, 100].map(|sum| (sum, Fate::Unknown { run: 8 })));
}
