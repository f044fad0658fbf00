//! Known issues of epochs and keys. Each fails at its last assertion, whose words it expects.

use serde_json::json;

use crate::erasure::keys_of;
use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

#[test]
#[should_panic(expected = "it begins the epoch alone")]
fn known_issue_a_station_that_is_cut_off_with_a_longer_period_stays_with_its_fleet() {
    let fleet = Fleet::huddled();
    fleet.change_scenario(|it| it.class.period_s = 1200);
    fleet.announce(5, "");
    fleet.run("steer air cut 0");
    fleet.play(1..=5);
    assert_eq!(fleet.status(1)["epoch"], 0);
    assert!(fleet.status(0)["epoch"] == 0, "it begins the epoch alone");
}

#[test]
#[should_panic(expected = "it keeps old keys")]
fn known_issue_on_the_virtual_clock_a_stray_that_missed_a_shorter_period_erases_its_keys() {
    let fleet = Fleet::huddled();
    fleet.run("steer air cut 1");
    fleet.change_scenario(|it| it.class.period_s = 300);
    fleet.announce(5, "");
    fleet.play(1..=11);
    fleet.client(1).reload().unwrap();
    // The fleet's run 11 starts with the stray's run 8.
    assert!(keys_of(&fleet, 1, 0).run() >= 8, "it keeps old keys");
}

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
#[should_panic(expected = "the theft is refused")]
fn known_issue_an_erased_doubling_blocks_no_theft() {
    let fleet = Fleet::huddled();
    fleet.change_scenario(|it| {
        (0..2).for_each(|_| it.stations.extend_from_within(..ROVERS));
        (it.class.stations, it.class.max_degree) = (3 * ROVERS, 24);
    });
    fleet.make("draft", "fleet", 3, AIR);
    fleet.erase("draft");
    let output = crate::common::run(fleet.dir(), &format!("fleet stolen fleet 3 {VIA}"));
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(
        output.status.success() || error.contains("quorum"),
        "{error}"
    );
    assert!(output.status.success(), "the theft is refused");
}

#[test]
#[should_panic(expected = "every run aborts")]
fn known_issue_a_recovery_waits_for_no_added_rover_that_is_still_off() {
    let mut fleet = in_the_field();
    fleet.write("new.csv", "x_m,y_m\n300,5\n");
    fleet.change("add fleet new.csv");
    fleet.play(2..=4);
    (4..ROVERS).for_each(|id| drop(fleet.stations.remove(&id)));
    fleet.play_through(5);
    for id in 4..ROVERS {
        fleet.erase(&format!("fleet/station-{id}/state"));
        fleet.start_station(id);
    }
    fleet.play(6..=9);
    assert!(fleet.result(0, 9)["count"] == ROVERS, "every run aborts");
}

#[test]
#[should_panic(expected = "the image stays out")]
fn known_issue_an_image_from_before_a_move_catches_up_over_the_air() {
    let mut fleet = in_the_field();
    fleet.copy("fleet/station-7", "image");
    let place = fleet.scenario().stations[ROVERS].place;
    let survey = format!("id,x_m,y_m\n{ROVERS},{},{}\n", place.x_m + 2.0, place.y_m);
    fleet.write("built.csv", &survey);
    let run = fleet.see_through(2, &fleet.change("move fleet --built built.csv"));
    let run = fleet.see_through(run + 1, &fleet.change("stolen fleet 3"));
    fleet.stations.remove(&7);
    fleet.erase("fleet/station-7");
    fleet.rename("image", "fleet/station-7");
    fleet.switch_on(7);
    let is_out = || fleet.alarms(7).contains("has missed the epoch");
    fleet.play_until(run + 1..run + 20, |run| {
        is_out() || fleet.result(0, run)["count"] == json!(ROVERS - 1)
    });
    assert!(!is_out(), "the image stays out");
}

#[test]
#[should_panic(expected = "the theft is slow")]
fn known_issue_a_theft_that_overtakes_a_move_of_many_relays_takes_three_runs() {
    let mut fleet = Fleet::empty();
    let canyon = quiet_mesh_scenario::generate::fenced_canyon(ROVERS, 20_000.0, 1);
    canyon.save(fleet.dir().join("mesh")).unwrap();
    fleet.run("provision mesh --out fleet");
    fleet.start_channel("virtual");
    fleet.start_station(0);
    let rows = (canyon.fence().unwrap().stations.into_iter())
        .map(|it| format!("{},{},{}\n", it.id, it.place().x_m + 1.0, it.place().y_m));
    fleet.write(
        "built.csv",
        &format!("id,x_m,y_m\n{}", String::from_iter(rows)),
    );
    fleet.change("move fleet --built built.csv");
    assert!(
        fleet.change("stolen fleet 3")["first_run"] == 2,
        "the theft is slow"
    );
}
