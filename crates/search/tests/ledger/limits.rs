//! Pairs of histories that leave X the same log and its client the same question, or nearly. No answer may
//! be false in either.

use crate::*;

/// X starts, is counted, and loses its log. Before it was counted, it or a copy took an input.
fn taken_before_a_first_commit(by_a_copy: bool) -> (Fate, u64) {
    let (mut fleet, mut copy) = (Fleet::new(), Fleet::new());
    fleet.restart(X);
    copy.restart(X); // This gives it another salt.
    copy.restart(X);
    for it in [&mut fleet, &mut copy] {
        it.0.play_to(it.0.fleet().timing().cutoff_slot, &mut ());
    }
    let receipt: Receipt = if by_a_copy { &mut copy } else { &mut fleet }.add(500);
    fleet.play(2);
    fleet.wipe(Lost);
    let sum = fleet.play(2);
    (fleet.fate(&receipt), sum)
}

#[test]
fn the_row_s_salt_tells_its_own_input_from_a_copy_s_after_a_lost_log() {
    let told = [false, true].map(taken_before_a_first_commit);
    assert_eq!(
        told,
        [
            (Fate::Counted { run: 2 }, 600),
            (Fate::Unknown { run: 4 }, 100)
        ]
    );
}

#[test]
fn so_it_does_of_one_that_was_taken_while_the_log_had_a_gap() {
    let mut fleet = Fleet::new();
    fleet.wipe(Lost);
    let receipt = fleet.add(500);
    fleet.play(4);
    fleet.swap_hardware();
    assert_eq!(
        (fleet.play(2), fleet.fate(&receipt)),
        (600, Fate::Counted { run: 4 })
    );
}

#[test]
fn a_receipt_stays_short_and_good_through_hundreds_of_starts() {
    let mut fleet = Fleet::new();
    let mut receipt = fleet.add(500);
    for _ in 0..400 {
        fleet.restart(X);
        fleet.add(0);
        fleet.track(&mut receipt);
        assert!(receipt.to_string().len() < 1_000);
    }
    fleet.play(2);
    fleet.wipe(Lost);
    assert!(fleet.play(2) == 600 && fleet.is_counted(&receipt));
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
fn an_input_from_a_clock_that_has_leapt_is_lost_unless_the_row_is_early() {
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
    assert_eq!(
        told,
        [
            (600, Fate::Unknown { run: 8 }),
            (100, Fate::Lost { run: 8 })
        ]
    );
}

/// X takes an input on a clock that has leapt to run 6, and is imaged with its keys. Either the clock was wrong,
/// and X goes back and is counted, or it was right. The image is put back after run 6.
#[test]
fn the_input_of_an_image_from_a_clock_that_has_leapt_counts_once() {
    for is_clock_right in [false, true] {
        let (mut fleet, mut other) = (Fleet::new(), Fleet::new());
        let keys = fleet.0[X].keys.clone();
        let taker = if is_clock_right {
            &mut other
        } else {
            &mut fleet
        };
        let (_, image) = taker.mislead_to(6, |it| (it.add(500), it.0[X].store.clone()));
        fleet.play(2);
        fleet.0.crash(X);
        fleet.play(5);
        fleet.0[X].keys = keys;
        fleet.put_back(X, &image, Lost);
        assert_eq!(fleet.play(3), 600, "{is_clock_right}");
    }
}

fn assert_known(fate: Fate) {
    assert!(!matches!(fate, Fate::Unknown { .. }), "it is unknown");
}

#[test]
#[should_panic(expected = "it is unknown")]
fn known_issue_a_lost_input_that_is_asked_after_with_no_receipt_has_a_fate() {
    assert_known(asked_with_no_receipt(false).0);
}

#[test]
#[should_panic(expected = "it is unknown")]
fn known_issue_an_input_with_no_key_has_a_fate_by_its_run_after_a_restart() {
    let mut fleet = Fleet::new();
    fleet.restart(X);
    let run = fleet.add(500).first_run;
    assert_eq!(fleet.play(3), 600);
    assert_known(fleet.by_run(run, None));
}

#[test]
#[should_panic(expected = "it is unknown")]
fn known_issue_a_copy_s_input_has_a_fate_after_its_original_has_lost_its_log() {
    assert_known(taken_before_a_first_commit(true).0);
}

/// Two seeds for X's start from its first store, whose salts differ, but not in their low 16 bits.
fn seeds_of_like_salts() -> [u64; 2] {
    let mut fleet = Fleet::new();
    let (backup, mut seen) = (fleet.0[X].store.clone(), std::collections::BTreeMap::new());
    let like = |seed| {
        start_from(&mut fleet, &backup, seed);
        Some([seen.insert(fleet.0[X].node.salt() as u16, seed)?, seed])
    };
    (1..).find_map(like).unwrap()
}

fn start_from(fleet: &mut Fleet, backup: &MemoryStore, seed: u64) {
    let epoch = fleet.0.fleet().clone();
    fleet.lose_store(X, backup, Lost);
    fleet.0[X].restart(&epoch, seed).unwrap();
    fleet.0.tell_time(X);
}

/// X and a copy of it start with these `seeds`. X has an input counted, and the copy then takes its place.
fn sum_after_a_copy(seeds: [u64; 2]) -> u64 {
    let (mut fleet, mut copy) = (Fleet::new(), Fleet::new());
    let backup = fleet.0[X].store.clone();
    start_from(&mut fleet, &backup, seeds[0]);
    fleet.add(500);
    fleet.enter_and_crash();
    assert_eq!(fleet.play(2), 600);
    start_from(&mut copy, &backup, seeds[1]);
    copy.cut_off(true);
    copy.play(2);
    fleet.put_back(X, &copy.0[X].store, Lost);
    fleet.play(3)
}

#[test]
fn a_copy_with_a_like_salt_displaces_no_counted_input() {
    assert_ne!(sum_after_a_copy([1, 1]), 600, "the control");
    assert_eq!(sum_after_a_copy(seeds_of_like_salts()), 600);
}

/// X starts twice from one backup, with these `seeds`. The first start takes an input that no run counts.
/// The second writes the row, and its log is lost too.
fn is_an_uncounted_input_called_counted(seeds: [u64; 2]) -> bool {
    let mut fleet = Fleet::new();
    let backup = fleet.0[X].store.clone();
    start_from(&mut fleet, &backup, seeds[0]);
    let receipt = fleet.add(500);
    start_from(&mut fleet, &backup, seeds[1]);
    fleet.play(2);
    fleet.wipe(Lost);
    assert_eq!(fleet.play(2), 100);
    fleet.is_counted(&receipt)
}

#[test]
fn a_later_start_with_a_like_salt_makes_no_lost_input_counted() {
    assert!(is_an_uncounted_input_called_counted([1, 1]), "the control");
    assert!(!is_an_uncounted_input_called_counted(seeds_of_like_salts()));
}
