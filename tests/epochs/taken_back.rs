//! Fleets of which some stations miss the news of an epoch, or of its being taken back.

use quiet_mesh_client::{Fate, Submission};
use serde_json::{Value, json};

use crate::common::run;
use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

impl Fleet {
    fn takes_inputs(&self, id: usize) -> bool {
        let line = format!("submit fleet/station-{id} --add 0");
        run(self.dir(), &line).status.success()
    }
}

#[test]
fn rovers_that_begin_an_epoch_that_was_taken_back_are_the_only_ones_to_commit() {
    let mut fleet = Fleet::huddled();
    // Its five rovers have a quorum of four, and the fleet's eight one of five.
    fleet.make("wrong", "fleet", 10, "--over-the-air --retire 0 1 2");
    fleet.give(3..ROVERS, "wrong");
    fleet.run("steer air cut 0 1 2");
    fleet.erase("wrong");
    fleet.make("right", "fleet", 10, AIR);
    fleet.give(0..3, "right");
    fleet.play(1..=12);
    assert_eq!(fleet.result(7, 12)["count"], 5);
    fleet.run("submit fleet/station-7 --add 1000");
    fleet.play(13..=13);
    // With two of them, the others have a quorum of their own roster, but too few of that one.
    fleet.run("steer air cut 0 1 2 3 4");
    let joined = fleet.play_until(14..54, |_| {
        [3, 4].iter().all(|&id| fleet.status(id)["epoch"] == 2)
    });
    fleet.play(joined + 1..=joined + 3);
    assert_eq!(fleet.result(0, joined + 3), Value::Null);
    fleet.run("steer air heal");
    fleet.restart(7);
    fleet.play_until(joined + 4..joined + 44, |run| {
        fleet.result(0, run)["sum"] == 1255
    });
}

#[test]
fn taking_back_an_epoch_with_many_new_rovers_costs_no_run() {
    let fleet = Fleet::huddled();
    let scenario = fleet.scenario();
    fleet.change_scenario(|it| {
        it.stations = [&it.stations[..]; 3].concat();
        it.class.stations *= 3;
    });
    fleet.make("wrong", "fleet", 10, AIR);
    fleet.give([0], "wrong");
    fleet.erase("wrong");
    fleet.change_scenario(|it| *it = scenario);
    fleet.make("right", "fleet", 10, AIR);
    fleet.give([0], "right");
    fleet.play(1..=10);
    assert_eq!(fleet.result(0, 10)["sum"], 255);
}

/// The added rovers are switched on before the first step is made, while it waits, or never.
#[test]
fn a_doubling_is_undone_in_two_steps_that_lose_no_run() {
    for on_before in [1, 4, u64::MAX] {
        let mut fleet = Fleet::huddled();
        fleet.copy("mesh", "small");
        fleet.change_scenario(|it| {
            it.stations = [&it.stations[..]; 2].concat();
            (it.class.stations, it.class.max_degree) = (2 * ROVERS, 2 * ROVERS);
        });
        fleet.make("wrong", "fleet", 1, AIR);
        fleet.give(0..ROVERS, "wrong/announcement --catch-up");
        fleet.start_channel("virtual");
        for run in 1..=16 {
            for id in (ROVERS..2 * ROVERS).filter(|_| run == on_before) {
                fleet.field_hardware(id, "wrong");
                fleet.start_station(id);
            }
            (0..ROVERS).for_each(|id| {
                fleet.await_epoch(id, 1 + u32::from(run >= 9) + u32::from(run >= 16))
            });
            if run == 4 {
                fleet.refuses(
                    "provision small --out right --after fleet --first-run 9",
                    "keep 1 more",
                );
                fleet.make(
                    "most",
                    "wrong",
                    9,
                    "--over-the-air --retire 9,10,11,12,13,14,15",
                );
                fleet.give([0], "most");
            } else if run == 11 {
                let line = "provision mesh --out rest --after most --first-run 16 --over-the-air --retire 8";
                fleet.refuses(line, "--via");
                fleet.run(&format!("{line} --via fleet/station-0"));
                fleet.give([0], "rest");
            }
            fleet.play_through(run);
            assert_eq!(fleet.result(0, run)["sum"], 255, "run {run} of {on_before}");
        }
    }
}

