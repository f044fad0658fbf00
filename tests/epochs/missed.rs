//! Stations that hold a later epoch, and lack the one that the fleet is in.

use quiet_mesh_testing::wait_until;

use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

/// Rover 3 was off while the fleet began `first`, and has since been given `second`, which is far off.
fn back_with_a_later_epoch(options: &str) -> Fleet {
    let mut fleet = Fleet::huddled();
    fleet.stations.remove(&3);
    fleet.make("first", "fleet", 6, AIR);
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
fn a_rover_that_holds_a_later_epoch_hears_the_one_that_has_begun() {
    for options in ["", AIR] {
        is_whole_and_waits_for_the_second(&back_with_a_later_epoch(options), 8);
    }
}

#[test]
fn a_rover_that_holds_a_later_epoch_catches_up_with_the_one_that_has_begun() {
    for options in ["", AIR] {
        let mut fleet = back_with_a_later_epoch(options);
        fleet.give([3], "first --catch-up");
        fleet.await_epoch(3, 1);
        fleet.restart(3);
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
fn a_round_by_hand_that_outlasts_a_waiting_epoch_costs_no_run() {
    for options in ["", AIR] {
        let fleet = Fleet::huddled();
        fleet.make("first", "fleet", 6, options);
        fleet.give(0..ROVERS, "first");
        fleet.make("second", "first", 2000, "");
        fleet.give(0..4, "second");
        fleet.play(1..=5);
        (0..ROVERS).for_each(|id| fleet.await_epoch(id, 1));
        fleet.play(6..=7);
        assert!((1..=7).all(|run| fleet.result(0, run)["count"] == ROVERS));
        fleet.give(4..ROVERS, "second");
        is_whole_and_waits_for_the_second(&fleet, 8);
    }
}

#[test]
fn an_announcement_enters_the_mesh_at_a_rover_that_has_yet_to_hear_the_fleet_s_epoch() {
    let fleet = Fleet::huddled();
    fleet.run("steer air cut 3");
    fleet.make("first", "fleet", 6, AIR);
    fleet.give([0], "first");
    fleet.play(1..=7);
    fleet.make("second", "first", 2000, AIR);
    fleet.give([3], "second");
    fleet.run("steer air heal");
    all_hear_the_second(&fleet);
}

#[test]
fn an_announcement_enters_the_mesh_at_no_rover_that_is_silent() {
    let fleet = Fleet::counted_fence();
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
fn an_epoch_that_was_cancelled_is_not_caught_up_with() {
    let fleet = Fleet::huddled();
    fleet.make("first", "fleet", 2000, AIR);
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
fn new_hardware_passes_on_no_epoch_that_the_fleet_was_never_given() {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 2, "--over-the-air --replace 7");
    fleet.refuses("rekey fleet/station-0 --from first", "too soon");
    fleet.field_hardware(7, "first");
    fleet.start_station(7);
    fleet.play(1..=20);
    assert_eq!(fleet.status(7)["epoch"], 1);
    (0..7).for_each(|id| assert_eq!(fleet.status(id)["epoch"], 0));
}

/// That release left no note of such an epoch in the folder before it.
#[test]
fn an_epoch_that_0_2_0_made_by_hand_gives_up_its_number() {
    let fleet = Fleet::fenced(&["census"]);
    fleet.make("wrong", "fleet", 3, "");
    let erased = fleet.roster("wrong").epoch;
    fleet.erase("wrong");
    for file in ["history", "history-link"] {
        std::fs::remove_file(fleet.dir().join("fleet").join(file)).unwrap();
    }
    fleet.make("right", "fleet", 20, "");
    assert!(
        fleet.roster("right").epoch > erased,
        "the number is given again"
    );
}

/// Each epoch puts the runs at another time, and the last has frames of another length.
#[test]
fn stations_that_were_away_for_several_changes_of_the_timing_catch_up_over_the_air() {
    for is_fenced in [false, true] {
        let mut fleet = match is_fenced {
            true => Fleet::unprovisioned_fence(&["census"]),
            false => Fleet::unprovisioned_huddle(),
        };
        fleet.change_scenario(|it| it.class.period_s = 600);
        fleet.run("provision mesh --out fleet --unfenced");
        fleet.count_each();
        let away = [3, fleet.stations.len() - 1];
        fleet.run("submit fleet/station-3 --add 1000");
        fleet.stations.retain(|id, _| !away.contains(id));
        let retire = format!("{AIR} --retire {}", away[1] - 1);
        let names = ["fleet", "first", "second", "third"];
        for (epoch, period_s, options) in [(1, 300, AIR), (2, 1200, &retire), (3, 600, AIR)] {
            fleet.change_scenario(|it| {
                it.class.period_s = period_s;
                it.algorithms.extend((epoch == 3).then(|| "max".into()));
            });
            let (first_run, options) =
                (8 * epoch as u64, format!("{options} --via fleet/station-0"));
            fleet.make(names[epoch], names[epoch - 1], first_run, &options);
            fleet.give([0], names[epoch]);
            fleet.play(first_run - 7..=first_run - 1);
            fleet
                .stations
                .retain(|&id, _| epoch < 2 || id != away[1] - 1);
            fleet.await_all_in(epoch as u32);
            fleet.play_through(first_run);
        }
        away.iter().for_each(|&id| fleet.switch_on(id));
        fleet.play_until(25..65, |run| {
            away.iter().all(|&id| fleet.status(id)["epoch"] == 3)
                && fleet.result(0, run)["season_sum"] == 1255
        });
    }
}

#[test]
fn on_the_real_clock_a_rover_that_has_missed_a_longer_period_ends_every_run() {
    let mut fleet = Fleet::provision("one-speaker");
    fleet.change_scenario(|it| it.class.period_s = 2);
    fleet.make("next", "fleet", 1, "--share-air");
    fleet.give((0..8).filter(|&id| id != 5), "next");
    fleet.start("real");
    fleet.play(0..=6);
    quiet_mesh_testing::wait_until(|| fleet.status(5)["last_run"].as_u64() >= Some(6));
    assert!(fleet.result(5, 6).is_null());
}

#[test]
fn a_rover_that_was_out_of_reach_when_the_period_became_shorter_catches_up() {
    let fleet = crate::field::in_the_field();
    fleet.run("steer air cut 3");
    fleet.change_scenario(|it| it.class.period_s = 60);
    fleet.announce(5, "--via fleet/station-0");
    fleet.play(2..=9);
    fleet.run("steer air heal");
    fleet.play_until(10..20, |run| fleet.result(0, run)["count"] == ROVERS);
}

#[test]
fn a_shorter_period_that_begins_late_goes_on_from_the_time_that_the_fleet_has_reached() {
    let fleet = crate::field::in_the_field();
    fleet.change_scenario(|it| it.class.period_s = 60);
    fleet.announce(5, "--via fleet/station-0");
    fleet.run("steer air cut 0");
    fleet.play(2..=7);
    fleet.run("steer air heal");
    fleet.play_until(8..11, |_| fleet.status(1)["epoch"] == 1);
    wait_until(|| fleet.status(1)["clock"]["run"].as_u64() > Some(20));
    let next = fleet.status(1)["clock"]["run"].as_u64().unwrap() + 1;
    fleet.play_until(next..next + 3, |run| {
        fleet.result(1, run)["count"] == ROVERS
    });
}

#[test]
fn with_no_fence_an_epoch_that_spreads_late_costs_no_run() {
    let fleet = Fleet::huddled();
    fleet.run("steer air cut 0");
    fleet.announce(5, "");
    fleet.play(1..=5);
    fleet.run("steer air heal");
    fleet.play_until(6..12, |run| {
        assert_eq!(fleet.result(1, run)["follows"], run - 1, "run {run}");
        fleet.status(1)["last_commit"]["epoch"] == 1
    });
}
