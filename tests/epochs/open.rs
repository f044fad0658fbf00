//! Known issues of epochs and keys. Each fails at its last assertion, whose words it expects.

use crate::erasure::keys_of;
use crate::fleet::{Fleet, ROVERS};
use crate::succession::AIR;

#[test]
#[should_panic(expected = "it has no ratchet")]
fn known_issue_an_upgraded_fleet_gets_a_ratchet_over_the_air() {
    let fleet = Fleet::unpacked("fenced-fleet-of-0.9.0");
    let after = "--after fleet/epoch-3 --out next --first-run 50";
    fleet.run(&format!("provision fleet/epoch-3/scenario {after} {AIR}"));
    fleet.give([0], "next --catch-up");
    assert!(
        keys_of(&fleet, 0, 4).ratchet().is_some(),
        "it has no ratchet"
    );
}

#[test]
#[should_panic(expected = "the theft is slow")]
fn known_issue_the_first_theft_after_an_upgrade_from_0_9_0_takes_three_runs() {
    let mut fleet = Fleet::unpacked("fenced-fleet-of-0.9.0");
    fleet.start_channel_of("fleet/epoch-3/scenario", "virtual");
    (0..21).for_each(|id| fleet.switch_on(id));
    ((0..21).filter(|id| ![3, 7].contains(id))).for_each(|id| fleet.await_epoch(id, 2));
    let run = fleet.play_until(13..60, |_| fleet.status(0)["last_commit"]["epoch"] == 3);
    let theft = fleet.change("stolen fleet 5");
    assert!(theft["first_run"] == run + 3, "the theft is slow");
}

#[test]
#[should_panic(expected = "every run aborts")]
fn known_issue_a_recovery_waits_for_no_added_rover_that_is_still_off() {
    let mut fleet = Fleet::huddled();
    fleet.write("new.csv", "x_m,y_m\n30,5\n");
    assert!(fleet.change("add fleet new.csv")["first_run"].as_u64() <= Some(4));
    fleet.play(1..=4);
    (4..ROVERS).for_each(|id| drop(fleet.stations.remove(&id)));
    fleet.play_through(5);
    for id in 4..ROVERS {
        fleet.erase(&format!("fleet/station-{id}/state"));
        fleet.start_station(id);
    }
    fleet.play(6..=9);
    assert!(fleet.result(0, 9)["count"] == ROVERS, "every run aborts");
}