#[test]
fn a_rover_that_was_away_leaves_an_epoch_that_was_taken_back_and_its_field() {
    let mut fleet = Fleet::huddled();
    fleet.change_scenario(|it| it.algorithms.push("max".into()));
    fleet.make("wrong", "fleet", 10, AIR);
    fleet.stations.remove(&7);
    fleet.give([7], "wrong --catch-up");
    fleet.erase("wrong");
    fleet.change_scenario(|it| it.algorithms.truncate(1));
    fleet.make("right", "fleet", 10, AIR);
    fleet.give([0], "right");
    fleet.play(1..=11);
    fleet.start_station(7);
    quiet_mesh_testing::wait_until(|| fleet.status(7)["epoch"] == 1);
    fleet.give([7], "right --catch-up");
    fleet.await_epoch(7, 2);
    fleet.restart(7);
    fleet.play_until(12..20, |run| fleet.result(0, run)["sum"] == 255);
}

#[test]
fn an_input_to_a_field_that_only_a_taken_back_epoch_had_is_kept() {
    let mut fleet = Fleet::huddled();
    let with = |fleet: &Fleet, algorithms: &[&str]| {
        let algorithms = algorithms.iter().map(ToString::to_string).collect();
        fleet.change_scenario(|it| it.algorithms = algorithms);
    };
    with(&fleet, &["census", "max:ore_tally"]);
    fleet.make("wrong", "fleet", 10, AIR);
    fleet.give([0], "wrong");
    fleet.play(1..=10);
    fleet.run("submit fleet/station-2 --field ore_tally --add 70");
    fleet.erase("wrong");
    with(&fleet, &["census"]);
    fleet.make("right", "fleet", 20, AIR);
    fleet.give([0], "right");
    fleet.play(11..=19);
    fleet.restart(2);
    fleet.play(20..=22);
    let result = fleet.result(0, 22);
    assert_eq!(
        json!([result["sum"], result["max:ore_tally"]]),
        json!([255, null])
    );

    with(&fleet, &["census", "max:ore_tally"]);
    fleet.make("again", "right", 32, AIR);
    fleet.give([0], "again");
    fleet.play(23..=32);
    assert_eq!(fleet.result(0, 32)["max:ore_tally"]["value"], 70);
}

#[test]
fn the_tally_of_a_rover_that_only_a_taken_back_epoch_had_is_kept() {
    for mut fleet in [Fleet::provision("one-speaker"), Fleet::fenced(&["census"])] {
        fleet.count_each();
        let (scenario, new) = (fleet.scenario(), fleet.scenario().stations.len());
        fleet.change_scenario(|it| {
            it.stations.push(it.stations[7].clone());
            it.class.stations += 1;
        });
        fleet.make("wrong", "fleet", 1, "--share-air");
        fleet.give(0..new, "wrong");
        fleet.field_hardware(new, "wrong");
        fleet.stations.clear();
        fleet.start("virtual");
        fleet.play(1..=1);
        fleet.run(&format!("submit fleet/station-{new} --add 1000"));
        let run = fleet.play_until(2..20, |run| fleet.result(0, run)["sum"] == 1255);

        fleet.erase("wrong");
        fleet.change_scenario(|it| *it = scenario);
        fleet.make("right", "fleet", run + 1, "--share-air");
        fleet.give(0..new, "right");
        fleet.stations.clear();
        fleet.start("virtual");
        let run = fleet.play_until(run + 1..run + 20, |run| fleet.result(0, run)["sum"] == 255);
        assert_eq!(fleet.result(0, run)["season_sum"], 1255);
    }
}

