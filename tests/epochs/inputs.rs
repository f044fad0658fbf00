//! Inputs beside a change that is late, and in a log that release 0.15.0 wrote.

use std::fs;
use std::time::Duration;

use quiet_mesh_client::{Error, Submission, Total};

use crate::field::in_the_field;
use crate::fleet::{Fleet, ROVERS};

#[test]
fn a_change_that_no_run_has_committed_refuses_no_input() {
    for change in ["season fleet", "retire fleet 3"] {
        let mut fleet = in_the_field();
        let due = fleet.change(change)["first_run"].as_u64().unwrap();
        fleet.play_through(due - 2);
        fleet.stations.retain(|&id, _| id < ROVERS);
        fleet.play_through(due + 1);
        assert_eq!(fleet.status(3)["epoch"], 0);
        let correction = Submission::subtract(1).key("fix");
        fleet.client(3).submit(&correction).unwrap();
    }
}

fn lose_log(fleet: &Fleet, id: usize) {
    fleet.erase(&format!("fleet/station-{id}/state"));
    fs::remove_file((fleet.dir()).join(format!("fleet/station-{id}/identity/own-entry"))).unwrap();
}

fn start_all(fleet: &mut Fleet) {
    fleet.start_channel("virtual");
    let all = 0..fleet.scenario().stations.len();
    all.clone().for_each(|id| fleet.switch_on(id));
    all.for_each(|id| fleet.await_epoch(id, 0));
}

/// `rows-of-0.15.0.sh` has added 4 and 1,000 at rover 2.
fn upgraded(is_log_lost: bool) -> Fleet {
    let mut fleet = Fleet::unpacked("rows-of-0.15.0");
    if is_log_lost {
        lose_log(&fleet, 2);
    }
    start_all(&mut fleet);
    fleet.play_until(4..10, |run| fleet.result(2, run)["count"] == 8);
    fleet
}

#[test]
fn a_row_from_before_the_upgrade_may_have_any_undated_key() {
    let repeat = Submission::add(1000).key("salted");
    let answer = upgraded(true).client(2).submit(&repeat);
    assert!(matches!(answer, Err(Error::Refused(it)) if it.error == "undated"));
}

#[test]
fn so_may_the_rows_that_go_on_from_it() {
    let mut fleet = upgraded(true);
    let after = fleet.status(2)["next_run"]["run"].as_u64().unwrap();
    fleet.stations.remove(&2);
    lose_log(&fleet, 2);
    fleet.switch_on(2);
    fleet.await_epoch(2, 0);
    fleet.play_until(after..after + 6, |run| fleet.result(2, run)["count"] == 8);
    let answer = fleet.client(2).submit(&Submission::add(1000).key("salted"));
    assert!(matches!(answer, Err(Error::Refused(it)) if it.error == "undated"));
}

#[test]
fn a_total_hides_no_addition_from_before_the_upgrade() {
    [false, true].map(upgraded).iter().for_each(refuse_a_total);
}

fn refuse_a_total(fleet: &Fleet) {
    let send = |total: Total| fleet.client(2).send_total(&total, Duration::ZERO);
    let Err(Error::Refused(problem)) = send(Total::new(2000)) else {
        panic!("it is taken");
    };
    assert_eq!(problem.tally, Some(1004));
    let total = Total::new(3004).revision(problem.revision.unwrap());
    assert_eq!(send(total).unwrap().tally, 3004);
}

/// Release 0.15.0 has provisioned 8 rovers on `sx1262-sf5`, with `period_s` 1 and `save_ms` 20. That leaves no time
/// for rows with a makeup.
#[test]
fn a_late_total_undoes_no_correction_on_short_rows() {
    let mut fleet = Fleet::unpacked("short-rows-of-0.15.0");
    start_all(&mut fleet);
    let send = |fleet: &Fleet, id, total| fleet.client(id).send_total(&total, Duration::ZERO);
    let (writer, keeps_trace, loses_disk) = (2, 3, 4);
    for id in [writer, keeps_trace, loses_disk] {
        send(&fleet, id, Total::new(1000)).unwrap();
    }
    for id in [keeps_trace, loses_disk] {
        (fleet
            .client(id)
            .submit(&Submission::subtract(900).key("fix")))
        .unwrap();
    }
    let run = fleet.play_until(0..6, |run| fleet.result(0, run)["sum"] == 1200);
    for id in [writer, keeps_trace, loses_disk] {
        fleet.result(id, run);
        fleet.stations.remove(&id);
        lose_log(&fleet, id);
        if id == loses_disk {
            fs::remove_file(fleet.dir().join("fleet/station-4/identity/log-trace")).unwrap();
        }
        fleet.switch_on(id);
        fleet.await_epoch(id, 0);
    }
    let run = fleet.play_until(run + 1..run + 8, |run| fleet.result(0, run)["count"] == 8);
    send(&fleet, writer, Total::new(1001)).unwrap();
    for id in [keeps_trace, loses_disk] {
        fleet.result(id, run);
        let Err(Error::Refused(problem)) = send(&fleet, id, Total::new(1000)) else {
            panic!("rover {id} takes it");
        };
        assert_eq!(problem.tally, Some(100));
        send(
            &fleet,
            id,
            Total::new(150).revision(problem.revision.unwrap()),
        )
        .unwrap();
    }
    fleet.play_until(run + 1..run + 4, |run| fleet.result(0, run)["sum"] == 1301);
}
