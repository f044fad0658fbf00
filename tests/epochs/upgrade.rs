//! Fleets that earlier releases hid in ways that this one does not have.

use std::fs;
use std::path::Path;
use std::process::Command;

use quiet_mesh_station::Roster;
use quiet_mesh_testing::wait_until;

use crate::common::process::Process;
use crate::common::{Scratch, json, printed, run};
use crate::fleet::{Fleet, copy_folder};

/// As release 0.1.2 left it after two runs.
#[test]
fn a_planned_fleet_is_silent_until_it_has_a_ground_and_loses_nothing() {
    let dir = &Scratch::new();
    let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/epochs/planned-fleet");
    copy_folder(&old, &dir.join("fleet"));
    let class = "stations = 3\nmax_diameter = 1\nmin_degree = 2\nmax_degree = 2";
    dir.write(
        "mesh/scenario.toml",
        &format!("range_m = 250\nruns = 1\n[class]\n{class}"),
    );
    dir.write("mesh/stations.csv", "id,x_m,y_m\n0,0,0\n1,30,0\n2,60,0\n");
    dir.write("mesh/posts.csv", "id,x_m,y_m\n0,10,0\n");
    let line = "channel mesh --dir air --hold --clock virtual --tap csv";
    let _channel = Process::start(dir, line, "air.log");
    // The channel takes none until most have told it the time.
    let start = |id| format!("station fleet/station-{id} --channel air");
    let _stations = [0, 1, 2].map(|id| Process::start(dir, &start(id), &format!("{id}.log")));
    let status =
        |id| String::from_utf8(run(dir, &format!("status fleet/station-{id}")).stdout).unwrap();
    wait_until(|| (0..3).all(|id| status(id).contains("attached")));
    let sum = |run: u64| {
        let line = format!("result fleet/station-0 --run {run} --wait");
        json(dir, &line)["result"]["sum"].take()
    };
    let frames_heard = |run: u64| {
        let tap = fs::read_to_string(dir.join(format!("air/tap/run-{run}.csv")));
        tap.unwrap().lines().skip(1).count()
    };
    assert_eq!([0, 1].map(sum), [21, 321]);
    printed(dir, "submit fleet/station-1 --add 4000");
    printed(dir, "steer air hold 3 --wait");
    assert_eq!(frames_heard(3), 0);
    assert!(status(0).contains("planned places"), "{}", status(0));

    let line = "provision mesh --out next --after fleet --first-run 5";
    dir.refuses(line, "--unfenced");
    dir.write(
        "mesh/ground.csv",
        "line,x_m,y_m,width_m\n0,0,0,50\n0,600,0,50\n",
    );
    printed(dir, &format!("{line} --unfenced"));
    for id in 0..3 {
        printed(dir, &format!("rekey fleet/station-{id} --from next"));
    }
    printed(dir, "steer air hold 4 --wait");
    printed(dir, "steer air hold 7 --wait");
    assert!(frames_heard(7) > 0);
    assert_eq!([0, 1, 7].map(sum), [21, 321, 4321]);
}

/// As release 0.1.3 provisioned it: three rovers and a decoy.
#[test]
fn a_fleet_with_decoys_is_silent_until_it_has_relays() {
    let dir = &Scratch::new();
    let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/epochs/decoy-fleet");
    copy_folder(&old, &dir.join("fleet"));
    let _station = Process::start(dir, "station fleet/station-0 --channel air", "0.log");
    let status = || String::from_utf8(run(dir, "status fleet/station-0").stdout).unwrap();
    wait_until(|| status().contains("rests on decoys"));

    printed(dir, "plan fleet/mesh --runs 0 --out fenced");
    let line = "provision fenced --out next --after fleet --first-run 5";
    dir.refuses(&format!("{line} --over-the-air"), "by hand");
    assert!(json(dir, line)["relays"].as_u64() > Some(0));
    printed(dir, "rekey fleet/station-0 --from next");
    assert!(status().contains("then 11 from run 5"), "{}", status());
}