#[test]
fn a_rover_plays_on_with_an_order_to_one_that_only_a_taken_back_epoch_had() {
    let mut fleet = Fleet::unprovisioned_huddle();
    fleet.change_scenario(|it| it.algorithms = vec!["census".into(), "orders:40".into()]);
    fleet.run("provision mesh --out fleet --unfenced");
    fleet.count_each();
    let scenario = fleet.scenario();
    fleet.change_scenario(|it| {
        it.stations.push(it.stations[7].clone());
        it.class.stations += 1;
    });
    let begin = |fleet: &mut Fleet, out: &str, epoch, first_run| {
        fleet.make(out, "fleet", first_run, "");
        fleet.give(0..ROVERS, out);
        fleet.start_channel("virtual");
        (0..ROVERS).for_each(|id| fleet.await_epoch(id, epoch));
    };
    begin(&mut fleet, "wrong", 1, 1);
    fleet.run(&format!("order fleet/station-3 hello --to {ROVERS}"));
    let has_order = |run| fleet.result(3, run)["orders"][0]["text"] == "hello";
    let run = fleet.play_until(1..9, has_order);

    fleet.erase("wrong");
    fleet.change_scenario(|it| *it = scenario);
    begin(&mut fleet, "right", 2, run + 1);
    fleet.play(run + 1..=run + 4);
    assert_eq!(fleet.result(0, run + 4)["sum"], 255);
}

#[test]
fn a_new_season_begins_though_an_earlier_one_that_was_taken_back_did() {
    let fleet = Fleet::huddled();
    fleet.make("wrong", "fleet", 10, "--over-the-air --new-season");
    fleet.give([0], "wrong");
    fleet.play(1..=11);
    fleet.run("submit fleet/station-1 --add 1000");
    fleet.erase("wrong");
    fleet.make("right", "fleet", 21, "--over-the-air --new-season");
    fleet.give([0], "right");
    fleet.play(12..=22);
    assert_eq!(fleet.result(0, 20)["season_sum"], 1000);
    assert_eq!(fleet.result(0, 22)["season_sum"], 0);
}

#[test]
fn a_rover_that_a_later_epoch_retires_stays_with_the_fleet_until_then_and_no_longer() {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 12, AIR);
    fleet.give([0, 4], "first");
    fleet.make("second", "first", 16, "--over-the-air --retire 4");
    fleet.give([0], "second");
    fleet.play(1..=15);
    assert_eq!(fleet.result(4, 15)["count"], ROVERS);
    fleet.play(16..=17);
    assert!(!fleet.takes_inputs(4));
    fleet.restart(4);
    assert!(!fleet.takes_inputs(4) && fleet.takes_inputs(5));
    assert_eq!(fleet.status(4)["epoch"], 1);
    fleet.make("third", "second", 500, AIR);
    fleet.refuses("rekey fleet/station-4 --from third/announcement", "retired");
    fleet.restart(4);
    assert!(!fleet.takes_inputs(4));
}

#[test]
fn an_epoch_over_the_air_is_taken_back_while_one_by_hand_waits() {
    let fleet = Fleet::provision("one-speaker");
    fleet.make("hand", "fleet", 40, "");
    fleet.give([0], "hand");
    for (out, first_run) in [("typo", 3000), ("right", 30)] {
        fleet.make(out, "hand", first_run, AIR);
        fleet.give([0], out);
        fleet.erase(out);
    }
}

#[test]
fn a_later_epoch_leaves_a_stopped_station_the_one_that_the_fleet_has_begun() {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 10, AIR);
    fleet.give([0, 6, 7], "first");
    for id in [6, 7] {
        fleet.stations.remove(&id);
    }
    fleet.play(1..=11);
    fleet.make("second", "first", 500, "");
    fleet.give([6], "second");
    fleet.erase("second");
    fleet.make("third", "first", 500, "");
    fleet.give([7], "third");
    for id in [6, 7] {
        fleet.start_station(id);
    }
    fleet.play_until(12..16, |run| fleet.result(0, run)["sum"] == 255);
    assert_eq!(fleet.status(7)["next_epoch"]["first_run"], 500);
}

#[test]
fn a_stopped_station_cannot_tell_that_an_announcement_is_in_time() {
    let mut fleet = Fleet::huddled();
    fleet.stations.remove(&0);
    fleet.play(1..=20);
    fleet.make("next", "fleet", 22, AIR);
    fleet.refuses("rekey fleet/station-0 --from next", "cannot tell");
    fleet.refuses("rekey fleet/station-1 --from next", "too soon");
}

