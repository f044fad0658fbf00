use std::fs;

use crate::common::run;
use crate::fleet::{Fleet, ROVERS, copy_folder};

const CAPTURED: usize = 3;
const RESTARTED: usize = 5;
const AWAY: usize = 6;
const FIRST_RUN: u64 = 6;

/// This allows several times what a return takes.
const RUNS_TO_RETURN: u64 = 40;

#[test]
fn an_epoch_crosses_a_mesh_on_one_speaker() {
    an_epoch_crosses_the_mesh("one-speaker");
}

#[test]
fn an_epoch_crosses_a_mesh_on_apertures() {
    an_epoch_crosses_the_mesh("apertures");
}

/// It shuts out a rover that hears every frame, and reaches one that comes back late.
fn an_epoch_crosses_the_mesh(schedule: &str) {
    let mut fleet = Fleet::seeded(schedule);
    fleet.count_each();
    fleet.stations.remove(&AWAY);
    fleet.announce_seeded(FIRST_RUN, CAPTURED);
    let mut written = fs::read_dir(fleet.dir().join("next")).unwrap();
    assert!(written.all(|entry| !entry.unwrap().path().join("identity").exists()));

    (1..FIRST_RUN - 1).for_each(|run| fleet.play_through(run));
    // What a station has heard outlives a crash.
    fleet.restart(RESTARTED);
    assert_eq!(
        fleet.status(RESTARTED)["next_epoch"]["first_run"],
        FIRST_RUN
    );
    fleet.play_through(FIRST_RUN - 1);
    for id in (0..ROVERS).filter(|id| ![CAPTURED, AWAY].contains(id)) {
        fleet.await_epoch(id, 1);
    }
    fleet.play_through(FIRST_RUN + 2);
    let sum = 255 - (1 << CAPTURED);
    for run in FIRST_RUN..=FIRST_RUN + 2 {
        assert_eq!(fleet.result(7, run)["sum"], sum - (1 << AWAY), "run {run}");
    }

    fleet.start_station(AWAY);
    assert_eq!(fleet.status(AWAY)["epoch"], 0);
    let is_counted = |&number: &u64| {
        fleet.play_through(number);
        let line = format!("result fleet/station-{AWAY} --run {number} --json");
        let report = serde_json::from_slice::<serde_json::Value>(&run(fleet.dir(), &line).stdout);
        report.is_ok_and(|report| report["result"]["sum"] == sum)
    };
    let counted = (FIRST_RUN + 3..=FIRST_RUN + RUNS_TO_RETURN).find(is_counted);
    let counted = counted.expect("the rover that was away is counted again");
    println!("{schedule}: counted in its run {}", counted - FIRST_RUN - 2);
    assert_eq!(fleet.result(0, counted)["count"], ROVERS - 1);

    let captured = fleet.status(CAPTURED);
    assert_eq!(captured["epoch"], 0);
    let alarms = captured["alarms"].to_string();
    assert!(alarms.contains("retired or replaced"));
    let line = format!("submit fleet/station-{CAPTURED} --add 3 --key late");
    let submit = run(fleet.dir(), &line);
    assert!(String::from_utf8_lossy(&submit.stderr).starts_with("error: refused"));
    let identity = format!("fleet/station-{CAPTURED}/identity/epoch-1");
    assert!(!fleet.has(&identity));
}

#[test]
fn an_announcement_changes_no_transmission_before_its_first_run() {
    let (mut told, mut untold) = (Fleet::provision("apertures"), Fleet::provision("apertures"));
    fs::remove_dir_all(untold.dir().join("fleet")).unwrap();
    copy_folder(&told.dir().join("fleet"), &untold.dir().join("fleet"));
    told.start("virtual");
    untold.start("virtual");
    told.announce(FIRST_RUN, &format!("--retire {CAPTURED}"));
    let heard = |fleet: &Fleet, run| {
        fleet.play_through(run);
        let rows = fleet.tap(run).into_iter();
        Vec::from_iter(rows.map(|(slot, post, frame)| (slot, post, frame.len())))
    };
    for run in 0..FIRST_RUN {
        assert!(heard(&told, run) == heard(&untold, run), "run {run}");
    }
    told.await_epoch(ROVERS - 1, 1);
    assert!(heard(&told, FIRST_RUN) != heard(&untold, FIRST_RUN));
}

#[test]
fn an_announced_epoch_adds_an_algorithm_and_keeps_the_tallies() {
    let mut fleet = Fleet::provision("one-speaker");
    fleet.start("virtual");
    fleet.run("submit fleet/station-7 --add 5");
    fleet.play_through(0);
    fleet.change_scenario(|it| it.algorithms.push("max".into()));
    fleet.announce(FIRST_RUN, "");
    fleet.run("submit fleet/station-7 --add 20");
    fleet.play_through(FIRST_RUN - 1);
    (0..ROVERS).for_each(|id| fleet.await_epoch(id, 1));
    fleet.run("submit fleet/station-2 --field reading --set 9");
    fleet.play_through(FIRST_RUN + 1);
    let result = fleet.result(0, FIRST_RUN + 1);
    assert_eq!(result["sum"], 25);
    assert_eq!(result["max"]["value"], 9);
    assert_eq!(fleet.result(0, 0)["sum"], 5);
}
