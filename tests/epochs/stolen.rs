//! A theft takes force whatever else waits, and no later command undoes it.

use std::thread;

use quiet_mesh_testing::wait_until;
use serde_json::json;

use crate::common::process::Process;
use crate::common::run;
use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

/// Release 0.10.0 wrote the same history, less its notes and parents.
fn as_of_0_10_0(fleet: &Fleet, folders: &[&str]) {
    let as_it_was = |line: &str| {
        let mut record: serde_json::Map<_, _> = serde_json::from_str(line).ok()?;
        record.remove("parent");
        record
            .contains_key("roster")
            .then(|| format!("{}\n", json!(record)))
    };
    for file in folders
        .iter()
        .flat_map(|it| ["history", "history-link"].map(|name| format!("{it}/{name}")))
    {
        let text = fleet.dir.read(&file);
        fleet.write(
            &file,
            &String::from_iter(text.lines().filter_map(as_it_was)),
        );
    }
}

#[test]
fn a_retirement_that_0_10_0_planned_is_no_theft() {
    let fleet = in_the_field();
    fleet.make("fleet/epoch-1", "fleet", 500, "--over-the-air --retire 7");
    fleet.give([0], "fleet/epoch-1");
    as_of_0_10_0(&fleet, &["fleet", "fleet/epoch-1"]);
    assert_eq!(
        fleet.change("stolen fleet 3")["changes"]["retired"],
        json!([3])
    );
}

#[test]
fn a_theft_is_no_repeat_of_a_replacement() {
    let fleet = in_the_field();
    for id in [3, ROVERS] {
        fleet.change(&format!("replace fleet {id}"));
        assert_eq!(fleet.change(&format!("stolen fleet {id}"))["repeat"], false);
    }
}

#[test]
fn a_take_back_lets_no_stolen_hardware_in() {
    for is_of_0_10_0 in [false, true] {
        let fleet = in_the_field();
        fleet.change("replace fleet 4");
        fleet.change("stolen fleet 3");
        fleet.change(&format!("stolen fleet {ROVERS}"));
        (1..=3).for_each(|it| fleet.erase(&format!("fleet/epoch-{it}")));
        if is_of_0_10_0 {
            as_of_0_10_0(&fleet, &["fleet"]);
        }
        let changes = fleet.make("back", "fleet", 4, AIR)["changes"].take();
        let told = ["unretired", "retired", "replaced"].map(|it| &changes[it]);
        assert_eq!(json!(told), json!([[4], [3], [ROVERS]]));
        for id in [3, ROVERS] {
            let line = format!("rekey fleet/station-{id} --from back/announcement --catch-up");
            fleet.refuses(&line, "retired or replaced");
        }
        fleet.give([4], "back");
    }
}

#[test]
fn the_theft_of_a_retired_rover_makes_no_epoch_and_is_recorded() {
    let fleet = in_the_field();
    fleet.make("without", "fleet", 4, "--over-the-air --retire 3");
    fleet.give([0], "without");
    fleet.play(2..=5);
    assert_eq!(fleet.change("stolen fleet 3 --wait")["epoch"], 1);
    fleet.erase("without");
    assert_eq!(fleet.make("back", "fleet", 9, AIR)["epoch"], 2);
    assert_eq!(fleet.roster("back").retired, [3]);
}

#[test]
fn a_relay_s_theft_is_a_repeat_only_until_its_new_folder_has_been_used() {
    let mut fleet = in_the_field();
    let (line, place) = (
        format!("stolen fleet {ROVERS}"),
        format!("fleet/station-{ROVERS}"),
    );
    fleet.change(&line);
    fleet.stations.remove(&ROVERS);
    fleet.play(2..=5);
    assert_eq!(fleet.change(&line)["epoch"], 1);
    fleet.erase(&place);
    fleet.copy(&format!("fleet/epoch-1/station-{ROVERS}"), &place);
    fleet.start_station(ROVERS);
    fleet.play_until(6..12, |run| {
        fleet.result(0, run)["relays_down"] == json!([])
    });
    assert_eq!(fleet.change(&line)["epoch"], 2);
}

#[test]
fn commands_that_overlap_keep_each_other_s_changes() {
    let fleet = in_the_field();
    let steal = |id: u16| {
        let output = run(fleet.dir(), &format!("fleet stolen fleet {id} {VIA}"));
        let was_refused = String::from_utf8_lossy(&output.stderr).contains("another command");
        assert!(output.status.success() || was_refused, "{output:?}");
        output.status.success().then_some(id)
    };
    let done = thread::scope(|scope| {
        [3, 4, 5]
            .map(|id| scope.spawn(move || steal(id)))
            .map(|it| it.join().unwrap())
    });
    let done = Vec::from_iter(done.into_iter().flatten());
    assert_eq!(
        fleet.roster(&format!("fleet/epoch-{}", done.len())).retired,
        done
    );
}

