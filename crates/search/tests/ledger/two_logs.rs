//! A store is put beside a log of which it is no earlier state.

use quiet_mesh_core::Change;

use crate::{Fleet, Kept, Lost, X};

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