#[test]
fn rovers_that_the_fleet_went_on_without_wait_for_the_epoch_that_reinstates_them() {
    let mut fleet = Fleet::huddled();
    fleet.make(
        "without",
        "fleet",
        2,
        "--retire 3,4,5,6,7 --without-old-quorum",
    );
    fleet.make("with", "without", 5, "--reinstate 3,4,5,6,7");
    (0..3).for_each(|id| drop(fleet.stations.remove(&id)));
    fleet.give(3..ROVERS, "with");
    fleet.restart(3);
    fleet.play(1..=3);
    assert_eq!(fleet.result(3, 3), Value::Null);
    assert!(fleet.alarms(4).contains("waits for epoch 2"));
}

#[test]
fn a_station_that_knows_that_it_has_missed_a_ground_is_silent_until_it_has_it() {
    let mut fleet = Fleet::provision("apertures");
    fleet.start("virtual");
    let ground = "line,x_m,y_m,width_m\n0,0,0,50\n0,660,0,50\n";
    std::fs::write(fleet.dir().join("mesh/ground.csv"), ground).unwrap();
    fleet.make("missed", "fleet", 1, AIR);
    fleet.make("later", "missed", 2, "--over-the-air --has-committed");
    fleet.stations.retain(|&id, _| id == 0);
    fleet.refuses("rekey fleet/station-0 --from later --catch-up", "missed");
    fleet.play(0..=2);
    assert!(!fleet.tap(1).is_empty() && fleet.tap(2).is_empty());
    fleet.give([0], "missed --catch-up");
    fleet.await_epoch(0, 2);
    fleet.play(3..=4);
    assert!(!fleet.tap(4).is_empty());
}

#[test]
fn a_statistic_of_the_priority_is_added_and_keeps_every_priority() {
    let mut fleet = Fleet::huddled();
    fleet.run("submit fleet/station-2 --field priority --set 127");
    fleet.change_scenario(|it| it.algorithms.push("max:priority".into()));
    fleet.make("next", "fleet", 10, AIR);
    fleet.give([0], "next");
    fleet.play(1..=9);
    (0..ROVERS).for_each(|id| fleet.await_epoch(id, 1));
    fleet.restart(2);
    fleet.play(10..=12);
    let result = fleet.result(0, 12);
    assert_eq!(
        json!([result["sum"], result["max:priority"]["value"]]),
        json!([255, 127])
    );
    fleet.make("last", "next", 30, AIR);
    fleet.give([0], "last");
}

#[test]
fn an_epoch_that_is_forced_on_one_relay_does_not_cut_the_fence() {
    let fleet = Fleet::counted_fence();
    fleet.play(1..=1);
    fleet.make("now", "fleet", 1, AIR);
    for id in [0, ROVERS] {
        let line = format!("rekey fleet/station-{id} --from now --catch-up");
        fleet.refuses(&line, "do not have this epoch");
    }
    fleet.make("soon", "now", 3, AIR);
    let line = format!("rekey fleet/station-{ROVERS} --from soon --catch-up");
    assert!(fleet.run(&line).contains("keeps it to itself"));
    fleet.play(2..=20);
    let mut others = fleet.stations.keys().filter(|&&id| id != ROVERS);
    assert!(others.all(|&id| fleet.status(id)["epoch"] == 0));
    assert!((2..=20).all(|run| fleet.result(4, run)["count"].as_u64() >= Some(7)));
}

#[test]
fn an_epoch_that_is_forced_after_the_last_deadline_stays_at_one_relay_and_commits_if_all_get_it() {
    let fleet = Fleet::counted_fence();
    fleet.make("now", "fleet", 1, AIR);
    fleet.give([ROVERS], "now --catch-up");
    fleet.play(1..=12);
    assert!((1..=12).all(|run| fleet.result(4, run)["count"].as_u64() >= Some(7)));
    let mut others = fleet.stations.keys().filter(|&&id| id != ROVERS);
    assert!(others.all(|&id| fleet.status(id)["epoch"] == 0));
    fleet.make("next", "now", 13, AIR);
    fleet.give(0..fleet.stations.len(), "next --catch-up");
    (0..fleet.stations.len()).for_each(|id| fleet.await_epoch(id, 2));
    fleet.play(13..=13);
    assert_eq!(fleet.result(4, 13)["sum"], 255);
}

