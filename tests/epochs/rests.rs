//! A fleet with a longer period plays only some numbers, and every count of runs must know which.

use std::collections::BTreeSet;
use std::time::Duration;

use quiet_mesh_client::NewOrder;
use quiet_mesh_testing::wait_until;

use crate::fleet::{Fleet, ROVERS};

const AWAY: usize = 5;

impl Fleet {
    /// Hands a change in after run `last`, and returns the number after which it is in force.
    fn put_in_force(&self, line: &str, last: u64) -> u64 {
        let epoch = self.change(line)["epoch"].take();
        self.play_until(last + 1..last + 200, |_| self.status(0)["epoch"] == epoch)
    }

    fn play_every(&self, every: u64, last: u64) -> u64 {
        self.change_scenario(|it| it.class.period_s = 600 * every);
        self.put_in_force("apply fleet mesh", last)
    }

    /// Plays so many runs after the number `last`, and returns them.
    fn play_runs(&self, every: u64, last: u64, count: u64) -> Vec<u64> {
        let runs = Vec::from_iter((1..=count).map(|nth| (last / every + nth) * every));
        runs.iter().for_each(|&run| self.play_through(run));
        runs
    }

    fn has_result(&self, id: usize, run: u64) -> bool {
        self.client(id).run(run).unwrap().decision().is_some()
    }
}

#[test]
fn a_rover_that_restarts_after_the_late_commit_of_a_rest_keeps_that_run() {
    let mut fleet = crate::field::in_the_field();
    fleet.change_scenario(|it| it.class.period_s = 600 * 8);
    let first_run = fleet.change("apply fleet mesh")["first_run"]
        .as_u64()
        .unwrap();
    let relays = ROVERS..fleet.stations.len();
    fleet.stations.retain(|&id, _| id < ROVERS);
    fleet.play(2..=first_run - 1);
    relays.for_each(|id| fleet.start_station(id));
    let run = fleet.play_until(first_run..first_run + 6, |run| {
        fleet.result(0, run);
        fleet.status(0)["last_commit"]["command"].is_object()
    });
    assert!(!run.is_multiple_of(8) && fleet.has_result(0, run));
    fleet.await_epoch(0, 1);
    fleet.restart(0);
    fleet.play_runs(8, run, 1);
    assert!(fleet.has_result(0, run));
}

#[test]
fn a_rover_that_is_away_as_a_rest_ends_learns_and_streams_every_run() {
    let fleet = Fleet::huddled();
    let last = fleet.play_every(4, 0);
    let last = fleet.play_runs(4, last, 3)[2];
    let mut stream = fleet.client(AWAY).run_events(&last.to_string()).unwrap();
    fleet.run(&format!("steer air cut {AWAY}"));
    let last = fleet.play_every(1, last);
    let missed = fleet.play_runs(1, last, 10);
    let last = fleet.put_in_force("rename fleet 1 Ada", missed[9]);
    let mut told = BTreeSet::new();
    let mut read = || {
        while let Some(report) = stream.next(Duration::from_millis(50)).unwrap() {
            told.extend(report.decision().map(|_| report.run));
        }
        missed.iter().all(|it| told.contains(it))
    };
    assert!(!read());

    let export = fleet.run(&format!(
        "result fleet/station-{AWAY} fleet/station-0 --all --csv"
    ));
    for run in &missed {
        assert!(
            export.contains(&format!("\n0,{run},committed")),
            "{run}: {export}"
        );
    }
    fleet.run("steer air heal");
    fleet.play_until(last + 1..last + 60, |_| {
        missed.iter().all(|&it| fleet.has_result(AWAY, it))
    });
    wait_until(read);
}

