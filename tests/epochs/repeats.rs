//! What the same words do a second time.

use quiet_mesh_testing::wait_until;
use serde_json::json;

use crate::common::process::Process;
use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};

const SEASON: &str = "--over-the-air --new-season";

#[test]
fn a_rover_that_missed_runs_cannot_show_that_a_spare_was_in_none() {
    for verb in ["stolen", "replace"] {
        let mut fleet = in_the_field();
        let line = format!("{verb} fleet {ROVERS}");
        fleet.change(&line);
        fleet.stations.remove(&ROVERS);
        fleet.play(2..=4);
        fleet.stations.remove(&0);
        fleet.copy("fleet/epoch-1", "copy");
        fleet.field_hardware(ROVERS, "copy");
        fleet.erase("copy");
        fleet.start_station(ROVERS);
        fleet.play(5..=8);
        assert_eq!(fleet.result(1, 8)["relays_down"], json!([]));
        fleet.stations.remove(&ROVERS);
        fleet.play_through(9);
        fleet.start_station(0);
        fleet.play(10..=12);
        fleet.result(0, 12);
        assert_eq!(fleet.change(&line)["epoch"], 2);
    }
}

#[test]
fn an_epoch_by_hand_gives_out_another_folder_so_no_later_command_is_a_repeat() {
    for line in [&format!("stolen fleet {ROVERS}"), "replace fleet 3"] {
        let mut fleet = in_the_field();
        fleet.change(line);
        fleet.stations.retain(|id, _| ![3, ROVERS].contains(id));
        fleet.play(2..=4);
        fleet.make("hand", "fleet/epoch-1", 6, VIA);
        fleet.give(fleet.stations.keys().copied(), "hand");
        fleet.play(5..=7);
        fleet.result(0, 7);
        assert_eq!(fleet.change(line)["repeat"], false);
    }
}

#[test]
fn a_theft_beside_a_waiting_season_is_repeated_at_another_station() {
    let mut fleet = in_the_field();
    fleet.make("season", "fleet", 500, SEASON);
    fleet.give(0..fleet.stations.len(), "season");
    fleet.run("fleet stolen fleet 3 --via fleet/station-7");
    fleet.stations.remove(&7);
    fleet.play(2..=3);
    let run = fleet.see_through(4, &fleet.change("stolen fleet 3"));
    assert_eq!(fleet.result(0, run)["sum"], 127 - 8);
    assert_eq!(fleet.status(0)["next_epoch"]["first_run"], 500);
}

/// The station that was to pass both on has passed on only the theft, which cancels the season.
#[test]
fn a_repeated_theft_hands_over_the_season_that_it_made_again() {
    for last_run in [5, 10, 14] {
        let mut fleet = in_the_field();
        fleet.make("season", "fleet", 12, SEASON);
        fleet.give(0..fleet.stations.len(), "season");
        fleet.run("fleet stolen fleet 3 --via fleet/station-7");
        fleet.stations.remove(&7);
        fleet.give([0], "fleet/epoch-2");
        fleet.play(2..=last_run);
        fleet.result(0, last_run);
        fleet.change("stolen fleet 3");
        fleet.play(last_run + 1..=18);
        let sums = [11, 18].map(|run| fleet.result(0, run)["season_sum"].take());
        assert_eq!(sums, [255, 0], "repeated after run {last_run}");
    }
}

#[test]
fn a_theft_waits_until_the_fleet_has_the_season_that_it_made_again() {
    repeat_a_theft_beside_a_season(600, [0, 1]);
}

#[test]
fn so_it_does_at_a_relay_for_a_longer_period() {
    repeat_a_theft_beside_a_season(1200, [ROVERS, ROVERS + 2]);
}

fn repeat_a_theft_beside_a_season(period_s: u64, [cut_off, sound]: [usize; 2]) {
    let mut fleet = in_the_field();
    fleet.change_scenario(|it| it.class.period_s = period_s);
    fleet.make("season", "fleet", 500, SEASON);
    fleet.give(0..fleet.stations.len(), "season");
    fleet.run("fleet stolen fleet 3 --via fleet/station-7");
    fleet.stations.remove(&7);
    fleet.give([0], "fleet/epoch-2");
    fleet.play(2..=5);
    fleet.result(0, 5);
    let mut last_run = 5;
    let mut succeeds_via = |id| {
        let (dir, line) = (
            fleet.dir(),
            format!("fleet stolen fleet 3 --via fleet/station-{id} --wait"),
        );
        std::thread::scope(|scope| {
            let command = scope.spawn(|| crate::common::run(dir, &line));
            wait_until(|| fleet.status(id)["next_epoch"]["epoch"] == 3);
            last_run = fleet.play_until(last_run + 1..400, |_| command.is_finished());
            command.join().unwrap().status.success()
        })
    };
    fleet.run(&format!("steer air cut {cut_off}"));
    assert!(!succeeds_via(cut_off) && succeeds_via(sound));
    wait_until(|| fleet.status(2)["next_epoch"]["first_run"] == 500);
}

/// The operator's folders and every station are then just as a plain repeat finds them.
#[test]
#[should_panic(expected = "the copy stays in")]
fn known_issue_the_theft_of_an_unused_copy_of_a_relay_s_spare_is_no_repeat() {
    let (fleet, line) = (in_the_field(), format!("stolen fleet {ROVERS}"));
    fleet.change(&line);
    fleet.copy(&format!("fleet/epoch-1/station-{ROVERS}"), "stolen");
    assert!(fleet.change(&line)["repeat"] == false, "the copy stays in");
}

#[test]
fn a_theft_keeps_a_season_that_another_station_has_just_been_given() {
    let fleet = in_the_field();
    fleet.make("season", "fleet", 9, SEASON);
    fleet.give([7], "season");
    fleet.change("stolen fleet 3");
    fleet.play(2..=9);
    let sums = [8, 9].map(|run| fleet.result(0, run)["season_sum"].take());
    assert_eq!(sums, [255, 0]);
}

#[test]
fn a_move_that_is_killed_in_its_wait_keeps_the_old_ground_at_its_repeat() {
    let mut fleet = Fleet::provision("apertures");
    fleet.start("virtual");
    fleet.write("new.csv", "x_m,y_m\n1200,0\n1800,0\n");
    let line = "move fleet --ground new.csv";
    let command = Process::start(fleet.dir(), &format!("fleet {line} {VIA} --wait"), "log");
    wait_until(|| fleet.dir.read("log").contains("takes effect"));
    fleet.refuses(&format!("fleet stolen fleet 0 {VIA}"), "--via another");
    drop(command);
    fleet.play(0..=fleet.roster("fleet/epoch-1").first_run);
    fleet.await_epoch(0, 1);
    assert_eq!(fleet.change(line)["epoch"], 1);
}

#[test]
fn a_waiting_spare_is_not_called_retired_after_the_theft_of_another_rover() {
    let mut fleet = in_the_field();
    fleet.announce(16, "--replace 4");
    fleet.field_hardware(4, "next");
    fleet.start_station(4);
    fleet.play(2..=4);
    fleet.change("stolen fleet 7");
    let run = fleet.play_until(5..15, |_| fleet.alarms(4).contains("cannot join"));
    let alarms = fleet.alarms(4);
    assert!(alarms.contains("was to bring it in"), "{alarms}");
    fleet.play(run + 1..=18);
    assert_eq!(fleet.result(4, 18)["count"], ROVERS - 1);
}