#[test]
fn a_theft_during_a_round_by_hand_is_refused_with_advice_that_keeps_the_season() {
    let fleet = in_the_field();
    fleet.make("hand", "fleet", 40, "--new-season --retire 7");
    fleet.give((1..fleet.stations.len()).filter(|&it| it != 7), "hand");
    fleet.refuses(
        &format!("fleet stolen fleet 3 {VIA}"),
        "--keep-season --retire",
    );
    fleet.give([0], "hand");
    let line = "provision mesh --after hand --first-run 4 --over-the-air --retire 3 --out";
    assert!(
        fleet
            .run(&format!("{line} rash"))
            .contains("from run 40: changed: season 1 begins")
    );
    fleet.erase("rash");
    let said = fleet.run(&format!("{line} theft --keep-season"));
    assert!(said.contains("from run 40: retired: station 7") && !said.contains("season"));
    fleet.give([0], "theft");
    fleet.play(2..=5);
    let result = fleet.result(0, 5);
    assert_eq!([&result["sum"], &result["season_sum"]], [127 - 8, 255]);
}

#[test]
fn a_theft_goes_ahead_of_an_epoch_that_cannot_follow_it_and_takes_none_of_its_fields() {
    let mut fleet = in_the_field();
    fleet.change_scenario(|it| it.algorithms.push("max:ore".into()));
    fleet.make("planned", "fleet", 500, "--over-the-air --retire 5,6,7");
    fleet.give([0], "planned");
    let theft = fleet.change("stolen fleet 3");
    assert!(
        theft["crew"]
            .to_string()
            .contains("its changes are dropped")
    );
    assert_eq!(fleet.roster("fleet/epoch-2").kept_fields, []);
    let run = fleet.see_through(2, &theft);
    assert_eq!(fleet.result(0, run)["sum"], 255 - 8);
}

#[test]
fn a_rover_that_is_cut_off_takes_no_change() {
    for fleet in [Fleet::huddled(), in_the_field()] {
        fleet.run("steer air cut 0");
        fleet.play_through(2);
        assert!(fleet.result(0, 2).is_null());
        fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), "cut off");
        fleet.run("fleet stolen fleet 3 --via fleet/station-1");
    }
}

#[test]
fn the_wait_for_a_change_fails_if_that_is_taken_back() {
    let fleet = in_the_field();
    let line = format!("fleet replace fleet 3 {VIA} --wait");
    let mut command = Process::start(fleet.dir(), &line, "change.log");
    wait_until(|| fleet.dir.read("change.log").contains("takes effect"));
    fleet.erase("fleet/epoch-1");
    fleet.make("back", "fleet", 4, AIR);
    fleet.give([0], "back");
    fleet.play(2..=4);
    assert_eq!(command.0.wait().unwrap().code(), Some(2));
    assert!(fleet.dir.read("change.log").contains("taken back"));
}

#[test]
fn a_rover_that_was_retired_by_its_role_is_replaced() {
    let mut fleet = in_the_field();
    fleet.change_scenario(|it| it.stations[3].role = quiet_mesh_core::Role::Retired);
    fleet.announce(4, "");
    fleet.play(2..=4);
    let run = fleet.see_through(5, &fleet.change("replace fleet 3"));
    fleet.play_until(run + 1..run + 4, |run| fleet.result(0, run)["sum"] == 255);
}

#[test]
fn a_rover_is_stolen_by_the_name_that_a_waiting_epoch_takes_from_it() {
    let fleet = in_the_field();
    for (name, out, after, first_run) in [
        ("Ada", "named", "fleet", 4),
        ("Eve", "renamed", "named", 500),
    ] {
        fleet.change_scenario(|it| it.stations[3].name = Some(name.into()));
        fleet.make(out, after, first_run, "--over-the-air --replace id:3");
        fleet.give([0], out);
    }
    fleet.play(2..=4);
    assert_eq!(
        fleet.change("stolen fleet Ada")["changes"]["retired"],
        json!([3])
    );
}

#[test]
fn a_rover_that_missed_an_epoch_by_hand_being_brought_forward_catches_up() {
    let fleet = in_the_field();
    fleet.make("hand", "fleet", 500, "");
    fleet.give(0..fleet.stations.len(), "hand");
    fleet.run("steer air cut 7");
    fleet.make("sooner", "hand", 4, AIR);
    fleet.give([0], "sooner");
    fleet.play(2..=4);
    fleet.run("steer air heal");
    fleet.play_until(5..20, |run| fleet.result(0, run)["count"] == ROVERS);
}

#[test]
fn so_does_one_that_was_switched_off() {
    let mut fleet = Fleet::huddled();
    fleet.make("hand", "fleet", 500, "");
    fleet.give(0..ROVERS, "hand");
    fleet.stations.remove(&7);
    fleet.make("sooner", "hand", 6, AIR);
    fleet.give([0], "sooner");
    fleet.play(1..=7);
    fleet.switch_on(7);
    quiet_mesh_testing::wait_until(|| !fleet.status(7)["clock"].is_null());
    fleet.play_until(8..14, |run| fleet.result(0, run)["count"] == ROVERS);
}