/// Too few relays save the proposal that names the change, and the others are back only after its last run.
#[test]
#[should_panic(expected = "it takes the run for a rest")]
fn known_issue_it_learns_a_run_that_commits_a_longer_period_late() {
    let mut fleet = crate::field::in_the_field();
    fleet.stations.remove(&AWAY);
    fleet.change_scenario(|it| it.class.period_s = 600 * 4);
    let named_in = fleet.change("apply fleet mesh")["first_run"]
        .as_u64()
        .unwrap()
        - 1;
    let late = fleet.roster("fleet/epoch-1").last_run.unwrap() / 4 * 4 + 9;
    fleet.play(2..=named_in - 1);
    fleet.play_to_phase(named_in, quiet_mesh_core::PhaseKind::Spread);
    let quorum = fleet.status(0)["quorum"].as_u64().unwrap() as usize;
    let off = fleet.stations.split_off(&(ROVERS + quorum - 1));
    let off = Vec::from_iter(off.into_keys());
    fleet.play(named_in..=late - 1);
    off.into_iter().for_each(|id| fleet.start_station(id));
    let last = fleet.play_runs(4, late, 2)[1];
    assert!(fleet.has_result(0, late));
    fleet.start_station(AWAY);
    let last = fleet.play_runs(4, last, 8)[7];
    assert!(!fleet.result(AWAY, last).is_null());
    assert!(fleet.has_result(AWAY, late), "it takes the run for a rest");
}

#[test]
fn a_rover_and_a_relay_that_have_missed_the_end_of_a_rest_take_part_in_their_first_run_back() {
    let mut fleet = crate::field::in_the_field();
    let last = fleet.play_every(4, 1);
    let last = fleet.play_runs(4, last, 1)[0];
    let away = [AWAY, ROVERS + 1];
    fleet.stations.retain(|id, _| !away.contains(id));
    let last = fleet.play_every(1, last);
    let last = fleet.play_until(last + 1..last + 6, |run| run % 4 == 1);
    away.into_iter().for_each(|id| fleet.start_station(id));
    fleet.play_through(last + 1);
    let result = fleet.result(AWAY, last + 1);
    assert_eq!(result["sum"], 255);
    assert_eq!(result["relays_down"], serde_json::json!([]));
}

#[test]
fn an_addressee_gets_its_runs_to_confirm_an_order_however_long_the_period() {
    let mut fleet = Fleet::unprovisioned_huddle();
    fleet.change_scenario(|it| it.algorithms = vec!["census".into(), "orders".into()]);
    fleet.run("provision mesh --out fleet --unfenced");
    fleet.count_each();
    let last = fleet.play_every(16, 0);
    let last = fleet.play_runs(16, last, 2)[1];
    let order = NewOrder {
        last_run: Some(last + 16),
        ..NewOrder::new("Go east", Some(AWAY as u16))
    };
    let id = fleet.client(0).order(&order).unwrap().id;
    fleet.play_through(last + 16);
    assert_eq!(
        fleet.result(AWAY, last + 16)["orders"][0]["text"],
        "Go east"
    );
    fleet.stations.remove(&AWAY);
    let runs = fleet.play_runs(16, last + 16, 5);
    fleet.result(0, runs[4]);
    let report = fleet.client(0).wait_for_order(id, Duration::ZERO).unwrap();
    assert_eq!(serde_json::json!(report)["status"], "carried");
}

#[test]
fn relays_keep_an_order_for_a_later_shift_however_long_the_period() {
    let mut fleet = Fleet::unprovisioned_fence(&["census", "orders"]);
    fleet.change_scenario(|it| it.class.period_s = 600);
    fleet.run("provision mesh --out fleet");
    fleet.count_each();
    let last = fleet.play_every(32, 0);
    fleet.stations.retain(|&id, _| id == 1 || id >= ROVERS);
    let order = NewOrder::new("Go east", Some(AWAY as u16));
    fleet.client(1).order(&order).unwrap();
    let last = fleet.play_runs(32, last, 2)[1];
    fleet.stations.remove(&1);
    let last = fleet.play_runs(32, last, 26)[25];
    // A third rover's runs draft the table anew, which drops what is too old.
    fleet.start_station(0);
    let last = fleet.play_runs(32, last, 3)[2];
    fleet.stations.remove(&0);
    fleet.start_station(AWAY);
    let last = fleet.play_runs(32, last, 4)[3];
    fleet.result(AWAY, last);
    assert!(
        fleet
            .run(&format!("inbox fleet/station-{AWAY}"))
            .contains("Go east")
    );
}