/// That release noted nothing of an epoch 1, so the folder is the same whether or not it made one.
#[test]
fn an_epoch_that_0_1_3_may_have_made_gives_up_its_number_and_its_season() {
    let dir = &Scratch::new();
    let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/epochs/decoy-fleet");
    copy_folder(&old, &dir.join("fleet"));
    printed(dir, "plan fleet/mesh --runs 0 --out fenced");
    let line = "provision fenced --out next --after fleet --first-run 5 --new-season";
    printed(dir, line);
    let next = Roster::load(&dir.join("next")).unwrap();
    assert!(next.epoch > 1 && next.season > 1, "epoch {}", next.epoch);
}

/// As release 0.3.0 provisioned them.
#[test]
fn a_station_on_a_fence_of_0_3_0_starts_and_says_why_it_is_silent() {
    let dir = &Scratch::new();
    let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/epochs/fenced-rovers-of-0.3.0");
    copy_folder(&old, &dir.join("old"));
    for folder in ["old/every-15-s", "old/every-60-s"] {
        let _station = Process::start(dir, &format!("station {folder} --channel air"), "0.log");
        let status = || String::from_utf8(run(dir, &format!("status {folder}")).stdout).unwrap();
        wait_until(|| status().contains("a fence of the old kind"));
    }
}

fn unpacked(archive: &str) -> Fleet {
    let fleet = Fleet::unprovisioned_huddle();
    fleet.erase("mesh");
    let old = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/epochs/{archive}.tar.gz"));
    let tar = Command::new("tar")
        .arg("-xf")
        .arg(old)
        .current_dir(fleet.dir())
        .status();
    assert!(tar.unwrap().success());
    fleet
}

/// As release 0.4.0 left it after two runs, with an announcement that no station has been given.
#[test]
fn a_fenced_fleet_of_0_4_0_keeps_its_results_and_refuses_an_epoch_on_the_old_fence() {
    let fleet = unpacked("fenced-fleet-of-0.4.0");
    let _station = Process::start(
        fleet.dir(),
        "station fleet/station-0 --channel air",
        "0.log",
    );
    wait_until(|| !run(fleet.dir(), "status fleet/station-0").stdout.is_empty());
    assert_eq!(fleet.result(0, 1)["sum"], 7);
    fleet.refuses("rekey fleet/station-0 --from next", "lay it again");
}

/// After run 9. Epoch 1 has retired rover 7. Every station holds epoch 2, which retires rover 6 from
/// run 16. None was given `right`, which takes that back and replaces rover 5.
#[test]
fn a_take_back_that_0_8_0_left_half_done_goes_on_and_loses_no_run() {
    for is_made_again in [false, true] {
        let mut fleet = unpacked("fleet-of-0.8.0");
        fleet.start_channel("virtual");
        // The channel takes none until most have told it the time.
        (0..8).for_each(|id| fleet.switch_on(id));
        (0..7).for_each(|id| fleet.await_epoch(id, 1));
        assert_eq!(fleet.result(3, 0)["sum"], 255);
        assert!(
            fleet.status(6)["alarms"]
                .to_string()
                .contains("cannot join epoch 2")
        );
        fleet.await_epoch(7, 0);
        fleet.refuses("submit fleet/station-7 --add 1", "retired or replaced");
        if is_made_again {
            fleet.erase("right");
            assert_eq!(
                fleet.make("right", "first", 16, "--over-the-air --replace 5")["epoch"],
                4
            );
        }
        fleet.give([0], "right/announcement");
        for run in 10..=24 {
            if run == 18 {
                fleet.make("next", "right", 24, "--over-the-air --via fleet/station-0");
                fleet.give([0], "next");
            }
            fleet.play_through(run);
            let result = fleet.result(6, run);
            assert_eq!([&result["follows"], &result["season_sum"]], [run - 1, 255]);
            // The folders are copies, which are no members of their first run.
            assert!(run == 10 || result["sum"] == if run < 16 { 127 } else { 127 - 32 });
        }
    }
}
