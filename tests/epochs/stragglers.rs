//! Stations on a fence that have missed an epoch, and come back at a bad time.

use std::ops::Range;
use std::process::Command;

use quiet_mesh_testing::wait_until;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::json;

use crate::common::process::Process;
use crate::fleet::{Fleet, ROVERS};
use crate::succession::AIR;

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
        let spare = fleet.change("replace fleet 5")["folders"].take();
        spare[0].as_str().inspect(|it| fleet.erase(it));
        if run == 6 {
            fleet.start_station(7);
        }
        fleet.play_through(run);
        fleet.result(0, run)["count"] == ROVERS - 1
    };
    assert!((1..12).any(is_back));
}

#[test]
fn a_rover_that_sleeps_between_runs_gathers_an_announcement_that_takes_several_beacons() {
    // A beacon grows by no more than the time of a save.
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
    assert!(back > 15, "one beacon was enough");
}

/// Has every write of these stations fail, or work again.
fn fill_disks(fleet: &Fleet, ids: Range<usize>, are_full: bool) {
    for id in ids {
        let pid = Pid::from_child(&fleet.stations[&id].0);
        let (current, maximum) = (are_full.then_some(0), None);
        prlimit(Some(pid), Resource::Fsize, Rlimit { current, maximum }).unwrap();
    }
}

#[test]
fn stations_whose_disks_are_full_follow_each_epoch_and_save_it_once_they_can() {
    let mut fleet = counted(|_| ());
    // A relay with a full disk has no vote, so a quorum of them keep theirs.
    let (last, relay) = (ROVERS + 4, ROVERS);
    for id in 7..last {
        // A write past the limit must fail, and not end the process.
        let line = format!(
            "trap '' XFSZ; exec \"$0\" station fleet/station-{id} --channel air 2>/dev/null"
        );
        let mut command = Command::new("sh");
        command.args(["-c", &line, env!("CARGO_BIN_EXE_quiet-mesh")]);
        fleet.stations.remove(&id);
        let process = Process(command.current_dir(fleet.dir()).spawn().unwrap());
        fleet.stations.insert(id, process);
        wait_until(|| {
            fleet
                .shown(&format!("fleet/station-{id}"))
                .contains("attached")
        });
    }
    fill_disks(&fleet, 7..last, true);
    for (epoch, runs) in [(1, 1..=3), (2, 4..=6)] {
        fleet.change(&format!("stolen fleet {epoch}"));
        fleet.stations.remove(&epoch);
        fleet.play(runs.clone());
        fleet.await_all_in(epoch as u32);
        assert_eq!(fleet.result(0, *runs.end())["relays_down"], json!([]));
    }
    assert!(fleet.alarms(relay).contains("only in memory"));
    let has =
        |fleet: &Fleet, id, epoch| fleet.has(&format!("fleet/station-{id}/identity/epoch-{epoch}"));
    assert!(has(&fleet, 7, 0) && !has(&fleet, 7, 2));

    fleet.copy("fleet/station-7", "other");
    fleet.refuses(
        "dropped fleet/station-7 --resend --other other",
        "only in memory",
    );

    // It starts in the epoch on its disk, and catches up.
    fleet.restart(7);
    fill_disks(&fleet, relay..last, false);
    wait_until(|| has(&fleet, relay, 2) && !has(&fleet, relay, 0));
    fleet.restart(relay);
    assert_eq!(fleet.status(relay)["epoch"], 2);
    fleet.play_until(7..11, |run| fleet.result(0, run)["sum"] == 255 - 6);
}

#[test]
fn a_wait_for_an_order_ends_once_its_sender_is_shut_out() {
    let mut fleet = Fleet::unprovisioned_fence(&["census", "orders"]).with_seeded_keys();
    fleet.start("virtual");
    fleet.play_through(0);
    fleet.stations.remove(&5);
    let order = "order fleet/station-3 go --to 5 --key k";
    let wait = &format!("{order} --wait --timeout 60");
    fleet.run(order);
    fleet.announce_seeded(4, 3);
    std::thread::scope(|scope| {
        let dir = fleet.dir();
        scope.spawn(|| crate::common::assert_refused(dir, wait, "cannot join epoch 1"));
        fleet.play(1..=3);
    });
    fleet.restart(3);
    fleet.refuses(wait, "cannot join epoch 1");
    // A later epoch may take the rover back.
    assert!(
        fleet
            .run(order)
            .contains("not known to have arrived; to ask again")
    );
}
