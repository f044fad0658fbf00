//! What the commands tell an operator is true of the fleet as it is.

use crate::common::run;
use crate::field::{VIA, in_the_field};
use crate::fleet::ROVERS;

#[test]
fn a_change_warns_if_the_fleet_has_lost_its_quorum_since_the_last_commit() {
    let warns = |up: usize| {
        let mut fleet = in_the_field();
        (up..ROVERS).for_each(|id| drop(fleet.stations.remove(&id)));
        fleet.play(2..=3);
        let output = run(fleet.dir(), &format!("fleet stolen fleet 7 {VIA}"));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("every run will abort")
    };
    assert_eq!([3, 7].map(warns), [true, false]);
}
