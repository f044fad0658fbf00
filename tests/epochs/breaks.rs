//! Changes that meet a break of the fence, a night or a rest.

use serde_json::{Value, json};

use crate::field::in_the_field;
use crate::fleet::{Fleet, ROVERS};

/// It stays with most of the fence.
const RELAY: usize = ROVERS + 6;

/// Adds a rover, which moves the runs to another part of the period. Returns the first run.
fn add_a_rover(fleet: &Fleet) -> u64 {
    fleet.write("new.csv", "x_m,y_m\n10,0\n");
    let line = format!("fleet add fleet new.csv --via fleet/station-{RELAY}");
    crate::common::json(fleet.dir(), &line)["first_run"]
        .as_u64()
        .unwrap()
}

#[test]
fn rovers_that_were_off_for_a_change_catch_up_though_they_are_most() {
    let mut fleet = in_the_field();
    (2..ROVERS).for_each(|id| drop(fleet.stations.remove(&id)));
    fleet.play_through(2);
    let first_run = add_a_rover(&fleet);
    fleet.play(3..=first_run);
    fleet.await_all_in(1);
    (2..ROVERS).for_each(|id| fleet.switch_on(id));
    (2..ROVERS).for_each(|id| fleet.await_epoch(id, 0));
    let runs = first_run + 1..first_run + 13;
    fleet.play_until(runs, |run| fleet.result(0, run)["count"] == ROVERS);
}

/// Posts would hear its timetable begin, and so learn that the side has a quorum of rovers.
#[test]
fn an_add_waits_on_the_side_that_commits_and_begins_on_both_after_a_heal() {
    let fleet = broken_between_quorum_and_relays();
    fleet.write("new.csv", "x_m,y_m\n400,0\n");
    fleet.change("add fleet new.csv");
    fleet.play(4..=8);
    assert!((4..=8).all(|run| fleet.result(0, run)["count"] == 10));
    assert_eq!([0, 20].map(|id| fleet.status(id)["epoch"].take()), [0, 0]);
    fleet.run("steer air heal");
    fleet.play_until(9..21, |run| {
        let result = fleet.result(0, run);
        let have_begun = [0, 20].map(|id| fleet.status(id)["epoch"].take()) == [1, 1];
        have_begun && result["count"] == 16 && result["relays_down"] == json!([])
    });
}

#[test]
fn a_resting_fleet_is_silent_between_its_runs_counts_every_input_and_reports_a_theft() {
    let fleet = in_the_field();
    fleet.change_scenario(|it| it.class.period_s = 1800);
    assert_eq!(fleet.change("apply fleet mesh")["first_run"], 4);
    fleet.play(2..=4);
    fleet.run("submit fleet/station-2 --add 1000");
    fleet.play(5..=9);
    for run in 4..=9 {
        let is_played = run % 3 == 0;
        assert_eq!(fleet.tap(run).is_empty(), !is_played, "run {run}");
        let sum = if is_played { json!(1255) } else { Value::Null };
        assert_eq!(fleet.result(5, run)["sum"], sum, "run {run}");
    }
    fleet.change("stolen fleet 3");
    fleet.play(10..=18);
    let sums = [12, 15, 18].map(|run| fleet.result(5, run)["sum"].take());
    assert_eq!(sums, [1255, 1255, 1255 - 8]);
}

/// After run 3. Station 0 is in the east, with a quorum of the 16 rovers. Relay 20 is in the west, with most relays.
fn broken_between_quorum_and_relays() -> Fleet {
    let mut fleet = Fleet::empty();
    fleet.run("generate canyon --stations 16 --faults 0 --bears 0.14 --out mesh");
    fleet.change_scenario(|it| {
        let mut spare = it.stations[16].clone();
        spare.place.x_m -= 100.0;
        it.stations.push(spare);
        it.fit_fence().unwrap();
    });
    fleet.run("provision mesh --out fleet");
    fleet.start("virtual");
    fleet.play(0..=1);
    let stations = fleet.scenario().stations;
    let west = Vec::from_iter((0..stations.len()).filter(|&id| stations[id].place.x_m < 310.0));
    let relays = west.iter().filter(|&&id| id >= 16).count();
    assert!(
        2 * relays > stations.len() - 16,
        "most relays are to be cut off"
    );
    let west = Vec::from_iter(west.iter().map(usize::to_string));
    fleet.run(&format!("steer air cut {}", west.join(" ")));
    fleet.play(2..=3);
    fleet
}

#[test]
fn a_theft_on_one_side_of_a_break_and_a_rival_on_the_other_end_in_one_epoch() {
    let fleet = broken_between_quorum_and_relays();
    fleet.run("provision mesh --out rival --after fleet --over-the-air --first-run 6");
    fleet.give([20], "rival");
    fleet.change("stolen fleet 15");
    fleet.play(4..=7);
    fleet.run("steer air heal");
    fleet.play(8..=20);
    let [west, east] = [20, 0].map(|id| fleet.status(id)["epoch"].take());
    assert_eq!(west, east);
    assert_eq!(fleet.result(0, 20)["count"], 15);
}

#[test]
fn a_theft_takes_force_on_the_side_that_commits_though_it_has_few_relays() {
    let fleet = broken_between_quorum_and_relays();
    fleet.change("stolen fleet 15");
    fleet.play(4..=6);
    assert_eq!(fleet.result(0, 6)["count"], 9);
    fleet.run("steer air heal");
    fleet.play_until(7..19, |run| fleet.result(0, run)["count"] == 15);
}

#[test]
fn the_hardware_of_a_change_that_has_lost_hears_that_it_is_shut_out() {
    let mut fleet = in_the_field();
    fleet.run("provision mesh --out lost --after fleet --over-the-air --first-run 40 --replace 5");
    fleet.give([0], "lost");
    fleet.play(2..=3);
    fleet.change("stolen fleet 3");
    fleet.stations.remove(&5);
    fleet.field_hardware(5, "lost");
    fleet.start_station(5);
    fleet.play(4..=10);
    for _ in 0..2 {
        assert!(fleet.alarms(5).contains("has lost to"));
        fleet.restart(5);
    }
}

#[test]
fn a_change_that_a_rover_has_kept_while_it_was_off_gives_way_to_a_theft() {
    let mut fleet = in_the_field();
    let safe = "--out stale --after fleet --over-the-air --first-run 4";
    fleet.run(&format!("provision mesh {safe}"));
    fleet.give([5], "stale");
    fleet.stations.remove(&5);
    fleet.play(2..=5);
    fleet.change("stolen fleet 3");
    fleet.start_station(5);
    fleet.play(6..=9);
    assert_eq!(fleet.result(0, 9)["sum"], 255 - 8);
}

#[test]
fn a_rover_that_is_two_epochs_behind_for_the_last_run_of_one_is_in_the_first_of_the_next() {
    let mut fleet = in_the_field();
    fleet.stations.remove(&7);
    let run = fleet.see_through(2, &fleet.change("stolen fleet 3"));
    fleet.change("stolen fleet 4");
    fleet.play_through(run + 1);
    fleet.start_station(7);
    fleet.play_through(run + 2);
    fleet.await_epoch(7, 2);
}