#[test]
fn an_epoch_that_is_forced_on_nearly_all_reaches_the_rest_once_it_has_committed() {
    let fleet = Fleet::counted_fence();
    fleet.make("soon", "fleet", 2, AIR);
    let told = fleet.stations.keys().copied().filter(|&id| id != 4);
    fleet.give(told, "soon --catch-up");
    fleet.play_until(1..40, |_| fleet.status(4)["epoch"] == 1);
}

#[test]
fn a_rover_that_was_silenced_by_an_epoch_that_was_taken_back_hears_of_that() {
    for mut fleet in [Fleet::provision("one-speaker"), Fleet::fenced(&["census"])] {
        fleet.count_each();
        fleet.make("wrong", "fleet", 2, "--over-the-air --retire 7");
        fleet.run("steer air cut 7");
        let line = "rekey fleet/station-7 --from wrong/announcement --catch-up";
        fleet.refuses(line, "retired or replaced");
        fleet.erase("wrong");
        fleet.make("right", "fleet", 10, AIR);
        fleet.give([0], "right");
        fleet.play(1..=11);
        assert_eq!(fleet.result(0, 11)["count"], ROVERS - 1);
        fleet.run("steer air heal");
        fleet.play_until(12..60, |run| fleet.result(0, run)["count"] == ROVERS);
    }
}

#[test]
fn a_stopped_relay_that_is_forced_into_an_epoch_draws_no_neighbour_after_it() {
    let mut fleet = Fleet::counted_fence();
    force_on_a_stopped_relay(&mut fleet, ROVERS, 1, 7);
}

#[test]
fn an_epoch_that_is_forced_on_a_stopped_relay_does_not_spread_part_of_the_way() {
    let mut fleet = Fleet::empty();
    fleet.run("generate canyon --length 4000 --stations 80 --faults 0 --out mesh");
    fleet.run("provision mesh --out fleet");
    fleet.start("virtual");
    fleet.play(0..=0);
    force_on_a_stopped_relay(&mut fleet, 80, 2, 76);
}

fn force_on_a_stopped_relay(fleet: &mut Fleet, relay: usize, first_run: u64, members: u64) {
    fleet.make("soon", "fleet", first_run, AIR);
    fleet.stations.remove(&relay);
    fleet.give([relay], "soon --catch-up");
    fleet.start_station(relay);
    for run in 1..=20 {
        fleet.play_through(run);
        let count = fleet.result(4, run)["count"].as_u64();
        assert!(
            count >= Some(members),
            "the fleet is split in run {run}: {count:?}"
        );
    }
    let mut others = fleet.stations.keys().filter(|&&id| id != relay);
    assert!(others.all(|&id| fleet.status(id)["epoch"] == 0));
}

#[test]
fn with_no_fence_a_forced_epoch_is_passed_on_only_if_it_has_time_to_spread() {
    let mut fleet = Fleet::provision("one-speaker");
    fleet.count_each();
    fleet.make("soon", "fleet", 2, AIR);
    let said = fleet.run("rekey fleet/station-0 --from soon --catch-up");
    assert!(said.contains("keeps it to itself"), "{said}");
    fleet.play(1..=3);
    assert!((1..ROVERS).all(|id| fleet.status(id)["epoch"] == 0));
    assert_eq!(fleet.result(4, 3)["count"], ROVERS - 1);

    fleet.make("later", "soon", 14, AIR);
    fleet.stations.remove(&7);
    fleet.give([7], "later --catch-up");
    fleet.start_station(7);
    fleet.play(4..=14);
    assert!((1..ROVERS).all(|id| fleet.status(id)["epoch"] == 2));
}

#[test]
fn a_fleet_that_was_caught_up_passes_its_epoch_on_to_those_whom_its_quorum_needs() {
    let fleet = Fleet::counted_fence();
    fleet.make("soon", "fleet", 2, AIR);
    let told = fleet
        .stations
        .keys()
        .copied()
        .filter(|&id| id >= ROVERS / 2);
    fleet.give(told, "soon --catch-up");
    fleet.play_until(1..40, |run| {
        run > 1 && fleet.result(7, run)["count"] == ROVERS
    });
}

