//! `quiet-mesh fleet`, on a fence.

use std::fs;

use quiet_mesh_testing::wait_until;
use serde_json::{Value, json};

use crate::common::process::Process;
use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

const VIA: &str = "--via fleet/station-0";

/// It has counted `1 << id` for each rover, and played run 1.
fn in_the_field() -> Fleet {
    let mut fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.change_scenario(|it| it.class.period_s = 600);
    fleet.run("provision mesh --out fleet");
    fleet.count_each();
    fleet.play_through(1);
    fleet
}

impl Fleet {
    fn change(&self, line: &str) -> Value {
        crate::common::json(self.dir(), &format!("fleet {line} {VIA}"))
    }

    fn see_through(&mut self, next_run: u64, change: &Value) -> u64 {
        self.see_through_within(3, next_run, change)
    }

    /// Plays from `next_run` through the first run of a `change`, and sees that every run commits.
    fn see_through_within(&mut self, runs: u64, next_run: u64, change: &Value) -> u64 {
        let first_run = change["first_run"].as_u64().unwrap();
        assert!(first_run < next_run + runs, "{change}");
        for run in next_run..=first_run {
            if run == first_run {
                self.field_new_hardware(change);
            }
            self.play_through(run);
            assert_eq!(self.result(0, run)["follows"], run - 1, "{change}");
        }
        assert_eq!(self.status(0)["last_commit"]["epoch"], change["epoch"]);
        first_run
    }

    fn field_new_hardware(&mut self, change: &Value) {
        for folder in change["folders"].as_array().unwrap() {
            let folder = folder.as_str().unwrap();
            let id = folder.rsplit('-').next().unwrap().parse().unwrap();
            if self.stations.remove(&id).is_some() {
                self.erase(&format!("fleet/station-{id}"));
            }
            self.rename(folder, &format!("fleet/station-{id}"));
            self.switch_on(id);
        }
        let retired = self.roster(change["out"].as_str().unwrap()).retired;
        for &id in self
            .stations
            .keys()
            .filter(|&&id| !retired.contains(&(id as u16)))
        {
            self.await_epoch(id, change["epoch"].as_u64().unwrap() as u32);
        }
    }
}

#[test]
fn a_theft_and_a_replacement_are_in_force_within_three_runs_and_lose_none() {
    let mut fleet = in_the_field();
    fleet.refuses(&format!("fleet stolen fleet 0 {VIA}"), "--via another");
    let run = fleet.see_through(2, &fleet.change("stolen fleet 3"));
    assert_eq!(fleet.result(0, run)["sum"], 255 - 8);
    assert!(fleet.result(3, run).is_null());

    let run = fleet.see_through(run + 1, &fleet.change(&format!("stolen fleet {ROVERS}")));
    assert_eq!(fleet.result(0, run)["relays_down"], json!([]));
    let run = fleet.see_through(run + 1, &fleet.change("replace fleet 3"));
    let run = fleet.see_through(run + 1, &fleet.change("replace fleet 5"));
    fleet.play_through(run + 2);
    assert_eq!(fleet.result(5, run + 2)["sum"], 255);
}

#[test]
fn rovers_are_added_and_the_ground_grows_with_no_run_lost() {
    let mut fleet = in_the_field();
    let (dir, new) = (fleet.dir().to_owned(), fleet.stations.len());
    fs::write(dir.join("new.csv"), "name,x_m,y_m\nAda,300,5\nBo,1300,0\n").unwrap();
    let change = fleet.change("add fleet new.csv");
    fleet.refuses(&format!("fleet add fleet new.csv {VIA}"), "already");
    let run = fleet.see_through(2, &change);
    fleet.run(&format!("submit fleet/station-{} --add 1000", new + 1));
    fleet.play_through(run + 2);
    assert_eq!(fleet.result(new, run + 2)["count"], ROVERS + 1);

    fs::write(dir.join("ground.csv"), "x_m,y_m\n0,0\n700,0\n1400,0\n").unwrap();
    let change = fleet.change("move fleet --ground ground.csv");
    // Seventeen more relays and their keys take the announcement past the 1,500 bytes that cross in two runs.
    let run = fleet.see_through_within(5, run + 3, &change);
    fleet.play_through(run + 2);
    assert_eq!(fleet.result(0, run + 2)["sum"], 1255);

    let grown = dir.join(change["out"].as_str().unwrap()).join("scenario");
    let grown = quiet_mesh_scenario::Survey::of_folder(&grown, None).unwrap();
    let relay = grown.scenario.stations[new + 2].place;
    let survey = format!(
        "id,x_m,y_m\n{},{},{}\n",
        new + 2,
        relay.x_m + 2.0,
        relay.y_m
    );
    fs::write(dir.join("built.csv"), survey).unwrap();
    let run = fleet.see_through(run + 3, &fleet.change("move fleet --built built.csv"));
    assert_eq!(fleet.result(0, run)["sum"], 1255);
}

#[test]
fn a_move_is_repeated_in_announcements_until_every_station_has_followed() {
    let mut fleet = in_the_field();
    let ground = fleet.dir().join("ground.csv");
    fs::write(ground, "x_m,y_m\n0,0\n700,0\n1400,0\n").unwrap();
    fleet.stations.remove(&7);
    let change = fleet.change("move fleet --ground ground.csv");
    let run = fleet.see_through_within(5, 2, &change);
    let run = fleet.see_through_within(5, run + 1, &fleet.change("stolen fleet 3"));
    fleet.switch_on(7);
    let is_back = |run| fleet.result(0, run)["count"] == ROVERS - 1;
    let run = fleet.play_until(run + 1..run + 20, is_back);
    fleet.see_through(run + 1, &fleet.change("stolen fleet 4"));
}

