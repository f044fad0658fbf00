//! A store is put beside a log of which it is no earlier state.

use quiet_mesh_core::{Change, Refusal};

use crate::{Fleet, Kept, Lost, X, by};

#[test]
fn two_logs_in_one_folder_keep_or_list_the_inputs_of_both() {
    let mut fleet = Fleet::new();
    let receipt = fleet.add(500);
    let original = fleet.swap_hardware();
    fleet.add(1);
    fleet.miss_a_run();
    for _ in 0..2 {
        fleet.put_back(X, &original, Kept);
        assert_eq!(fleet.play(3), 101);
        assert_eq!(fleet.dropped(), [Change::Add(500)]);
        assert!(fleet.is_lost(&receipt));
    }
    fleet.resend_dropped();
    assert_eq!(fleet.play(1), 601);
    assert!(!fleet.is_lost(&receipt), "its client would send it again");
}

#[test]
fn a_backup_from_after_a_wrong_clock_does_not_outrank_a_log_that_was_begun_since() {
    let mut fleet = Fleet::new();
    fleet.mislead(|it| it.add(900));
    assert_eq!(fleet.play(3), 1000);
    let backup = fleet.0[X].store.clone();
    fleet.play(2);
    fleet.wipe(Lost);
    let receipt = fleet.add(5);
    fleet.put_back(X, &backup, Kept);
    assert_eq!(fleet.play(3), 1005);
    assert!(fleet.is_counted(&receipt));
}

#[test]
fn a_backup_lists_nothing_that_its_log_went_on_to_have_counted() {
    let mut fleet = Fleet::new();
    fleet.add(500);
    let backup = fleet.0[X].store.clone();
    fleet.play(1);
    fleet.wipe(Lost);
    fleet.play(2);
    fleet.put_back(X, &backup, Kept);
    assert_eq!((fleet.play(2), fleet.dropped()), (600, vec![]));
}

#[test]
fn a_store_that_is_put_back_beside_a_log_that_was_begun_since_keeps_its_keys() {
    for runs in 0..3 {
        let (mut fleet, input) = (Fleet::new(), by(500).key("k"));
        let first = fleet.offer(input.clone()).unwrap();
        fleet.play(1);
        let backup = fleet.0[X].store.clone();
        fleet.wipe(Lost);
        fleet.miss_a_run();
        fleet.add(7);
        (0..runs).for_each(|_| _ = fleet.play(1));
        for _ in 0..2 {
            fleet.put_back(X, &backup, Kept);
            let ack = fleet.offer(input.clone()).unwrap();
            assert_eq!((ack.repeat, ack.first_run), (true, first.first_run));
            assert_eq!(fleet.offer(by(5).key("k")), Err(Refusal::KeyReused));
            assert_eq!((fleet.play(3), fleet.dropped()), (607, vec![]));
            assert!(fleet.is_counted(&first.receipt) && fleet.is_counted(&ack.receipt));
        }
    }
}

#[test]
fn an_older_log_that_has_the_only_snapshot_keeps_the_date_of_a_later_one_s_input() {
    let mut fleet = Fleet::new();
    let older = fleet.0[X].store.clone();
    fleet.play(1);
    fleet.cut_off(true);
    fleet.wipe(Lost);
    fleet.play(3);
    let receipt = fleet.add(5);
    let later = fleet.0[X].store.clone();
    fleet.lose_store(X, &older, Lost);
    fleet.put_back(X, &later, Kept);
    fleet.cut_off(false);
    assert_eq!(
        (fleet.play(3), fleet.dropped()),
        (100, vec![Change::Add(5)])
    );
    assert!(fleet.is_lost(&receipt));
}

#[test]
fn so_it_does_both_runs_of_a_date_that_was_not_proven() {
    let mut fleet = Fleet::new();
    let (first, keys) = (fleet.0[X].store.clone(), fleet.0[X].keys.clone());
    fleet.play(4);
    let older = fleet.0[X].store.clone();
    fleet.0.crash(X);
    fleet.play(4);
    fleet.0[X].keys = keys;
    fleet.put_back(X, &first, Lost);
    let receipt = fleet.add(5);
    assert!(receipt.leap().is_some());
    let later = fleet.0[X].store.clone();
    fleet.lose_store(X, &older, Lost);
    fleet.put_back(X, &later, Kept);
    assert_eq!(
        (fleet.play(3), fleet.dropped()),
        (100, vec![Change::Add(5)])
    );
    assert_eq!(fleet.ask(&receipt, None).receipt.leap(), receipt.leap());
}

#[test]
fn a_listed_input_whose_date_was_a_run_old_is_lost_and_can_be_sent_again() {
    let mut fleet = Fleet::new();
    fleet.cut_off(true);
    fleet.restart(X);
    let input = by(5).key("k").with_new_key(fleet.0[X].node.resend());
    fleet.play(1);
    let receipt = fleet.offer_as_it_is(input).unwrap().receipt;
    let backup = fleet.0[X].store.clone();
    fleet.cut_off(false);
    fleet.wipe(Lost);
    fleet.play(2);
    fleet.put_back(X, &backup, Kept);
    assert_eq!(
        (fleet.play(2), fleet.dropped()),
        (100, vec![Change::Add(5)])
    );
    assert!(fleet.is_lost(&receipt));
    fleet.offer(crate::again(by(5).key("k"), &receipt)).unwrap();
    assert_eq!(fleet.play(1), 105);
}
