//! What the commands tell an operator is true of the fleet as it is.

use crate::common::run;
use crate::field::{VIA, in_a_dense_field};
use crate::fleet::ROVERS;

#[test]
fn a_change_warns_if_the_fleet_has_lost_its_quorum_since_the_last_commit() {
    let warns = |lacking: usize| {
        let mut fleet = in_a_dense_field();
        let (relays, quorum) = (
            fleet.stations.len() - ROVERS,
            fleet.status(0)["quorum"].take(),
        );
        let up = quorum.as_u64().unwrap() as usize - lacking;
        assert!(2 * up > relays, "the command would refuse");
        fleet.stations.retain(|&id, _| id < ROVERS + up);
        fleet.play(2..=3);
        let output = run(
            fleet.dir(),
            &format!("fleet stolen fleet 7 {VIA} --no-wait"),
        );
        assert!(output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("no run can commit this until 1 of")
    };
    assert_eq!([1, 0].map(warns), [true, false]);
}
