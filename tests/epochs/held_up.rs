//! Thefts that meet a change which can neither begin nor be dropped, or a damaged file.

use std::fs;

use quiet_mesh_core::PhaseKind;
use quiet_mesh_testing::wait_until;

use crate::common::process::Process;
use crate::common::run;
use crate::field::{VIA, in_a_dense_field, in_the_field};
use crate::fleet::{Fleet, ROVERS};

/// Returns the run that named it, too. Two more have been played.
fn with_a_deferred_replacement() -> (Fleet, u64) {
    let mut fleet = in_a_dense_field();
    // One more than a quorum is up. The replacement shuts one out, and another dies before its vote.
    let last = ROVERS + fleet.status(0)["quorum"].as_u64().unwrap() as usize;
    fleet.stations.retain(|&id, _| id <= last);
    fleet.play(2..=3);
    let replacement = fleet.change(&format!("replace fleet {}", last - 1));
    let named_in = replacement["first_run"].as_u64().unwrap() - 1;
    fleet.play(4..=named_in - 1);
    fleet.play_to_phase(named_in, PhaseKind::Spread);
    fleet.stations.remove(&last);
    fleet.play(named_in..=named_in + 2);
    assert_eq!(fleet.result(3, named_in + 2)["season_sum"], 255);
    (fleet, named_in)
}

#[test]
#[should_panic(expected = "the thief is counted")]
fn known_issue_a_theft_behind_a_deferred_replacement_needs_no_force() {
    let (fleet, named_in) = with_a_deferred_replacement();
    let _theft = Process::start(fleet.dir(), &format!("fleet stolen fleet 3 {VIA}"), "log");
    wait_until(|| fleet.dir.read("log").contains("say `fleet force`"));
    fleet.play(named_in + 3..=named_in + 8);
    let result = fleet.result(0, named_in + 8);
    assert_eq!(result["sum"], 255 - 8, "the thief is counted");
}

#[test]
fn a_theft_behind_a_deferred_replacement_names_the_way_on_and_that_shuts_the_thief_out() {
    let (fleet, named_in) = with_a_deferred_replacement();
    let _theft = Process::start(fleet.dir(), &format!("fleet stolen fleet 3 {VIA}"), "log");
    wait_until(|| fleet.dir.read("log").contains("say `fleet force`"));
    let line = format!("fleet force fleet --via fleet/station-{ROVERS}");
    let forced = crate::common::json(fleet.dir(), &line);
    let last_run = forced["first_run"].as_u64().unwrap() + 1;
    fleet.play(named_in + 3..=last_run);
    assert_eq!(fleet.result(0, last_run)["season_sum"], 255);
    assert_eq!(fleet.status(0)["last_commit"]["epoch"], forced["epoch"]);
    assert!(fleet.result(3, last_run).is_null());
}

#[test]
fn a_damaged_announcement_of_an_earlier_change_holds_up_no_theft() {
    for is_lost in [false, true] {
        let mut fleet = in_the_field();
        fleet.run("fleet stolen fleet 4 --via fleet/station-5 --no-wait");
        fleet.stations.remove(&5);
        let file = fleet.dir().join("fleet/epoch-1/announcement");
        match is_lost {
            true => fs::remove_file(file).unwrap(),
            false => fs::write(file, "damaged").unwrap(),
        }
        let line = format!("fleet stolen fleet 3 {VIA}");
        let mut theft = Process::start(fleet.dir(), &line, "log");
        wait_until(|| {
            fleet.dir.read("log").contains("Waiting") || theft.0.try_wait().unwrap().is_some()
        });
        fleet.play(2..=4);
        assert!(theft.0.wait().unwrap().success());
        assert!(fleet.dir.read("log").contains("epoch-1/announcement"));
        assert_eq!(fleet.result(0, 4)["sum"], 255 - 8 - 16 - 32);
    }
}

/// The other stations may have missed that commit, and go on in the old epoch.
#[test]
fn a_thief_whom_another_change_shuts_out_is_not_called_out_before_a_commit_in_that_epoch() {
    let fleet = in_the_field();
    fleet.refuses("fleet stolen fleet 3 --via fleet/nowhere", "is listed");
    let first_run = fleet.change("rename fleet 1 Ada")["first_run"].as_u64();
    let first_run = first_run.unwrap();
    let status = || run(fleet.dir(), &format!("fleet status fleet {VIA}")).status;
    fleet.play(2..=first_run - 1);
    fleet.await_epoch(0, 1);
    assert_eq!(status().code(), Some(1));
    fleet.play_through(first_run);
    fleet.result(0, first_run);
    assert_eq!(status().code(), Some(0));
}
