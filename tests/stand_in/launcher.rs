//! The launcher's care of its children, and a cluster that is kept running.

use std::collections::HashSet;
use std::process::Command;

use quiet_mesh_scenario::Scenario;
use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::common::{json, printed, run};
use crate::running::{Running, children, wait_until};
use crate::workbench::{STATIONS, Workbench};

const KEPT: &str = "cluster mesh --out out --keep-running --pace 0.2";

fn signal(bench: &Workbench, argument: &str, signal: Signal) {
    let mut children = children(bench).into_iter();
    let child =
        children.find(|(_, arguments)| arguments[1..3].iter().any(|it| it.ends_with(argument)));
    kill_process(child.unwrap().0, signal).unwrap();
}

fn pass_deadlines(bench: &Workbench, count: usize) {
    let before = bench.lines("out", "joined").len();
    wait_until(|| bench.lines("out", "joined").len() >= before + count);
}

#[test]
fn a_killed_launcher_takes_even_its_stopped_children_with_it() {
    let bench = Workbench::new(1);
    let launcher = Running::start(&bench, KEPT);
    printed(&bench, "fault out pause 0-9");
    assert_eq!(children(&bench).len(), STATIONS + 1);
    launcher.end(Signal::KILL);
    wait_until(|| children(&bench).is_empty());
}

#[test]
fn check_says_that_other_clients_may_explain_a_wrong_sum() {
    let bench = Workbench::new(1);
    let launcher = Running::start(&bench, KEPT);
    printed(&bench, "submit out/fleet/station-3 --add 5 --wait");
    pass_deadlines(&bench, 1);
    assert!(launcher.end(Signal::INT).success());
    let verdict = run(&bench, "check out");
    assert_eq!(verdict.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&verdict.stdout).contains("lacks other clients' inputs"));
}

#[test]
fn injected_faults_strike_and_are_recorded() {
    let bench = Workbench::new(1);
    let launcher = Running::start(&bench, KEPT);
    bench.refuses("fault out crash 3 4000", "there is no station 4000");
    for fault in [
        "crash 1,2",
        "pause 3",
        "cut 4",
        "wipe 5 --for 0.5",
        "rollback 6 --for 0.1",
    ] {
        printed(&bench, &format!("fault out {fault}"));
    }
    pass_deadlines(&bench, 5);
    let excluded = || json(&bench, "result out/fleet/station-0")["excluded"].clone();
    assert_eq!(excluded(), json!([1, 2, 3, 4]));
    printed(&bench, "fault out channel");
    assert_eq!(printed(&bench, "fault out heal"), "faults healed: 3\n");
    pass_deadlines(&bench, 4);
    assert_eq!(excluded(), json!([]));

    assert!(launcher.end(Signal::INT).success());
    assert_eq!(children(&bench), []);
    bench.check("out");
    let kinds = |event| {
        Value::from_iter(
            bench
                .lines("out", event)
                .iter()
                .map(|it| it["kind"].clone()),
        )
    };
    assert_eq!(
        kinds("fault"),
        json!(["crash", "pause", "cut", "wipe", "rollback"])
    );
    assert_eq!(kinds("healed").as_array().unwrap().len(), 5);
}

#[test]
fn an_unplanned_exit_is_reported() {
    let bench = Workbench::new(1);
    let launcher = Running::start(&bench, KEPT);
    signal(&bench, "station-7", Signal::ABORT);
    pass_deadlines(&bench, 2);
    assert_eq!(launcher.end(Signal::TERM).code(), Some(2));
    assert!(bench.read("said").contains("station 7 ended unplanned"));
    let summary: Value = bench.read("out/summary.json").parse().unwrap();
    assert_eq!(summary["unplanned_exits"][0]["station"], 7);
    bench.check("out");
}

#[test]
fn a_station_that_someone_else_stops_is_passed_over() {
    let bench = Workbench::new(1);
    let _launcher = Running::start(&bench, KEPT);
    pass_deadlines(&bench, 1);
    signal(&bench, "station-7", Signal::STOP);
    pass_deadlines(&bench, 3);
    assert!(bench.read("said").contains("station 7, asked for run"));
    let latest = json(&bench, "result out/fleet/station-0");
    assert_eq!(latest["excluded"], json!([7]));
}

#[test]
fn a_station_that_someone_else_stops_holds_up_neither_a_new_channel_nor_the_end() {
    let bench = Workbench::new(1);
    let launcher = Running::start(&bench, KEPT);
    pass_deadlines(&bench, 1);
    signal(&bench, "station-7", Signal::STOP);
    printed(&bench, "fault out channel");
    pass_deadlines(&bench, 2);
    assert!(launcher.end(Signal::INT).success());
    let summary: Value = bench.read("out/summary.json").parse().unwrap();
    assert!(summary["runs"].as_u64() >= Some(3));
}

#[test]
fn a_new_channel_plays_on_while_the_whole_fleet_is_down() {
    let bench = Workbench::generate("basin --stations 6 --runs 6");
    bench.set_faults("1,2.5,crash,0 1 2 3 4 5");
    let summary = json(&bench, "cluster mesh --seed 1 --out out --kill-channel 2");
    assert_eq!(summary["runs"], 6);
}

#[test]
fn ctrl_c_in_a_runs_last_block_leaves_that_run_in_the_record() {
    let bench = Workbench::generate("canyon --stations 8 --length 400 --runs 3");
    bench.change("save_ms = 500", "save_ms = 3000");
    bench.set_inputs("0,1,5");
    let launcher = Running::start(&bench, "cluster mesh --out out --clock real");
    wait_until(|| {
        let status = json(&bench, "steer out/channel status");
        status["time"]["At"]["slot"].as_u64() >= status["timing"]["guard_slot"].as_u64()
    });
    std::thread::sleep(std::time::Duration::from_millis(500));
    assert_eq!(launcher.end(Signal::INT).code(), Some(2));
    let summary: Value = bench.read("out/summary.json").parse().unwrap();
    assert_eq!(summary["runs"], 1);
}