#[test]
fn an_abort_tells_how_many_rovers_an_earlier_roster_needs() {
    for mut fleet in [Fleet::provision("one-speaker"), Fleet::fenced(&["census"])] {
        fleet.count_each();
        // Its five rovers have a quorum of four, and the fleet's eight one of five.
        fleet.make("next", "fleet", 1, "--retire 5 6 7");
        fleet.stations.retain(|id, _| !(4..ROVERS).contains(id));
        fleet.give(fleet.stations.keys().copied(), "next");
        fleet.await_all_in(1);
        fleet.play(1..=2);
        let report = crate::common::json(fleet.dir(), "result fleet/station-0 --run 2 --wait");
        let told = ["rovers_heard", "rovers_needed"].map(|it| &report["abort"][it]);
        assert_eq!(told, [4, 5]);
    }
}

#[test]
fn a_rover_that_is_reinstated_on_its_own_hardware_takes_an_epoch_that_supersedes_that_one() {
    let fleet = Fleet::provision("one-speaker");
    fleet.make("without", "fleet", 10, "--over-the-air --retire 3");
    fleet.make("slip", "without", 2000, "--over-the-air --reinstate 3");
    fleet.give([3], "slip");
    fleet.make("right", "slip", 20, AIR);
    fleet.give([3], "right --catch-up");
}

#[test]
fn a_station_that_was_off_for_two_epochs_by_hand_joins_the_second() {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 2, "");
    fleet.give(0..ROVERS, "first");
    fleet.stations.remove(&7);
    fleet.play(1..=2);
    fleet.make("second", "first", 4, "--has-committed");
    fleet.give(0..ROVERS, "second");
    fleet.play(3..=4);
    fleet.start_station(7);
    fleet.await_epoch(7, 2);
    fleet.play_until(5..9, |run| fleet.result(0, run)["sum"] == 255);
}

#[test]
fn retiring_rovers_that_are_gone_ends_the_wait_for_a_roster_that_0_3_0_may_have_forgotten() {
    let mut fleet = Fleet::empty();
    fleet.run("generate basin --stations 10 --faults 0 --out mesh");
    fleet.run("provision mesh --out fleet --unfenced");
    fleet.make("old", "fleet", 1, "");
    fleet.give(0..10, "old");
    fleet.start("virtual");
    fleet.play(0..=0);
    let run = fleet.play_until(1..12, |run| fleet.result(0, run)["count"] == 10);
    // That release left no history, and its operator has kept the latest folder alone.
    for file in ["fleet/roster.json", "old/history", "old/history-link"] {
        std::fs::remove_file(fleet.dir().join(file)).unwrap();
    }
    fleet.stations.retain(|&id, _| id < 6);
    let line = "provision mesh --out first --after old --has-committed --first-run";
    let said = fleet.run(&format!("{line} {}", run + 1));
    assert!(said.contains("may need 7 of"), "{said}");
    fleet.give(0..6, "first");
    fleet.play(run + 1..=run + 2);
    assert_eq!(fleet.result(0, run + 2), Value::Null);
    fleet.make("second", "first", run + 3, "--retire 6 7 8 9");
    fleet.give(0..6, "second");
    fleet.play_until(run + 3..run + 15, |run| fleet.result(0, run)["count"] == 6);
}

#[test]
fn an_epoch_without_the_old_quorum_is_cancelled_like_any_other() {
    for (first_run, next) in [(4, 2), (400, 1)] {
        let mut fleet = Fleet::provision("one-speaker");
        let rash = "--retire 3,4,5,6,7 --without-old-quorum";
        fleet.make("rash", "fleet", 4, rash);
        fleet.make("later", "rash", first_run, "");
        fleet.make("last", "later", 500, AIR);
        fleet.start_channel("virtual");
        fleet.start_station(0);
        for from in ["rash", "later", "last"] {
            fleet.give([0], &format!("{from} --catch-up"));
        }
        assert_eq!(fleet.status(0)["next_epoch"]["epoch"], next);
    }
}

