use std::fs;

use crate::common::{printed, run};
use crate::fleet::{Fleet, ROVERS, copy_folder};

const CAPTURED: usize = 3;
const RESTARTED: usize = 5;
const AWAY: usize = 6;
const FIRST_RUN: u64 = 6;

/// The keys are random, so this allows several times what a return takes.
const RUNS_TO_RETURN: u64 = 40;

#[test]
fn an_epoch_crosses_a_mesh_on_one_speaker() {
    an_epoch_crosses_the_mesh("one-speaker", 0);
}

#[test]
fn an_epoch_crosses_a_mesh_on_apertures() {
    // With two rovers gone, the end of this row misses about one run in 75, in any epoch.
    an_epoch_crosses_the_mesh("apertures", 1);
}

/// It shuts out a rover that hears every frame, and reaches one that comes back late.
fn an_epoch_crosses_the_mesh(schedule: &str, may_abort: usize) {
    let mut fleet = Fleet::provision(schedule);
    fleet.start("virtual");
    for id in 0..ROVERS {
        let line = format!("submit fleet/station-{id} --add {}", 1 << id);
        printed(fleet.dir(), &line);
    }
    fleet.play_through(0);
    fleet.stations.remove(&AWAY);
    fleet.announce(FIRST_RUN, &format!("--retire {CAPTURED}"));
    let mut written = fs::read_dir(fleet.dir().join("next")).unwrap();
    assert!(written.all(|entry| entry.unwrap().path().is_file()));

    (1..FIRST_RUN - 1).for_each(|run| fleet.play_through(run));
    // What a station has heard outlives a crash.
    fleet.stations.remove(&RESTARTED);
    fleet.start_station(RESTARTED);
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
    let results = (FIRST_RUN..=FIRST_RUN + 2).map(|run| fleet.result(7, run));
    let results: Vec<_> = results.filter(|result| !result.is_null()).collect();
    assert!(results.len() + may_abort >= 3);
    assert!(results.iter().all(|it| it["sum"] == sum - (1 << AWAY)));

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
    assert!(
        captured["alarms"]
            .to_string()
            .contains("retired or replaced")
    );
    let submit = run(
        fleet.dir(),
        &format!("submit fleet/station-{CAPTURED} --add 3"),
    );
    assert!(String::from_utf8_lossy(&submit.stderr).starts_with("error: refused"));
    let identity = format!("fleet/station-{CAPTURED}/identity/epoch-1");
    assert!(!fleet.dir().join(identity).exists());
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
    printed(fleet.dir(), "submit fleet/station-7 --add 5");
    fleet.play_through(0);
    let file = fleet.dir().join("mesh/scenario.toml");
    let settings = fs::read_to_string(&file).unwrap();
    fs::write(
        file,
        format!("algorithms = [\"census\", \"max\"]\n{settings}"),
    )
    .unwrap();
    fleet.announce(FIRST_RUN, "");
    printed(fleet.dir(), "submit fleet/station-7 --add 20");
    fleet.play_through(FIRST_RUN - 1);
    (0..ROVERS).for_each(|id| fleet.await_epoch(id, 1));
    printed(
        fleet.dir(),
        "submit fleet/station-2 --field reading --set 9",
    );
    fleet.play_through(FIRST_RUN + 1);
    let result = fleet.result(0, FIRST_RUN + 1);
    assert_eq!(result["sum"], 25);
    assert_eq!(result["max"]["value"], 9);
    assert_eq!(fleet.result(0, 0)["sum"], 5);
}