#[test]
fn an_erased_epoch_by_hand_bars_a_theft_only_if_a_station_has_it() {
    let fleet = in_the_field();
    fleet.make("hand", "fleet", 40, "");
    fleet.erase("hand");
    fleet.change("stolen fleet 3");
    fleet.make("hand", "fleet/epoch-2", 40, "");
    fleet.give([ROVERS], "hand");
    fleet.erase("hand");
    fleet.refuses(
        &format!("fleet stolen fleet 4 {VIA}"),
        "Take it back by hand",
    );
}

/// Rover 4 has a spare, and one is added, whose id is returned. Both are taken back from run 20.
fn with_a_take_back_that_waits() -> (Fleet, usize) {
    let mut fleet = in_the_field();
    let added = fleet.stations.len();
    fleet.write("new.csv", "x_m,y_m\n300,5\n");
    fleet.see_through(2, &fleet.change("add fleet new.csv"));
    fleet.see_through(5, &fleet.change("replace fleet 4"));
    (1..=2).for_each(|it| fleet.erase(&format!("fleet/epoch-{it}")));
    fleet.make("back", "fleet", 20, &format!("{AIR} {VIA}"));
    fleet.give([0], "back");
    fleet.play(8..=9);
    (fleet, added)
}

#[test]
fn a_theft_brings_no_take_back_forward() {
    let (mut fleet, added) = with_a_take_back_that_waits();
    let mut run = 9;
    for (id, count) in [(3, ROVERS), (ROVERS, ROVERS), (added, ROVERS - 1)] {
        let line = format!("stolen fleet {id}");
        let theft = fleet.change(&line);
        assert_eq!(fleet.change(&line)["repeat"], true);
        run = fleet.see_through(run + 1, &theft);
        assert_eq!(fleet.result(0, run)["count"], count, "{theft}");
    }
    fleet.play(run + 1..=21);
    let result = fleet.result(0, 21);
    assert_eq!(
        json!([result["count"], result["relays_down"]]),
        json!([ROVERS - 2, []])
    );
}

#[test]
fn with_no_duplicate_of_the_epoch_in_force_a_theft_names_the_way_on() {
    let (fleet, _) = with_a_take_back_that_waits();
    fleet.erase("fleet/duplicates");
    fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), "--first-run of 12");
    fleet.make("theft", "back", 12, "--over-the-air --retire 3");
    fleet.give([0], "theft");
    assert_eq!(fleet.change("stolen fleet 3")["repeat"], true);
}

#[test]
fn a_season_that_has_begun_and_is_taken_back_bars_no_change() {
    for (first_run, change) in [(500, "stolen fleet 3"), (8, "replace fleet 3")] {
        let mut fleet = in_the_field();
        fleet.make("season", "fleet", 4, "--over-the-air --new-season");
        fleet.give([0], "season");
        fleet.play(2..=5);
        fleet.run("submit fleet/station-1 --add 1000");
        fleet.erase("season");
        fleet.make("back", "fleet", first_run, &format!("{AIR} {VIA}"));
        fleet.give((first_run == 500).then_some(0), "back");
        let run = fleet.see_through(6, &fleet.change(change));
        assert_eq!(fleet.result(0, run)["season_sum"], 1000);
    }
}

#[test]
fn a_theft_via_a_station_that_a_waiting_epoch_retires_changes_nothing() {
    let fleet = in_the_field();
    fleet.make("planned", "fleet", 500, "--over-the-air --retire 0");
    fleet.give([1], "planned");
    let history = fleet.dir.read("fleet/history");
    fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), "--via another");
    assert!(fleet.dir.read("fleet/history") == history);
}

#[test]
fn so_it_does_if_the_stations_folders_had_been_taken_away() {
    let fleet = in_the_field();
    fleet.make("hand", "fleet", 40, "");
    fleet.copy("hand/station-1", "stick");
    fleet.erase("hand");
    fleet.give([1], "stick");
    fleet.refuses(
        &format!("fleet stolen fleet 4 {VIA}"),
        "Take it back by hand",
    );
}

#[test]
fn a_theft_after_an_erased_epoch_by_hand_waits_at_a_station_that_has_played_no_run() {
    let mut fleet = Fleet::provision("one-speaker");
    fleet.start("real");
    fleet.make("hand", "fleet", 500, "");
    fleet.erase("hand");
    let mut theft = Process::start(fleet.dir(), &format!("fleet stolen fleet 3 {VIA}"), "log");
    let waits = || fleet.dir.read("log").contains("Waiting for a run");
    wait_until(|| waits() || theft.0.try_wait().unwrap().is_some_and(|it| it.success()));
    assert!(waits(), "it only warns");
}
