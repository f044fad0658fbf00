//! Stations that hold a later epoch, and lack the one that the fleet is in.

use std::ops::{Range, RangeInclusive};

use crate::common::run;
use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

/// Rover 3 was off while the fleet began `first`, and has since been given `second`, which is far off.
fn back_with_a_later_epoch(options: &str) -> Fleet {
    back_after(AIR, options)
}

fn back_after(first_s_options: &str, options: &str) -> Fleet {
    let mut fleet = Fleet::huddled();
    fleet.stations.remove(&3);
    fleet.make("first", "fleet", 6, first_s_options);
    fleet.give([0], "first");
    fleet.play(1..=7);
    fleet.make("second", "first", 2000, options);
    fleet.give(0..ROVERS, "second --catch-up");
    fleet.start_station(3);
    fleet.await_epoch(3, 0);
    fleet
}

fn is_whole_and_waits_for_the_second(fleet: &Fleet, next_run: u64) {
    fleet.play_until(next_run..next_run + 30, |run| {
        fleet.result(0, run)["count"] == ROVERS
    });
    assert!((0..ROVERS).all(|id| fleet.status(id)["next_epoch"]["epoch"] == 2));
}

#[test]
fn a_rover_that_holds_a_later_epoch_hears_the_one_that_has_committed() {
    for options in ["--has-committed", "--has-committed --over-the-air"] {
        is_whole_and_waits_for_the_second(&back_with_a_later_epoch(options), 8);
    }
}

#[test]
fn a_rover_that_holds_a_later_epoch_catches_up_with_the_one_that_has_begun() {
    for options in ["", AIR] {
        let mut fleet = back_with_a_later_epoch(options);
        fleet.give([3], "first --catch-up");
        fleet.await_epoch(3, 1);
        fleet.stations.remove(&3);
        fleet.start_station(3);
        is_whole_and_waits_for_the_second(&fleet, 8);
    }
}

#[test]
fn a_rover_that_holds_the_take_back_of_the_epoch_in_force_catches_up_with_that_epoch() {
    for options in ["", AIR] {
        let mut fleet = Fleet::huddled();
        fleet.stations.remove(&3);
        fleet.make("first", "fleet", 6, AIR);
        fleet.give([0], "first");
        fleet.play(1..=7);
        fleet.rename("first/announcement", "missed");
        fleet.erase("first");
        fleet.make("second", "fleet", 2000, options);
        fleet.give(0..ROVERS, "second --catch-up");
        fleet.start_station(3);
        fleet.await_epoch(3, 0);
        fleet.give([3], "missed --catch-up");
        is_whole_and_waits_for_the_second(&fleet, 8);
    }
}

#[test]
fn a_round_by_hand_that_outlasts_a_waiting_epoch_is_warned_of_and_can_be_mended() {
    let fleet = Fleet::huddled();
    fleet.make("first", "fleet", 6, AIR);
    fleet.give([0], "first");
    fleet.play(1..=4);
    let said = fleet.run("provision mesh --out second --after first --first-run 2000");
    assert!(said.contains("every station before run 6"), "{said}");
    for id in 0..4 {
        let line = format!("rekey fleet/station-{id} --from second");
        let said = String::from_utf8(run(fleet.dir(), &line).stderr).unwrap();
        assert!(said.contains("not reached by run 6"), "{said}");
    }
    fleet.refuses(
        "rekey fleet/station-0 --from first --catch-up",
        "does not come after",
    );
    fleet.play(5..=7);
    assert!(fleet.result(0, 7).is_null());
    fleet.give(4..ROVERS, "second");
    fleet.give(0..4, "first --catch-up");
    is_whole_and_waits_for_the_second(&fleet, 8);
}

#[test]
fn an_announcement_enters_the_mesh_at_no_rover_that_has_yet_to_hear_the_fleet_s_epoch() {
    let fleet = Fleet::huddled();
    fleet.run("steer air cut 3");
    fleet.make("first", "fleet", 6, AIR);
    fleet.give([0], "first");
    fleet.play(1..=7);
    fleet.make("second", "first", 2000, AIR);
    fleet.refuses("rekey fleet/station-3 --from second", "lacks epoch 1");
    fleet.run("steer air heal");
    fleet.give([0], "second");
    all_hear_the_second(&fleet);
}