#[test]
fn a_stopped_station_keeps_every_epoch_that_may_have_begun() {
    let mut fleet = Fleet::huddled();
    fleet.stations.remove(&7);
    fleet.make("first", "fleet", 10, "");
    fleet.give([7], "first");
    fleet.make("second", "first", 20, "");
    fleet.make("third", "second", 20, "");
    fleet.give([7], "second");
    fleet.give([7], "third");
    let identity = fleet.dir().join("fleet/station-7/identity");
    let is_held = |epoch| identity.join(format!("epoch-{epoch}")).exists();
    assert_eq!([1, 2, 3].map(is_held), [true, false, true]);
}

#[test]
fn on_apertures_less_time_than_rekey_allows_is_enough_for_a_forced_epoch() {
    let mut fleet = Fleet::provision("apertures");
    fleet.count_each();
    fleet.make("soon", "fleet", 3, AIR);
    fleet.refuses("rekey fleet/station-0 --from soon", "too soon");
    fleet.give([0], "soon --catch-up");
    fleet.play(1..=3);
    assert!((0..ROVERS).all(|id| fleet.status(id)["epoch"] == 1));
}

/// Rover 3 takes 500 out of reach, and is replaced through run `last`. Returns the first run with it back.
fn take_a_replacement_back(last: u64, [before, meanwhile]: [fn(&Fleet); 2]) -> (Fleet, u64) {
    let mut fleet = Fleet::huddled();
    fleet.run("steer air cut 3");
    let client = fleet.client(3);
    let receipt = client
        .submit(&Submission::add(500).key("k"))
        .unwrap()
        .receipt;
    std::fs::write(fleet.dir().join("receipt"), json!(receipt).to_string()).unwrap();
    before(&fleet);
    fleet.play(1..=1);
    fleet.stations.remove(&3);
    fleet.run("steer air heal");
    fleet.make("wrong", "fleet", 6, "--over-the-air --replace 3");
    fleet.give([0], "wrong");
    fleet.play(2..=5);
    fleet.rename("fleet/station-3", "original");
    fleet.rename("wrong/station-3", "fleet/station-3");
    fleet.start_station(3);
    fleet.play(6..=last.min(8));
    meanwhile(&fleet);
    fleet.play(9..=last);
    assert_eq!(fleet.result(0, last)["count"] == ROVERS, last > 6);
    let alarms = fleet.alarms(3);
    assert!(alarms.contains("or this is new hardware"), "{alarms}");

    fleet.stations.remove(&3);
    fleet.erase("wrong");
    fleet.rename("fleet/station-3", "replacement");
    fleet.rename("original", "fleet/station-3");
    fleet.make("right", "fleet", 14, AIR);
    fleet.give([0], "right");
    fleet.play(last + 1..=13);
    fleet.give([3], "right --catch-up");
    fleet.start_station(3);
    let run = fleet.play_until(14..20, |run| fleet.result(0, run)["count"] == ROVERS);
    (fleet, run)
}

#[test]
fn a_rover_whose_replacement_was_never_counted_keeps_its_uncounted_input() {
    let (fleet, run) = take_a_replacement_back(6, [|_| (); 2]);
    let sum = &fleet.result(0, run)["sum"];
    assert_eq!(sum, 755, "the original's input is dropped");
}

#[test]
fn a_rover_whose_replacement_was_counted_has_its_uncounted_input_sent_again() {
    let (fleet, run) = take_a_replacement_back(9, [|_| (); 2]);
    assert_eq!(fleet.result(0, run)["sum"], 255);
    let alarms = fleet.alarms(3);
    assert!(alarms.contains("has dropped 1 of") && !alarms.contains("wiped"));
    let client = fleet.client(3);
    let receipt = serde_json::from_slice(&std::fs::read(fleet.dir().join("receipt")).unwrap());
    let tracked = client.track(&receipt.unwrap(), Some("k"), 0, Default::default());
    assert_eq!(tracked.unwrap().fate, Fate::Unknown { run });
    let mut again = Submission::add(500).key("k");
    assert!(client.submit(&again).is_err());
    again.replaces = Some(1);
    assert!(client.submit(&again).is_err());
    fleet.run("dropped fleet/station-3 --resend --other replacement");
    fleet.play(run + 1..=run + 1);
    assert_eq!(fleet.result(0, run + 1)["sum"], 755);
    assert_eq!(fleet.status(3)["alarms"], json!([]));
}

