//! A store is put beside a log of which it is no earlier state.

use crate::{Fleet, Kept, Lost, X};

#[test]
#[should_panic(expected = "an input is gone unlisted")]
fn known_issue_two_logs_in_one_folder_keep_or_list_the_inputs_of_both() {
    let mut fleet = Fleet::new();
    fleet.add(500);
    let original = fleet.0[X].store.clone();
    fleet.replace(true);
    fleet.wipe(Lost);
    fleet.add(1);
    fleet.cut_off(true);
    fleet.play(1);
    fleet.cut_off(false);
    fleet.put_back(X, &original, Kept);
    let is_kept = fleet.play(3) == 601 || !fleet.dropped().is_empty();
    assert!(is_kept, "an input is gone unlisted");
}
