//! Stations on a fence that have missed an epoch, and come back at a bad time.

use rustix::process::{Pid, Signal, kill_process};

use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

fn counted(prepare: impl FnOnce(&mut quiet_mesh_scenario::Scenario)) -> Fleet {
    let mut fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.change_scenario(|it| it.class.period_s = 600);
    fleet.change_scenario(prepare);
    fleet.run("provision mesh --out fleet");
    fleet.count_each();
    fleet
}

#[test]
fn a_rover_catches_up_although_a_new_epoch_begins_with_every_run() {
    let mut fleet = counted(|_| ());
    fleet.stations.remove(&7);
    fleet.stations.remove(&5);
    let is_back = |run| {
        fleet.change("replace fleet 5");
        if run == 6 {
            fleet.start_station(7);
        }
        fleet.play_through(run);
        fleet.result(0, run)["count"] == ROVERS - 1
    };
    assert!((1..12).any(is_back));
}

#[test]
fn a_rover_that_sleeps_between_runs_gathers_an_announcement_that_takes_several_notices() {
    // A notice grows by no more than the time of a save.
    let mut fleet = counted(|it| it.class.save_ms = 1);
    let first = fleet.stations.len();
    fleet.stations.remove(&7);
    let rows = String::from_iter((0..300).map(|it| format!("{},0\n", 2 * it)));
    fleet.dir.write("new.csv", &format!("x_m,y_m\n{rows}"));
    fleet.change("add fleet new.csv");
    fleet.play(1..=4);
    fleet.run("rekey fleet/station-7 --from fleet/epoch-1 --catch-up");
    let ids = Vec::from_iter((0..100).map(|it| (first + 3 * it).to_string())).join(",");
    let after = "--after fleet/epoch-1 --out fleet/epoch-2 --first-run 13";
    fleet.run(&format!(
        "provision fleet/epoch-1/scenario {after} {AIR} --replace {ids}"
    ));
    fleet.give([0], "fleet/epoch-2");
    fleet.play(5..=13);
    let is_back = |&run: &u64| {
        fleet.start_station(7);
        fleet.play_through(run);
        fleet.result(7, run);
        let mut rover = fleet.stations.remove(&7).unwrap();
        kill_process(Pid::from_child(&rover.0), Signal::TERM).unwrap();
        rover.0.wait().unwrap();
        fleet.result(0, run)["count"] == ROVERS
    };
    let back = (14..24).find(is_back).expect("it catches up");
    assert!(back > 15, "one notice was enough");
}