#[test]
fn a_dropped_correction_that_nothing_covers_holds_up_no_later_input() {
    fn correct(fleet: &Fleet, key: &str) {
        let tally = &fleet.status(3)["input"][0]["value"];
        fleet.run(&format!(
            "submit fleet/station-3 --add -{tally} --key {key}"
        ));
    }
    let before = |fleet: &Fleet| {
        correct(fleet, "fix");
        fleet.run("submit fleet/station-3 --add 1 --key later");
    };
    let meanwhile = |fleet: &Fleet| correct(fleet, "fix-again");
    let (fleet, _) = take_a_replacement_back(9, [before, meanwhile]);
    let output = run(
        fleet.dir(),
        "dropped fleet/station-3 --json --resend --other replacement",
    );
    let rows: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    let steps = Value::from_iter(rows.iter().map(|it| it["now"].clone()));
    assert_eq!(steps, json!(["resent", "refused", "resent"]));
    assert_eq!(output.status.code(), Some(1));
}

#[test]
fn one_command_sends_dropped_inputs_again_so_that_each_counts_once() {
    let before = |fleet: &Fleet| {
        fleet.run("submit fleet/station-3 --add 1000 --key resent");
        fleet.client(3).submit(&Submission::add(2000)).unwrap();
    };
    let meanwhile = |fleet: &Fleet| {
        fleet.copy("fleet/station-3", "early-copy");
        fleet.run("submit fleet/station-3 --add 1000 --key resent");
    };
    let (mut fleet, joined) = take_a_replacement_back(9, [before, meanwhile]);
    fleet.restart(3);
    let dropped = |options: &str| {
        let output = run(
            fleet.dir(),
            format!("dropped fleet/station-3 --json {options}").trim_end(),
        );
        let rows: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
        let rows = rows
            .iter()
            .map(|it| json!([it["key"], it["add"], it["now"]]));
        (Value::from_iter(rows), output.status.success())
    };
    let listed = json!([
        ["k", 500, "listed"],
        ["resent", 1000, "listed"],
        [null, 2000, "listed"]
    ]);
    assert_eq!(dropped(""), (listed, false));
    assert!(fleet.alarms(3).contains("has dropped 3 of"));
    fleet.refuses("dropped fleet/station-3 --resend", "--other");
    for other in ["fleet/station-2", "fleet/station-3"] {
        fleet.refuses(
            &format!("dropped fleet/station-3 --resend --other {other}"),
            "another machine",
        );
    }

    // A copy from before the replacement's last run may lack a key that was counted.
    let (rows, _) = dropped("--resend --other early-copy");
    assert!(
        rows.as_array().unwrap().iter().all(|it| it[2] == "doubted"),
        "{rows}"
    );

    // Only the replacement's log can show what was sent there, and only by a key.
    let checked = "--resend --other replacement";
    let done = json!([
        ["k", 500, "resent"],
        ["resent", 1000, "counted-elsewhere"],
        [null, 2000, "doubted"]
    ]);
    assert_eq!(dropped(checked), (done, false));
    assert_eq!(dropped(checked), (json!([[null, 2000, "doubted"]]), false));
    assert_eq!(
        dropped("--resend --unchecked"),
        (json!([[null, 2000, "resent"]]), true)
    );
    assert_eq!(dropped("--resend --unchecked"), (json!([]), true));
    assert_eq!(
        dropped("--resend --unchecked --key k --key resent"),
        (json!([]), true)
    );
    fleet.refuses("dropped fleet/station-3 --key typo", "is listed");
    fleet.play(joined + 1..=joined + 2);
    // Its own client comes back to it too.
    fleet.run("submit fleet/station-3 --add 500 --key k --wait");
    assert_eq!(fleet.result(0, joined + 2)["sum"], 255 + 3500);
    assert_eq!(fleet.status(3)["alarms"], json!([]));
}
