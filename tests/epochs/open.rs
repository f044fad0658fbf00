//! Known issues of epochs and keys. Each fails at its last assertion, whose words it expects.

use crate::erasure::keys_of;
use crate::fleet::Fleet;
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