#[test]
fn a_run_is_not_called_aborted_for_want_of_an_answer() {
    let bench = Workbench::generate("canyon --stations 8 --length 400 --runs 5");
    bench.set_faults("1.999,2.5,pause,0 1 2 3 4 5 6 7");
    let said = printed(&bench, "simulate mesh --seed 1 --out out");
    let (_, later) = said.split_once("run 1: no answer").expect(&said);
    let (once_back, _) = later.split_once("run 3: ").expect(&said);
    assert!(once_back.contains("run 1: coordinator"), "{said}");
    let summary: Value = bench.read("out/summary.json").parse().unwrap();
    assert_eq!(summary["per_run"][1]["committed"], 8);

    bench.set_faults("0.999,1,wipe-all,0 1 2 3 4 5 6 7");
    let said = printed(&bench, "simulate mesh --seed 1 --out restarted");
    assert!(said.contains("run 1: committed with no members"), "{said}");
}

#[test]
fn a_dead_channel_ends_the_cluster() {
    let bench = Workbench::new(1);
    let _launcher = Running::start(&bench, KEPT);
    signal(&bench, "channel", Signal::KILL);
    wait_until(|| {
        bench
            .read("said")
            .contains("error: the channel ended unplanned")
    });
    assert_eq!(children(&bench), []);
}

#[test]
fn it_works_from_a_long_path_with_a_low_descriptor_limit() {
    let bench = Workbench::new(1);
    let out = ["a folder with a long name"; 12].join("/");
    let output = Command::new("sh")
        .args([
            "-c",
            r#"ulimit -Sn 24 && exec "$0" cluster mesh --out "$1" --json"#,
        ])
        .args([env!("CARGO_BIN_EXE_quiet-mesh"), &out])
        .current_dir(&**bench)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(summary["per_run"][0]["committed"], STATIONS);
    assert!(summary["peak_station_kib"].as_u64() > Some(0));
}

#[test]
fn the_demo_leaves_nothing_behind_whether_it_ends_or_is_interrupted() {
    let bench = Workbench::new(1);
    let entries = || bench.read_dir().unwrap().count();
    let output = Command::new(env!("CARGO_BIN_EXE_quiet-mesh"))
        .args(["demo", "--stations", "60"])
        .env("TMPDIR", &**bench)
        .current_dir(&**bench)
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && text.ends_with("PASS\n"),
        "{output:?}"
    );
    for word in [
        "coordinator ",
        "count ",
        "season_sum ",
        ", sum ",
        "excluded: ",
    ] {
        assert_eq!(text.matches(word).count(), 3, "{text}");
    }
    assert_eq!((entries(), children(&bench)), (1, vec![]));

    let launcher = Running::start(&bench, "demo --stations 20 --fence none --pace 1000");
    assert_eq!((entries(), children(&bench).len()), (3, 20 + 1));
    assert_eq!(launcher.end(Signal::INT).code(), Some(2));
    assert_eq!((entries(), children(&bench)), (2, vec![]));
}

#[test]
fn a_record_that_spans_epochs_with_other_lengths_of_run_passes() {
    let bench = Workbench::generate("canyon --stations 8 --length 300");
    let launcher = Running::start(&bench, KEPT);
    let mut before = "out/fleet".to_owned();
    let radios = ["\"reference\"", "\"802.15.4\""];
    for epoch in [1, 2] {
        bench.change(radios[(epoch + 1) % 2], radios[epoch % 2]);
        let (out, first_run) = launcher.announce(&bench, &before, "", 0);
        wait_until(|| bench.lines("out", "joined").len() > first_run + 1);
        before = out;
    }
    launcher.end(Signal::INT);
    let outcomes = bench.lines("out", "outcome");
    let deadlines = outcomes.iter().map(|it| it["end_slot"].as_u64());
    assert_eq!(HashSet::<_>::from_iter(deadlines).len(), 2);
    bench.check("out");
}

#[test]
fn after_an_epoch_with_another_fence_rovers_are_owed_what_that_fence_can_give() {
    let bench = Workbench::generate("canyon --stations 24 --length 1000");
    let scenario = Scenario::load(bench.join("mesh")).unwrap();
    let listeners = scenario
        .fence()
        .unwrap()
        .stations
        .into_iter()
        .filter(|it| it.colour.is_some());
    let (near, far): (Vec<_>, Vec<_>) =
        listeners.partition(|it| it.place().distance(scenario.stations[0].place) < 250.0);
    let near = Vec::from_iter(near.iter().map(|it| it.id.to_string()));
    let launcher = Running::start(&bench, KEPT);
    let owed = |out| {
        Vec::from_iter(
            bench
                .lines(out, "joined")
                .iter()
                .map(|it| it["stations"].clone()),
        )
    };
    wait_until(|| !owed("out").is_empty());
    let retire = format!("--retire {}", near.join(","));
    let (_, first_run) = launcher.announce(&bench, "out/fleet", &retire, far[0].id);
    wait_until(|| owed("out").len() > first_run + 1);
    launcher.end(Signal::INT);
    bench.set_faults(&format!("0,,crash,{}", near.join(" ")));
    bench.play("simulate", "new");
    let (played, new) = (owed("out"), owed("new"));
    assert_ne!(played[first_run - 1], new[1]);
    assert_eq!(played[first_run], new[1]);
    bench.check("out");
}