#[test]
fn a_fleet_can_be_changed_after_its_floor_has_left_the_rovers_first_places() {
    let fleet = in_the_field();
    fs::write(fleet.dir().join("on.csv"), "x_m,y_m\n650,0\n700,0\n").unwrap();
    fleet.change("move fleet --ground on.csv");
    let theft = fleet.change("stolen fleet 3");
    assert_eq!(theft["changes"]["retired"], json!([3]));

    let next = "provision fleet/epoch-2/scenario --out next --first-run 50 --after";
    fleet.refuses(&format!("{next} fleet"), "out of range of this floor");
    fleet.run(&format!("{next} fleet/epoch-2"));
}

#[test]
fn a_theft_does_not_bring_a_planned_season_forward() {
    let mut fleet = in_the_field();
    fleet.make("season", "fleet", 12, &format!("{AIR} --new-season"));
    fleet.give([0], "season");
    fleet.refuses(&format!("fleet replace fleet 3 {VIA}"), "waits for run 12");
    let change = fleet.change("stolen fleet 3");
    assert!(change["crew"].to_string().contains("epoch-3"), "{change}");
    fleet.give([0], "fleet/epoch-3");
    let run = fleet.see_through(2, &change);
    fleet.play(run + 1..=13);
    assert_eq!(fleet.result(0, 11)["sum"], 255 - 8);
    let result = fleet.result(0, 13);
    assert_eq!([&result["count"], &result["season_sum"]], [ROVERS - 1, 0]);
}

#[test]
fn two_changes_between_two_runs_take_effect_together() {
    let mut fleet = in_the_field();
    let mut replacement = fleet.change("replace fleet 5");
    let mut theft = fleet.change("stolen fleet 3");
    theft["folders"] = replacement["folders"].take();
    let run = fleet.see_through(2, &theft);
    fleet.play_through(run + 2);
    assert_eq!(fleet.result(5, run + 2)["sum"], 255 - 8);
}

#[test]
fn a_season_that_never_reached_the_fleet_is_not_started_by_a_theft() {
    let mut fleet = in_the_field();
    fleet.make("season", "fleet", 1, &format!("{AIR} --new-season"));
    fleet.refuses("rekey fleet/station-0 --from season", "too soon");
    fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), "erase that folder");
    fleet.erase("season");
    let change = fleet.change("stolen fleet 3");
    assert_eq!(change["changes"]["taken_back"], json!([1]));
    let run = fleet.see_through(2, &change);
    assert_eq!(fleet.result(0, run)["season_sum"], 255);
}

#[test]
fn a_theft_while_an_epoch_by_hand_waits_is_refused_with_advice_that_works() {
    let fleet = in_the_field();
    fleet.make("hand", "fleet", 40, "");
    fleet.give(0..fleet.stations.len(), "hand");
    fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), "--first-run of 4");
    fleet.make("theft", "hand", 4, &format!("{AIR} --retire 3"));
    assert_eq!(fleet.roster("theft").epoch, 2, "the refusal made no epoch");
    fleet.give([0], "theft");
    fleet.play(2..=5);
    assert_eq!(fleet.result(0, 5)["sum"], 255 - 8);
}

/// Rover 5 is given the theft of rover 3, and is cut off until the first run of that epoch.
fn after_a_theft_that_reached_one_rover() -> Fleet {
    let fleet = in_the_field();
    let line = "fleet stolen fleet 3 --via fleet/station-5 --wait";
    let mut command = Process::start(fleet.dir(), line, "theft.log");
    wait_until(|| !fleet.status(5)["next_epoch"].is_null());
    fleet.run("steer air cut 5");
    fleet.play(2..=3);
    fleet.run("steer air heal");
    fleet.play(4..=10);
    assert_eq!(command.0.wait().unwrap().code(), Some(2));
    fleet
}

#[test]
#[should_panic(expected = "it is still counted")]
fn known_issue_a_theft_takes_force_once_the_only_rover_that_has_it_is_back() {
    let fleet = after_a_theft_that_reached_one_rover();
    assert!(fleet.result(0, 10)["sum"] == 255 - 8, "it is still counted");
}

#[test]
fn a_theft_that_reached_one_rover_is_repeated_through_a_station_that_is_not_cut_off() {
    let fleet = after_a_theft_that_reached_one_rover();
    let is_alone = |id| fleet.status(id)["alarms"].to_string().contains("only one");
    assert_eq!([5, 0].map(is_alone), [true, false]);
    fleet.run(&format!("steer air cut {ROVERS}"));
    fleet.play_through(11);
    wait_until(|| fleet.status(ROVERS)["last_run"] == 11);
    let line = format!("fleet stolen fleet 3 --via fleet/station-{ROVERS}");
    fleet.refuses(&line, "cut off");
    fleet.run("steer air heal");
    fleet.play_through(12);
    wait_until(|| fleet.status(ROVERS)["last_run"] == 12);
    let mut command = Process::start(fleet.dir(), &format!("{line} --wait"), "theft.log");
    wait_until(|| !fleet.status(ROVERS)["next_epoch"].is_null());
    fleet.play_until(13..30, |run| fleet.result(0, run)["sum"] == 255 - 8);
    assert!(command.0.wait().unwrap().success());
}

#[test]
fn a_change_that_leaves_no_quorum_on_the_air_says_so() {
    let fleet = in_the_field();
    let warns = |id| {
        let output = crate::common::run(fleet.dir(), &format!("fleet replace fleet {id} {VIA}"));
        assert!(output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("will abort until 1 of")
    };
    fleet.run("steer air cut 5 6 7");
    fleet.play_through(2);
    assert_eq!(fleet.result(0, 2)["count"], 5);
    assert_eq!([7, 4].map(warns), [false, true]);
}
