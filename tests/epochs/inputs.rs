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

/// `rows-of-0.15.0.sh` has added 4 and 1,000 at rover 2.
fn upgraded(is_log_lost: bool) -> Fleet {
    let mut fleet = Fleet::unpacked("rows-of-0.15.0");
    if is_log_lost {
        fleet.erase("fleet/station-2/state");
        fs::remove_file(fleet.dir().join("fleet/station-2/identity/own-entry")).unwrap();
    }
    fleet.start_channel("virtual");
    let all = 0..fleet.scenario().stations.len();
    all.clone().for_each(|id| fleet.switch_on(id));
    all.for_each(|id| fleet.await_epoch(id, 0));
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
#[should_panic(expected = "it is taken")]
fn known_issue_a_total_hides_no_addition_whose_log_was_lost_before_the_upgrade() {
    let answer = (upgraded(true).client(2)).send_total(&Total::new(2000), Duration::ZERO);
    assert!(answer.is_err(), "it is taken");
}

#[test]
fn a_total_hides_no_addition_from_before_the_upgrade() {
    let fleet = upgraded(false);
    let send = |total: Total| fleet.client(2).send_total(&total, Duration::ZERO);
    let Err(Error::Refused(problem)) = send(Total::new(2000)) else {
        panic!("it is taken");
    };
    assert_eq!(problem.tally, Some(1004));
    let total = Total::new(3004).revision(problem.revision.unwrap());
    assert_eq!(send(total).unwrap().tally, 3004);
}