#[test]
fn an_announcement_enters_the_mesh_at_no_rover_that_is_silent() {
    let mut fleet = Fleet::fenced(&["census"]);
    fleet.count_each();
    fleet.run("steer air cut 3");
    fleet.play(1..=2);
    fleet.make("first", "fleet", 2000, AIR);
    fleet.refuses("rekey fleet/station-3 --from first", "is silent");
    fleet.run("steer air heal");
    fleet.play(3..=4);
    fleet.give([3], "first");
    fleet.play_until(5..35, |_| fleet.status(0)["next_epoch"]["epoch"] == 1);
}

#[test]
fn a_rover_that_is_with_the_fleet_takes_the_successor_of_an_epoch_that_none_was_given() {
    let fleet = Fleet::huddled();
    fleet.make("first", "fleet", 2, AIR);
    fleet.play(1..=7);
    fleet.make("second", "first", 2000, AIR);
    fleet.give([3], "second");
    all_hear_the_second(&fleet);
}

fn all_hear_the_second(fleet: &Fleet) {
    let has_it = |id| fleet.status(id)["next_epoch"]["epoch"] == 2;
    let run = fleet.play_until(8..38, |_| (0..ROVERS).all(has_it));
    is_whole_and_waits_for_the_second(fleet, run + 1);
}

#[test]
fn an_epoch_that_was_put_off_in_time_is_not_caught_up_with() {
    let fleet = Fleet::huddled();
    fleet.make("first", "fleet", 3, AIR);
    fleet.make("second", "first", 2000, "");
    fleet.give(0..ROVERS, "second");
    fleet.play(1..=4);
    fleet.refuses(
        "rekey fleet/station-0 --from first --catch-up",
        "does not come after",
    );
}

#[test]
fn an_operator_key_that_was_replaced_signs_no_epoch_in_the_place_of_a_missed_one() {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 3, AIR);
    fleet.make("second", "first", 2000, "--has-committed");
    fleet.stations.remove(&3);
    fleet.give([3], "second");
    ["first", "second"]
        .iter()
        .for_each(|it| fleet.rename(it, &format!("safe/{it}")));
    for file in ["history", "history-link"] {
        drop(std::fs::remove_file(fleet.dir().join("fleet").join(file)));
    }
    fleet.make("forged", "fleet", 3, AIR);
    let line = "rekey fleet/station-3 --from forged --catch-up";
    fleet.refuses(line, "was not signed");
    fleet.give([3], "safe/first --catch-up");
}

#[test]
#[should_panic(expected = "the fleet is split")]
fn known_issue_a_round_by_hand_that_outlasts_a_waiting_epoch_costs_no_run() {
    let fleet = Fleet::huddled();
    fleet.make("first", "fleet", 3, "");
    fleet.give(0..ROVERS, "first");
    fleet.make("second", "first", 2000, "");
    fleet.give(0..4, "second");
    fleet.play(1..=4);
    fleet.give(4..ROVERS, "second");
    fleet.play(5..=6);
    assert!(!fleet.result(0, 6).is_null(), "the fleet is split");
}

#[test]
fn a_rover_that_holds_a_later_epoch_hears_the_one_that_has_begun() {
    for options in ["", AIR] {
        is_whole_and_waits_for_the_second(&back_with_a_later_epoch(options), 8);
    }
}

#[test]
fn a_rover_and_a_relay_that_hold_a_later_epoch_hear_the_one_that_their_fence_has_begun() {
    let mut fleet = Fleet::fenced(&["census"]);
    fleet.count_each();
    let away = [3, ROVERS];
    away.iter().for_each(|id| drop(fleet.stations.remove(id)));
    fleet.make("first", "fleet", 12, AIR);
    fleet.give(fleet.stations.keys().copied(), "first");
    fleet.play(1..=13);
    fleet.await_epoch(0, 1);
    fleet.make("second", "first", 2000, "");
    fleet.give(0..fleet.scenario().stations.len(), "second");
    for id in away {
        fleet.start_station(id);
        fleet.await_epoch(id, 0);
    }
    let has_it = |&id: &usize| fleet.status(id)["epoch"] == 1;
    let run = fleet.play_until(14..54, |_| away.iter().all(has_it));
    is_whole_and_waits_for_the_second(&fleet, run + 1);
}

/// A round by hand with `second` has `reached` some rovers by run 6, in which `first` begins. Run 5 is over.
fn put_off_at(reached: Range<usize>, options: &str) -> Fleet {
    let fleet = Fleet::huddled();
    fleet.make("first", "fleet", 6, format!("{AIR} {options}").trim());
    fleet.give([0], "first");
    fleet.play(1..=4);
    fleet.make("second", "first", 2000, "");
    fleet.give(reached, "second");
    fleet.play_through(5);
    fleet
}

