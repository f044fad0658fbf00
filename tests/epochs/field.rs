//! `quiet-mesh fleet`, on a fence.

use std::fs;

use quiet_mesh_core::Catalog;
use quiet_mesh_station::{Folder, hand_announcement};
use quiet_mesh_testing::wait_until;
use serde_json::{Value, json};

use crate::common::process::Process;
use crate::fleet::{Fleet, ROVERS};
use crate::succession::AIR;

pub const VIA: &str = "--via fleet/station-0";

/// It has counted `1 << id` for each rover, and played run 1.
pub fn in_the_field() -> Fleet {
    fielded(Fleet::unprovisioned_fence(&["census"]))
}

/// The same with over 20 relays, so that a quorum less one is still most of them, and still serves rover 0.
pub fn in_a_dense_field() -> Fleet {
    let fleet = Fleet::unprovisioned("one-speaker");
    fleet.change_scenario(|it| {
        (it.algorithms, it.relays.thin) = (vec!["census".into()], Some(false));
        let line = &mut it.ground.as_mut().unwrap().lines[0];
        line.last_mut().unwrap().place.x_m = 1400.0;
        it.lay_fence().unwrap();
    });
    fielded(fleet)
}

fn fielded(mut fleet: Fleet) -> Fleet {
    fleet.change_scenario(|it| it.class.period_s = 600);
    fleet.run("provision mesh --out fleet");
    fleet.count_each();
    fleet.play_through(1);
    fleet
}

impl Fleet {
    /// Gives a command via station 0, and returns once it is handed over. The clock is held meanwhile.
    pub fn change(&self, line: &str) -> Value {
        let would_wait = line.starts_with("stolen") && !line.contains("-wait");
        let no_wait = if would_wait { " --no-wait" } else { "" };
        crate::common::json(self.dir(), &format!("fleet {line} {VIA}{no_wait}"))
    }

