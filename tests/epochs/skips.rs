//! Run numbers that an epoch skips.

use serde_json::json;

use crate::common::{json, run};
use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

const AWAY: usize = ROVERS - 1;

/// Runs 5 to 11 take a day each, and run 11 carries an order while one rover is out of reach. With
/// `has_draft`, an epoch that was erased lies between. Returns the fleet, and the number of the next run.
fn after_daily_runs(fleet: Fleet, has_draft: bool) -> (Fleet, u64) {
    let mut fleet = fleet.with_seeded_keys();
    fleet.start_channel("virtual");
    (0..fleet.scenario().stations.len()).for_each(|id| fleet.start_station(id));
    fleet.change_scenario(|it| it.class.period_s = 86_400);
    fleet.make("slow", "fleet", 5, AIR);
    fleet.give([0], "slow");
    fleet.play(0..=4);
    fleet.await_all_in(1);
    fleet.play_through(5);
    fleet.change_scenario(|it| it.class.period_s = 600);
    if has_draft {
        fleet.make("draft", "slow", 12, AIR);
        fleet.erase("draft");
    }
    let first = fleet.make("fast", "slow", 12, AIR)["first_run"].as_u64();
    assert!(first > Some(1000));
    fleet.give([0], "fast");
    fleet.play(6..=10);
    fleet.run(&format!("steer air cut {AWAY}"));
    fleet.run("order fleet/station-3 return");
    fleet.play_through(11);
    fleet.await_all_in(2 + u32::from(has_draft));
    (fleet, first.unwrap())
}

fn assert_nothing_counts_them(fleet: Fleet, has_draft: bool) {
    let (mut fleet, first) = after_daily_runs(fleet, has_draft);
    fleet.play_through(first);
    let metrics = fleet.run("status fleet/station-0 --metrics");
    assert!(metrics.contains("\nquiet_mesh_runs_aborted_total{station=\"0\"} 0\n"));
    (0..ROVERS).for_each(|id| fleet.restart(id));
    fleet.run("steer air heal");
    fleet.play(first + 1..=first + 6);

    for id in [0, AWAY] {
        let inbox = json(fleet.dir(), &format!("inbox fleet/station-{id}"));
        assert_eq!(
            (&inbox[0]["run"], &inbox[0]["age"]),
            (&json!(11), &json!(8)),
            "rover {id}, with a draft: {has_draft}"
        );
        let export = run(
            fleet.dir(),
            &format!("result fleet/station-{id} --all --csv"),
        );
        assert_eq!(String::from_utf8(export.stderr).unwrap(), "");
        assert_eq!(
            String::from_utf8(export.stdout).unwrap().lines().count(),
            1 + 12 + 7
        );
    }
    let told = run(fleet.dir(), "result fleet/station-0 --run 12").stdout;
    assert!(String::from_utf8(told).unwrap().contains("no run had"));
    fleet.stations.remove(&0);
    assert_eq!(
        fleet
            .run("result fleet/station-0 --all --csv")
            .lines()
            .count(),
        1 + 12 + 7
    );
}

#[test]
fn skipped_numbers_are_no_runs_on_a_fence() {
    for has_draft in [false, true] {
        assert_nothing_counts_them(Fleet::unprovisioned_fence(&["census", "orders"]), has_draft);
    }
}

#[test]
fn skipped_numbers_are_no_runs_with_no_fence() {
    for has_draft in [false, true] {
        let fleet = Fleet::unprovisioned_huddle();
        fleet.change_scenario(|it| it.algorithms = vec!["census".into(), "orders".into()]);
        assert_nothing_counts_them(fleet, has_draft);
    }
}

#[test]
fn a_rover_that_changes_over_before_the_fleet_learns_the_runs_that_it_skipped() {
    let fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.change_scenario(|it| it.class.period_s = 600);
    let mut fleet = fleet.with_seeded_keys();
    fleet.count_each();
    let give = |id, epoch| fleet.give([id], &format!("{epoch}/station-{id}"));
    fleet.change_scenario(|it| it.class.period_s = 3600);
    fleet.make("slow", "fleet", 3, "");
    (0..fleet.stations.len()).for_each(|id| give(id, "slow"));
    fleet.play(1..=5);
    fleet.change_scenario(|it| it.class.period_s = 600);
    let first = fleet.make("fast", "slow", 8, "")["first_run"].as_u64();
    let first = first.filter(|&it| it > 20).expect("numbers are skipped");
    give(0, "fast");
    fleet.play(6..=7);
    fleet.run("steer air cut 0");
    fleet.play(8..=9);
    assert_eq!(fleet.result(1, 9)["follows"], 8);
    quiet_mesh_testing::wait_until(|| fleet.status(0)["epoch"] == 2);
    assert_eq!(fleet.status(0)["skipped"], json!([]));
    (1..fleet.stations.len()).for_each(|id| give(id, "fast"));
    fleet.run("steer air heal");
    let has_learned = |run| json!(fleet.client(0).run(run).unwrap())["learned"].is_object();
    fleet.play_until(first + 12..first + 30, |_| has_learned(8) && has_learned(9));
}

#[test]
fn the_aborts_of_a_rover_on_an_old_calendar_have_no_row_in_an_export() {
    let fleet = crate::field::in_the_field();
    fleet.change_scenario(|it| it.class.period_s = 300);
    fleet.make("draft", "fleet", 4, AIR);
    fleet.erase("draft");
    fleet.change_scenario(|it| it.class.period_s = 600);
    fleet.make("next", "fleet", 7, AIR);
    fleet.run(&format!("steer air cut {AWAY}"));
    fleet.give([0], "next");
    fleet.play(2..=12);
    fleet.run("steer air heal");
    fleet.play_until(13..30, |run| fleet.result(0, run)["count"] == ROVERS);
    assert_ne!(fleet.status(0)["skipped"], json!([]));
    let table = fleet.run(&format!(
        "result fleet/station-0 fleet/station-{AWAY} --all --csv"
    ));
    assert!(!table.contains("aborted"), "{table}");
}

#[test]
fn a_station_takes_a_change_straight_after_a_skip_unless_it_was_cut_off() {
    let fleet = Fleet::unprovisioned_fence(&["census", "orders"]);
    let (fleet, _) = after_daily_runs(fleet, false);
    let theft = |id, via| format!("fleet stolen fleet {id} --via fleet/station-{via}");
    fleet.refuses(&theft(3, AWAY), "cut off");
    fleet.run(&theft(3, 0));
    fleet.run(&theft(4, ROVERS));
}

#[test]
fn a_fleet_that_is_late_for_a_shorter_period_lists_the_numbers_that_it_leaves_out() {
    let fleet = Fleet::huddled();
    fleet.change_scenario(|it| it.class.period_s = 200);
    fleet.run("steer air cut 0");
    fleet.announce(6, "");
    fleet.play(1..=8);
    fleet.run("steer air heal");
    let mut played = Vec::from_iter(0..=8);
    for last in 8..14 {
        fleet.play_through(played[last] + 1);
        played.push(fleet.status(1)["last_run"].as_u64().unwrap());
    }
    assert!(played[14] > 16, "none is left out: {played:?}");
    assert_eq!(fleet.status(1)["last_commit"]["epoch"], 1);
    // Rover 0 was cut off, and has no snapshot of the late runs.
    for id in [1, 0] {
        fleet.result(id, played[14]);
        let table = fleet.run(&format!("result fleet/station-{id} --all --csv"));
        assert_eq!(table.lines().count(), 1 + played.len(), "{table}");
        assert_ne!(fleet.status(id)["skipped"], json!([]));
    }
}
