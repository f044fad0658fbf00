//! With no fence, the beacon that opens a run brings a rover into an epoch in time for that run.

use crate::fleet::{Fleet, ROVERS};

const AWAY: usize = 7;

fn huddled(schedule: &str, period_s: u64) -> Fleet {
    let mut fleet = Fleet::unprovisioned(schedule);
    fleet.change_scenario(|it| {
        (it.stations.iter_mut()).for_each(|it| it.place.x_m /= 10.0);
        (it.class.max_degree, it.class.period_s) = (12, period_s);
    });
    fleet.run("provision mesh --out fleet --unfenced");
    fleet.count_each();
    fleet
}

/// Gives a change after run `last`, and returns the run that has committed it.
fn commit(fleet: &Fleet, line: &str, last: u64) -> u64 {
    let epoch = fleet.change(line)["epoch"].take();
    fleet.play_until(last + 1..last + 40, |_| fleet.status(0)["epoch"] == epoch)
}

#[test]
fn a_rover_that_has_missed_two_changes_is_counted_in_its_first_run_back() {
    for schedule in ["one-speaker", "apertures"] {
        let mut fleet = huddled(schedule, 600);
        fleet.stations.remove(&AWAY);
        let last = commit(&fleet, "stolen fleet 3", 0);
        fleet.play(last + 1..=last + 2);
        let last = commit(&fleet, "rename fleet 1 Ada", last + 2);
        fleet.start_station(AWAY);
        fleet.play_through(last + 1);
        assert_eq!(fleet.result(AWAY, last + 1)["sum"], 255 - 8, "{schedule}");
    }
}

#[test]
fn so_is_one_that_has_missed_the_end_of_a_rest() {
    let mut fleet = huddled("one-speaker", 600);
    fleet.change_scenario(|it| it.class.period_s = 4 * 600);
    let last = commit(&fleet, "apply fleet mesh", 0);
    let last = fleet.play_until(last + 1..last + 6, |run| run % 4 == 0);
    fleet.stations.remove(&AWAY);
    fleet.change_scenario(|it| it.class.period_s = 600);
    let last = commit(&fleet, "apply fleet mesh", last);
    let last = fleet.play_until(last + 1..last + 6, |run| run % 4 == 1);
    fleet.start_station(AWAY);
    fleet.play_through(last + 1);
    assert_eq!(fleet.result(AWAY, last + 1)["sum"], 255);
}

/// The rovers in the first run of one that is added, and of one that has missed that.
fn count_after_an_addition(period_s: u64) -> u64 {
    let mut fleet = huddled("one-speaker", period_s);
    fleet.stations.remove(&AWAY);
    fleet.write("new.csv", "x_m,y_m\n30,5\n");
    let last = commit(&fleet, "add fleet new.csv", 0);
    fleet.field_hardware(ROVERS, "fleet/epoch-1");
    (0..AWAY).for_each(|id| fleet.await_epoch(id, 1));
    [AWAY, ROVERS]
        .into_iter()
        .for_each(|id| fleet.switch_on(id));
    for id in [AWAY, ROVERS] {
        quiet_mesh_testing::wait_until(|| !fleet.status(id)["clock"].is_null());
    }
    fleet.play_through(last + 1);
    fleet.result(0, last + 1)["count"].as_u64().unwrap()
}

#[test]
fn an_added_rover_is_counted_in_its_first_run_and_so_is_one_that_has_missed_the_addition() {
    assert_eq!(count_after_an_addition(600), 9);
}

#[test]
#[should_panic(expected = "it is a run late")]
fn known_issue_so_is_that_one_in_a_period_with_no_room_to_move_the_runs() {
    assert_eq!(count_after_an_addition(4), 9, "it is a run late");
}