    fn announcement_len(&self, change: &Value) -> u64 {
        let out = self.dir().join(change["out"].as_str().unwrap());
        out.join("announcement").metadata().unwrap().len()
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.dir().join(name), text).unwrap();
    }

    /// Plays from `next_run` through the first run of a `change`, and sees that every run commits.
    pub fn see_through(&mut self, next_run: u64, change: &Value) -> u64 {
        let first_run = change["first_run"].as_u64().unwrap();
        assert!(first_run < next_run + 3, "{change}");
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
            self.tell_in_force(id, change["out"].as_str().unwrap());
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
fn new_hardware_is_silent_and_takes_no_input_until_it_hears_that_its_change_is_in_force() {
    let mut fleet = Fleet::huddled();
    let change = fleet.change("replace fleet 5");
    let first_run = change["first_run"].as_u64().unwrap();
    fleet.field_hardware(5, "fleet/epoch-1");
    fleet.run("steer air cut 0");
    fleet.start_station(5);
    fleet.play(1..=first_run + 1);
    let add = |fleet: &Fleet| {
        fleet
            .client(5)
            .submit(&quiet_mesh_client::Submission::add(1000).key("k"))
    };
    assert!(
        add(&fleet)
            .unwrap_err()
            .to_string()
            .contains("until it hears")
    );
    fleet.run("steer air heal");
    let run = fleet.play_until(first_run + 2..first_run + 12, |_| {
        fleet.status(5)["silent"] == false
    });
    wait_until(|| !fleet.has("fleet/station-5/identity/epoch-1/awaited"));
    fleet.play_until(run + 1..run + 4, |run| {
        fleet.result(0, run)["count"] == ROVERS
    });
    add(&fleet).unwrap();
}

#[test]
fn neither_a_spare_nor_retired_rovers_take_the_channel_from_the_stations_that_play() {
    let mut fleet = in_the_field();
    let is_refused = |fleet: &Fleet, folder| {
        let status = crate::common::json(fleet.dir(), &format!("status {folder}"));
        status["radio"] == "refused"
    };
    fleet.run("fleet replace fleet 3 --via fleet/station-5");
    fleet.run("steer air cut 5");
    fleet.play(2..=5);
    fleet.switch_on_in("fleet/epoch-1/station-3", 100, "air");
    wait_until(|| is_refused(&fleet, "fleet/epoch-1/station-3"));
    fleet.stations.retain(|id, _| ![5, 100].contains(id));
    fleet.erase("fleet/epoch-1");
    fleet.make("later", "fleet", 7, "--retire 1 --retire 2");
    fleet.give(
        [0, 3, 4, 6, 7]
            .into_iter()
            .chain(ROVERS..fleet.scenario().stations.len()),
        "later",
    );
    fleet.play(6..=7);
    fleet.stations.retain(|id, _| !(1..ROVERS).contains(id));
    [1, 2].into_iter().for_each(|id| fleet.switch_on(id));
    wait_until(|| is_refused(&fleet, "fleet/station-1") && is_refused(&fleet, "fleet/station-2"));
    fleet.play_through(8);
    assert_eq!(fleet.result(0, 8)["count"], 1);
}

#[test]
fn a_new_relay_is_heard_from_the_run_whose_beacon_tells_it_of_its_epoch() {
    let mut fleet = in_the_field();
    assert_eq!(
        fleet.change(&format!("replace fleet {ROVERS}"))["first_run"],
        4
    );
    fleet.play(2..=3);
    fleet.field_hardware(ROVERS, "fleet/epoch-1");
    fleet.start_station(ROVERS);
    assert_eq!(fleet.status(ROVERS)["silent"], true);
    fleet.play_through(4);
    assert_eq!(fleet.result(0, 4)["relays_down"], json!([]));
}

#[test]
fn the_vote_is_forced_on_the_relays_that_are_left_and_the_rest_can_have_it_back() {
    let mut fleet = in_the_field();
    fleet.refuses(&format!("fleet force fleet {VIA}"), "a quorum is left");
    let gone = Vec::from_iter((ROVERS + fleet.stations.len()) / 2..fleet.stations.len());
    fleet.stations.retain(|id, _| !gone.contains(id));
    fleet.play_through(2);
    assert!(fleet.result(0, 2).is_null());
    fleet.refuses(&format!("fleet force fleet {VIA}"), "a rover may be unable");
    let force = &format!("fleet force fleet --via fleet/station-{ROVERS}");
    let said = fleet.run(&format!("{force} --dry-run"));
    assert!(
        said.contains(&format!("stay off: {gone:?}")) && said.contains("undone"),
        "{said}"
    );
    assert!(!fleet.has("fleet/epoch-1"));
    let forced = |fleet: &Fleet| crate::common::json(fleet.dir(), force);
    let first_run = forced(&fleet)["first_run"].as_u64().unwrap();
    fleet.play(3..=first_run + 1);
    // No listener that is left invites rover 0.
    assert_eq!(fleet.result(1, first_run)["follows"], 1);
    assert_eq!(fleet.result(1, first_run + 1)["season_sum"], 255);
    assert_eq!(forced(&fleet)["stage"], "in-force");

    fleet.give(gone.clone(), "fleet/epoch-1 --catch-up");
    gone.iter().for_each(|&id| fleet.start_station(id));
    let run = fleet.play_until(first_run + 2..first_run + 6, |run| {
        fleet.result(0, run)["sum"] == 255
    });
    let run = fleet.see_through(run + 1, &fleet.change("voters fleet --all"));
    fleet.play(run + 1..=run + 2);
    assert_eq!(fleet.status(0)["last_commit"]["voters"]["epoch"], 2);
    assert_eq!(fleet.result(0, run + 2)["sum"], 255);
}

#[test]
fn a_theft_takes_three_runs_after_a_hundred_others_and_a_rover_that_missed_them_catches_up() {
    let mut fleet = in_the_field();
    let first = fleet.stations.len();
    fleet.stations.remove(&7);
    let rows = String::from_iter((0..300).map(|it| format!("{},0\n", 2 * it)));
    fleet.write("new.csv", &format!("x_m,y_m\n{rows}"));
    fleet.change("add fleet new.csv");
    fleet.play(2..=4);
    let ids = Vec::from_iter((0..100).map(|it| (first + 3 * it).to_string())).join(",");
    let after = "--after fleet/epoch-1 --out fleet/epoch-2 --first-run 13";
    fleet.run(&format!(
        "provision fleet/epoch-1/scenario {after} {AIR} --retire {ids}"
    ));
    fleet.give([0], "fleet/epoch-2");
    fleet.play(5..=13);
    let theft = fleet.change("stolen fleet 3");
    assert!(fleet.announcement_len(&theft) > 3_000);
    let run = fleet.see_through(14, &theft);
    assert_eq!(fleet.result(0, run)["sum"], 127 - 8);
    fleet.switch_on(7);
    fleet.play_until(run + 1..run + 40, |run| {
        fleet.result(0, run)["sum"] == 255 - 8
    });
}

#[test]
fn rovers_are_added_and_the_ground_grows_with_no_run_lost() {
    let mut fleet = in_the_field();
    let (dir, new) = (fleet.dir().to_owned(), fleet.stations.len());
    fs::write(dir.join("new.csv"), "name,x_m,y_m\nAda,300,5\nBo,1300,0\n").unwrap();
    let change = fleet.change("add fleet new.csv");
    assert_eq!(
        fleet.change("add fleet new.csv")["folders"],
        change["folders"]
    );
    let run = fleet.see_through(2, &change);
    fleet.refuses(&format!("fleet add fleet new.csv {VIA}"), "already");
    fleet.run(&format!("submit fleet/station-{} --add 1000", new + 1));
    fleet.play_through(run + 2);
    assert_eq!(fleet.result(new, run + 2)["count"], ROVERS + 1);

    fs::write(dir.join("ground.csv"), "x_m,y_m\n0,0\n700,0\n1400,0\n").unwrap();
    let run = fleet.see_committed(run + 3, "move fleet --ground ground.csv");
    fleet.play_through(run + 2);
    assert_eq!(fleet.result(0, run + 2)["sum"], 1255);

    let grown = dir.join("fleet/epoch-2/scenario");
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
fn a_move_is_repeated_in_announcements_whether_or_not_every_rover_has_followed() {
    let mut fleet = in_the_field();
    let ground = fleet.dir().join("ground.csv");
    fs::write(ground, "x_m,y_m\n0,0\n700,0\n1400,0\n").unwrap();
    fleet.stations.remove(&7);
    let run = fleet.see_committed(2, "move fleet --ground ground.csv");
    let long = fleet.change("stolen fleet 3");
    let run = fleet.see_through(run + 1, &long);
    fleet.switch_on(7);
    let is_back = |run| fleet.result(0, run)["count"] == ROVERS - 1;
    let run = fleet.play_until(run + 1..run + 20, is_back);
    let later = fleet.change("stolen fleet 4");
    assert!(fleet.announcement_len(&later) >= fleet.announcement_len(&long));
    fleet.see_through(run + 1, &later);
}

#[test]
fn a_fleet_can_be_changed_after_its_floor_has_left_the_rovers_first_places() {
    let mut fleet = in_the_field();
    fs::write(fleet.dir().join("on.csv"), "x_m,y_m\n650,0\n700,0\n").unwrap();
    // The first keeps the old ground.
    let run = fleet.see_committed(2, "move fleet --ground on.csv");
    fleet.play_through(run + 1);
    let last = fleet.change("move fleet --ground on.csv");
    fleet.play(run + 2..=last["first_run"].as_u64().unwrap());
    let theft = crate::common::json(
        fleet.dir(),
        "fleet stolen fleet 3 --via fleet/station-7 --no-wait",
    );
    assert_eq!(theft["changes"]["retired"], json!([3]));

    // The scenario as 0.9.0 kept it, with the rovers where they began.
    let kept = quiet_mesh_scenario::Scenario::load(fleet.dir().join("fleet/epoch-3/scenario"));
    fleet.change_scenario(|it| {
        let first = std::mem::replace(it, kept.unwrap());
        (0..ROVERS).for_each(|id| it.stations[id].place = first.stations[id].place);
    });
    fleet.refuses("provision mesh --out other", "out of range of this floor");
    fleet.run("provision mesh --out next --first-run 50 --after fleet/epoch-3");
}

/// Station `via` is given the theft of rover 3, and is then cut off until after the first run of that epoch.
fn after_a_theft_that_reached_only(via: usize) -> (Fleet, Process) {
    let fleet = in_the_field();
    wait_until(|| fleet.status(via)["last_run"] == 1);
    let line = format!("fleet stolen fleet 3 --via fleet/station-{via} --wait");
    let command = Process::start(fleet.dir(), &line, "theft.log");
    wait_until(|| !fleet.status(via)["next_epoch"].is_null());
    fleet.run(&format!("steer air cut {via}"));
    fleet.play(2..=4);
    (fleet, command)
}

#[test]
fn a_theft_takes_force_once_the_only_station_that_has_it_is_back() {
    for via in [5, ROVERS] {
        let (fleet, mut command) = after_a_theft_that_reached_only(via);
        fleet.run("steer air heal");
        // One run spreads it, and the next commits it.
        fleet.play(5..=9);
        (5..=6).for_each(|run| assert_eq!(fleet.result(0, run)["count"], ROVERS));
        for run in 7..=9 {
            let result = fleet.result(0, run);
            assert_eq!(result["sum"], 255 - 8, "via {via}");
            assert_eq!(result["relays_down"], json!([]));
        }
        assert!(command.0.wait().unwrap().success());
    }
}

#[test]
fn a_theft_that_reached_one_rover_is_repeated_through_a_station_that_is_not_cut_off() {
    let (fleet, mut command) = after_a_theft_that_reached_only(5);
    fleet.play(5..=10);
    assert_eq!(command.0.wait().unwrap().code(), Some(2));
    let is_alone = |id| fleet.alarms(id).contains("no run has committed it");
    assert_eq!([5, 0].map(is_alone), [true, false]);
    fleet.run(&format!("steer air cut 5 {ROVERS}"));
    fleet.play_through(11);
    wait_until(|| fleet.status(ROVERS)["last_run"] == 11);
    let line = format!("fleet stolen fleet 3 --via fleet/station-{ROVERS}");
    fleet.refuses(&line, "cut off");
    fleet.run("steer air cut 5");
    fleet.play_through(12);
    wait_until(|| fleet.status(ROVERS)["last_run"] == 12);
    let mut command = Process::start(fleet.dir(), &format!("{line} --wait"), "theft.log");
    wait_until(|| !fleet.status(ROVERS)["next_epoch"].is_null());
    let run = fleet.play_until(13..30, |run| fleet.result(0, run)["sum"] == 255 - 8 - 32);
    assert!(command.0.wait().unwrap().success());
    fleet.run("steer air heal");
    fleet.play_until(run + 1..30, |run| fleet.result(0, run)["sum"] == 255 - 8);
}

#[test]
fn a_command_that_died_before_it_told_the_station_of_its_change_is_finished_by_the_next() {
    let fleet = in_the_field();
    let (theft, lost) = ("fleet stolen fleet 3 --no-wait", "fleet/station-5");
    wait_until(|| fleet.status(5)["last_run"] == 1);
    fleet.run(&format!("{theft} --via {lost}"));
    fleet.run("steer air cut 5");
    let bytes = fs::read(fleet.dir().join("fleet/epoch-1/announcement")).unwrap();
    let folder = Folder::new(fleet.dir().join("fleet/station-0"));
    hand_announcement(&folder, &bytes, &Catalog::default()).unwrap();
    fleet.run(&format!("{theft} {VIA}"));
    assert_eq!(fleet.status(0)["next_epoch"]["epoch"], 1);
}

#[test]
fn the_small_side_of_a_broken_fence_waits_with_its_change_for_the_rest() {
    let fleet = in_the_field();
    fleet.run("fleet stolen fleet 3 --via fleet/station-8 --no-wait");
    fleet.run("steer air cut 8 9 10 11 12");
    fleet.play(2..=5);
    let [small, large] = [9, 0].map(|id| fleet.status(id)["epoch"].take());
    assert_eq!([small, large], [0, 0]);
    fleet.run("steer air heal");
    fleet.play(6..=8);
    assert_eq!(fleet.result(0, 7)["count"], ROVERS);
    assert_eq!(fleet.result(0, 8)["sum"], 255 - 8);
}

#[test]
fn a_replacement_that_leaves_no_quorum_on_the_air_is_refused_and_a_theft_says_so() {
    let fleet = in_a_dense_field();
    let warns = |change: String| {
        let output = crate::common::run(fleet.dir(), &format!("fleet {change} {VIA}"));
        assert!(output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("commit this until 1 of")
    };
    let (last, quorum) = (fleet.stations.len() - 1, fleet.status(0)["quorum"].take());
    let cut = (ROVERS + quorum.as_u64().unwrap() as usize..=last).map(|it| it.to_string());
    fleet.run(&format!("steer air cut {}", Vec::from_iter(cut).join(" ")));
    fleet.play_through(2);
    assert!(fleet.result(0, 2)["count"].as_u64() > Some(0));
    fleet.refuses(
        &format!("fleet replace fleet {ROVERS} {VIA}"),
        "commit this until 1 of",
    );
    let changes = [
        format!("replace fleet {last} --dry-run"),
        format!("stolen fleet {ROVERS} --no-wait"),
    ];
    assert_eq!(changes.map(warns), [false, true]);
}

#[test]
fn a_long_change_takes_force_once_the_only_station_that_has_it_is_back() {
    let fleet = in_the_field();
    fleet.write("ground.csv", "x_m,y_m\n0,0\n7000,0\n");
    let first_run = fleet.change("move fleet --ground ground.csv")["first_run"]
        .as_u64()
        .unwrap();
    assert!(first_run > 4);
    fleet.run("steer air cut 0");
    fleet.play(2..=first_run);
    assert_eq!(fleet.status(0)["epoch"], 0, "it began alone");
    fleet.run("steer air heal");
    let run = fleet.play_until(first_run + 1..3 * first_run, |run| {
        assert_eq!(fleet.result(7, run)["sum"], 255);
        fleet.status(7)["last_commit"]["epoch"] == 1
    });
    assert_eq!(fleet.result(0, run)["sum"], 255);
}

#[test]
fn a_relay_shows_who_has_the_vote() {
    let fleet = in_the_field();
    for (id, run) in (3..ROVERS).zip((2..).step_by(3)) {
        wait_until(|| fleet.status(ROVERS)["last_run"] == run - 1);
        fleet.run(&format!(
            "fleet stolen fleet {id} --via fleet/station-{ROVERS} --no-wait"
        ));
        fleet.play(run..=run + 2);
    }
    assert_eq!(fleet.result(0, 16)["sum"], 7);
}

#[test]
fn with_no_fence_a_rover_that_is_cut_off_waits_with_its_change() {
    let fleet = Fleet::huddled();
    let first_run = fleet.change("stolen fleet 3")["first_run"].take();
    wait_until(|| !fleet.status(0)["next_epoch"].is_null());
    fleet.run("steer air cut 0");
    fleet.play_through(first_run.as_u64().unwrap());
    assert_eq!(fleet.status(0)["epoch"], 0, "it began alone");
    fleet.run("steer air heal");
    let healed = first_run.as_u64().unwrap() + 1;
    fleet.play_until(healed..healed + 4, |run| {
        fleet.result(0, run)["sum"] == 255 - 8
    });
}

#[test]
#[should_panic(expected = "one of the runs does it")]
fn known_issue_with_no_fence_a_missed_epoch_reaches_a_long_row_within_five_runs() {
    let mut fleet = Fleet::empty();
    let rows = String::from_iter((0..32).map(|id| format!("{id},{},0\n", 200 * id)));
    fleet
        .dir
        .write("mesh/stations.csv", &format!("id,x_m,y_m\n{rows}"));
    let class = "schedule = \"one-speaker\"\nstations = 32\nmax_diameter = 31\nmin_degree = 1\nmax_degree = 2";
    fleet.write(
        "mesh/scenario.toml",
        &format!("range_m = 250\nruns = 1\n[class]\n{class}"),
    );
    fleet.run("provision mesh --out fleet --unfenced");
    fleet.make("next", "fleet", 1, AIR);
    fleet.start("virtual");
    fleet.play_through(0);
    fleet.give(0..20, "next --catch-up");
    fleet.play(1..=2);
    assert!(fleet.result(0, 2)["count"].as_u64() >= Some(20));
    fleet.play_until(3..8, |run| fleet.result(0, run)["count"] == 32);
}

/// Rover 7 misses the commit of a change or not, and is switched on before a later run. Returns that run's sum.
fn first_sum_after_an_absence(misses_the_commit: bool) -> Value {
    let mut fleet = Fleet::huddled();
    let first_run = fleet.change("stolen fleet 3")["first_run"].take();
    let first_run = first_run.as_u64().unwrap();
    if !misses_the_commit {
        fleet.play(1..=first_run - 1);
        fleet.await_epoch(7, 1);
    }
    fleet.stations.remove(&7);
    fleet.play(1..=first_run + 1);
    assert_eq!(fleet.result(0, first_run + 1)["sum"], 255 - 8 - 128);
    fleet.start_station(7);
    fleet.play_through(first_run + 2);
    fleet.result(0, first_run + 2)["sum"].take()
}

#[test]
fn with_no_fence_a_rover_that_missed_a_change_is_counted_at_once() {
    assert_eq!(first_sum_after_an_absence(false), 255 - 8, "the control");
    assert_eq!(
        first_sum_after_an_absence(true),
        255 - 8,
        "its first run back"
    );
}

#[test]
fn added_rovers_keep_free_ids_and_are_told_any_other() {
    let fleet = in_the_field();
    let free = fleet.stations.len();
    fleet.write(
        "new.csv",
        &format!("id,name,x_m,y_m\n101,Ada,300,5\n{free},Bo,310,5\n"),
    );
    let output = crate::common::run(fleet.dir(), &format!("fleet add fleet new.csv {VIA}"));
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(
        said.contains(&format!("101 on line 2 is station {}", free + 1)),
        "{said}"
    );
    assert_eq!(fleet.roster("fleet/epoch-1").name(free as u16), Some("Bo"));
}

#[test]
fn a_lone_rover_opens_the_rows_of_a_night_with_two_thefts_and_a_new_field() {
    let mut fleet = in_the_field();
    fleet.stations.retain(|&id, _| id >= ROVERS);
    fleet.change_scenario(|it| it.algorithms.insert(0, "max".into()));
    let mut run = 2;
    for (epoch, line) in (1..).zip([
        "apply fleet mesh",
        "stolen fleet 3 --no-wait",
        "stolen fleet 4 --no-wait",
    ]) {
        fleet.run(&format!("fleet {line} --via fleet/station-{ROVERS}"));
        let has_begun = |_| fleet.status(ROVERS)["last_commit"]["epoch"] == epoch;
        run = 1 + fleet.play_until(run..run + 8, has_begun);
    }
    fleet.switch_on(0);
    // It gets the keys from the beacon at the end of its first run.
    fleet.play_through(run);
    fleet.await_epoch(0, 3);
    fleet.play_through(run + 1);
    let result = fleet.result(0, run + 1);
    assert_eq!([&result["sum"], &result["season_sum"]], [1, 255]);
}

#[test]
fn an_image_from_before_a_move_catches_up_over_the_air() {
    let mut fleet = in_the_field();
    fleet.copy("fleet/station-7", "image");
    let place = fleet.scenario().stations[ROVERS].place;
    let survey = format!("id,x_m,y_m\n{ROVERS},{},{}\n", place.x_m + 2.0, place.y_m);
    fleet.write("built.csv", &survey);
    let run = fleet.see_through(2, &fleet.change("move fleet --built built.csv"));
    let run = fleet.see_through(run + 1, &fleet.change("stolen fleet 3"));
    fleet.stations.remove(&7);
    fleet.erase("fleet/station-7");
    fleet.rename("image", "fleet/station-7");
    fleet.switch_on(7);
    let is_out = || fleet.alarms(7).contains("has missed the epoch");
    fleet.play_until(run + 1..run + 20, |run| {
        is_out() || fleet.result(0, run)["count"] == json!(ROVERS - 1)
    });
    assert!(!is_out(), "the image stays out");
}
