//! Stations that have just started, and what is asked of them next.

use quiet_mesh_core::PhaseKind;
use quiet_mesh_testing::wait_until;

use crate::common::process::Process;
use crate::field::in_the_field;
use crate::fleet::ROVERS;

#[test]
fn an_added_rover_that_loses_power_in_the_first_run_that_counts_it_is_a_member_of_the_next() {
    let mut fleet = in_the_field();
    fleet.write("new.csv", "x_m,y_m\n300,5\n");
    let (id, change) = (fleet.stations.len(), fleet.change("add fleet new.csv"));
    let first_run = change["first_run"].as_u64().unwrap();
    fleet.play(2..=first_run - 1);
    fleet.field_hardware(id, "fleet/epoch-1");
    fleet.tell_in_force(id, "fleet/epoch-1");
    fleet.start_station(id);
    fleet.run(&format!("submit fleet/station-{id} --add 1000"));
    fleet.play_to_phase(first_run, PhaseKind::Spread);
    fleet.stations.remove(&id);
    fleet.play_through(first_run);
    assert_eq!(fleet.result(0, first_run)["sum"], 1255);
    fleet.start_station(id);
    fleet.play_through(first_run + 1);
    assert_eq!(fleet.result(0, first_run + 1)["sum"], 1255);
}

#[test]
fn a_vote_that_is_forced_via_a_relay_that_has_just_started_waits_for_its_first_run() {
    let mut fleet = in_the_field();
    let gone = Vec::from_iter((ROVERS + fleet.stations.len()) / 2..fleet.stations.len());
    fleet.stations.retain(|id, _| !gone.contains(id));
    fleet.play_through(2);
    fleet.restart(ROVERS);
    let force = format!("fleet force fleet --via fleet/station-{ROVERS}");
    fleet.refuses(&format!("{force} --dry-run"), "If it has just started");
    let _force = Process::start(fleet.dir(), &force, "log");
    let has_said = |words: &str| fleet.dir.read("log").contains(words);
    wait_until(|| has_said("Waiting"));
    fleet.play_through(3);
    wait_until(|| has_said(&format!("stay off: {gone:?}")));
}

#[test]
fn a_rover_that_was_off_while_a_change_began_hands_in_the_theft_behind_that_in_its_first_run_back()
{
    let mut fleet = in_the_field();
    fleet.run("fleet rename fleet 1 Ada --via fleet/station-5");
    fleet.play_through(2);
    wait_until(|| fleet.status(0)["next_epoch"]["epoch"] == 1);
    let theft = Process::start(
        fleet.dir(),
        "fleet stolen fleet 3 --via fleet/station-0",
        "log",
    );
    wait_until(|| fleet.dir.read("log").contains("Waiting"));
    drop(theft);
    fleet.stations.remove(&0);
    fleet.play(3..=4);
    fleet.await_epoch(1, 1);
    fleet.start_station(0);
    fleet.play(5..=7);
    assert_eq!(fleet.result(1, 7)["sum"], 255 - 8);
}