#[test]
fn rovers_that_lose_the_fleet_to_an_epoch_that_was_put_off_too_late_follow_it() {
    for reached in [2, 4] {
        let fleet = put_off_at(0..reached, "");
        fleet.play_through(6);
        fleet.give(reached..ROVERS, "second");
        is_whole_and_waits_for_the_second(&fleet, 7);
    }
}

fn stay_in_epoch_0(fleet: &Fleet, ids: Range<usize>, runs: RangeInclusive<u64>) {
    fleet.play(runs);
    for status in ids.map(|id| fleet.status(id)) {
        assert_eq!(status["epoch"], 0);
        assert!(!status["alarms"].to_string().contains("announcement"));
    }
}

#[test]
fn one_rover_that_begins_an_epoch_which_was_put_off_draws_none_that_has_played_without_it() {
    let mut fleet = put_off_at(0..7, "");
    stay_in_epoch_0(&fleet, 0..7, 6..=10);
    assert_eq!(fleet.status(7)["epoch"], 1);
    fleet.stations.retain(|id, _| [0, 7].contains(id));
    stay_in_epoch_0(&fleet, 0..1, 11..=30);
}

#[test]
fn a_rover_that_has_put_an_epoch_off_and_starts_first_after_a_night_follows_no_straggler() {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 8, AIR);
    fleet.give([0], "first");
    fleet.play(1..=4);
    fleet.make("second", "first", 2000, "");
    fleet.give(0..7, "second");
    fleet.stations.retain(|&id, _| id == 7);
    fleet.play(5..=9);
    fleet.start_station(0);
    fleet.await_epoch(0, 0);
    stay_in_epoch_0(&fleet, 0..1, 10..=30);
    assert_eq!(fleet.status(7)["epoch"], 1);
}

#[test]
fn the_first_rovers_to_start_follow_no_straggler_into_an_epoch_that_was_overtaken() {
    let mut fleet = Fleet::huddled();
    fleet.run("steer air cut 7");
    fleet.make("first", "fleet", 8, AIR);
    fleet.give([7], "first");
    fleet.make("second", "first", 2000, AIR);
    fleet.give([0], "second");
    fleet.play(1..=4);
    assert_eq!(fleet.status(1)["next_epoch"]["epoch"], 2);
    fleet.stations.retain(|&id, _| id == 7);
    fleet.play(5..=9);
    fleet.run("steer air heal");
    for id in 0..2 {
        fleet.start_station(id);
        fleet.await_epoch(id, 0);
    }
    stay_in_epoch_0(&fleet, 0..2, 10..=30);
    assert_eq!(fleet.status(7)["epoch"], 1);
}

#[test]
fn new_hardware_passes_on_no_epoch_that_the_fleet_was_never_given() {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 2, "--over-the-air --replace 7");
    fleet.refuses("rekey fleet/station-0 --from first", "too soon");
    fleet.stations.remove(&7);
    fleet.erase("fleet/station-7");
    fleet.rename("first/station-7", "fleet/station-7");
    fleet.start_station(7);
    stay_in_epoch_0(&fleet, 0..7, 1..=20);
    assert_eq!(fleet.status(7)["epoch"], 1);
}

#[test]
fn rovers_that_are_most_of_the_fleet_but_no_quorum_follow_the_rest() {
    let mut fleet = Fleet::unprovisioned_huddle();
    fleet.change_scenario(|it| {
        it.stations.push(it.stations[7].clone());
        it.class.stations += 1;
    });
    fleet.run("provision mesh --out fleet --unfenced");
    fleet.count_each();
    assert_eq!(fleet.status(0)["quorum"], 6);
    fleet.make("first", "fleet", 6, AIR);
    fleet.give([0], "first");
    fleet.play(1..=4);
    fleet.make("second", "first", 2000, "");
    fleet.give(0..5, "second");
    fleet.play_until(5..25, |run| run > 6 && fleet.result(0, run)["count"] == 9);
}

#[test]
fn no_rover_follows_others_into_a_season_that_was_put_off() {
    stay_in_epoch_0(&put_off_at(0..4, "--new-season"), 0..4, 6..=20);
}

#[test]
#[should_panic(expected = "it never joins the epoch in force")]
fn known_issue_a_rover_that_holds_a_later_epoch_hears_a_season_that_has_begun() {
    let fleet = back_after(&format!("{AIR} --new-season"), AIR);
    fleet.play(8..=20);
    let epoch = &fleet.status(3)["epoch"];
    assert_eq!(epoch, 1, "it never joins the epoch in force");
}
