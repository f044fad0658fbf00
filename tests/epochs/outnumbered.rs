//! An announcement that takes back an epoch with twice the rovers, and never commits if that has.

use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

const FIRST_RUN: u64 = 16;
const GIVE: &str = "rekey fleet/station-0 --from right";

/// The old rovers have begun the epoch `wrong`, which `right` takes back. The added ones are off.
fn doubled() -> Fleet {
    let mut fleet = Fleet::huddled();
    let scenario = fleet.scenario();
    fleet.change_scenario(|it| {
        it.stations = [&it.stations[..]; 2].concat();
        (it.class.stations, it.class.max_degree) = (2 * ROVERS, 2 * ROVERS);
    });
    fleet.make("wrong", "fleet", 1, AIR);
    fleet.stations.clear();
    fleet.give(0..ROVERS, "wrong/announcement --catch-up");
    for id in ROVERS..2 * ROVERS {
        let [from, to] = ["wrong", "fleet"].map(|it| format!("{it}/station-{id}"));
        fleet.rename(&from, &to);
    }
    fleet.start_channel("virtual");
    (0..ROVERS).for_each(|id| fleet.start_station(id));
    (0..ROVERS).for_each(|id| fleet.await_epoch(id, 1));
    fleet.erase("wrong");
    let doubled = fleet.scenario();
    fleet.change_scenario(|it| *it = scenario);
    fleet.make("right", "fleet", FIRST_RUN, AIR);
    fleet.change_scenario(|it| *it = doubled);
    fleet
}

fn start_added_rovers(fleet: &mut Fleet) {
    (ROVERS..2 * ROVERS).for_each(|id| fleet.start_station(id));
    fleet.play_through(4);
    assert!(!fleet.result(1, 4).is_null());
}

/// The sum in the first runs of `right`.
fn sum_after_the_change(fleet: &mut Fleet, next_run: u64) -> Option<u64> {
    fleet.play(next_run..=FIRST_RUN - 1);
    fleet.stations.clear();
    fleet.change_scenario(|it| {
        it.stations.truncate(ROVERS);
        it.class.stations = ROVERS;
    });
    fleet.start("virtual");
    (0..ROVERS).for_each(|id| fleet.await_epoch(id, 2));
    fleet.play(FIRST_RUN..=FIRST_RUN + 4);
    fleet.result(0, FIRST_RUN + 4)["sum"].as_u64()
}

#[test]
fn a_rover_that_has_missed_the_runs_of_the_larger_epoch_does_not_pass_its_replacement_on() {
    let mut fleet = doubled();
    fleet.run("steer air cut 0");
    start_added_rovers(&mut fleet);
    fleet.refuses(GIVE, "cannot tell");
    let said = fleet.run(&format!("{GIVE} --catch-up"));
    assert!(said.contains("keeps it to itself"), "{said}");
    fleet.run("steer air heal");
    fleet.play(5..=FIRST_RUN - 2);
    assert!((1..ROVERS).all(|id| fleet.status(id)["next_epoch"].is_null()));
}

#[test]
fn a_rover_that_sees_the_larger_epoch_stall_passes_its_replacement_on() {
    let mut fleet = doubled();
    fleet.play_through(1);
    fleet.run(GIVE);
    assert_eq!(sum_after_the_change(&mut fleet, 2), Some(255));
}

#[test]
#[should_panic(expected = "the replacement never commits")]
fn known_issue_an_epoch_with_many_new_rovers_first_commits_while_its_replacement_waits() {
    let mut fleet = doubled();
    fleet.play_through(1);
    fleet.run(GIVE);
    start_added_rovers(&mut fleet);
    let sum = sum_after_the_change(&mut fleet, 5);
    assert_eq!(sum, Some(255), "the replacement never commits");
}
