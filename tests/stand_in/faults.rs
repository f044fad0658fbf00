//! Each kind of fault does what it says, on both stages.

use serde_json::{Value, json};

use crate::common::{json, printed, run};
use crate::workbench::{STATIONS, Workbench, per_run};

const STAGES: [&str; 2] = ["simulate", "cluster"];

fn bench(runs: u64, inputs: &str, faults: &str) -> Workbench {
    let bench = Workbench::new(runs);
    bench.set_inputs(inputs);
    bench.set_faults(faults);
    bench
}

fn sums(summary: &Value) -> Value {
    let results = per_run(summary, "result");
    results
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["sum"].clone())
        .collect()
}

#[test]
fn an_input_waits_for_its_station() {
    let bench = bench(
        4,
        "1,3,5\n1,4,70\n1,5,900",
        "0.9,1.5,crash,3\n0.9,1.5,pause,4\n0.9,,crash,5",
    );
    for stage in STAGES {
        let summary = bench.play(stage, stage);
        let acks = bench.lines(stage, "ack");
        let acks = Vec::from_iter(acks.iter().map(|it| [&it["station"], &it["first_run"]]));
        assert_eq!(json!(acks), json!([[3, 2], [4, 2]]), "{stage}");
        assert_eq!(summary["inputs_unacknowledged"], 1);
        assert_eq!(
            per_run(&summary, "excluded"),
            json!([[], [3, 4, 5], [5], [5]])
        );
        assert_eq!(sums(&summary), json!([0, 0, 75, 75]));
    }
}

#[test]
fn inputs_and_faults_past_the_last_run_draw_a_warning() {
    let bench = bench(1, "0,3,5\n1,3,5\n9,3,5", "1,,crash,3");
    let said = |runs| {
        let output = run(&bench, &format!("simulate mesh --runs {runs} --out {runs}"));
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(said(1).contains("2 of the scenario's inputs and 1 of its faults"));
    assert!(!said(10).contains("leaves out"));
}

#[test]
fn a_rollback_brings_back_an_older_store_and_a_wipe_an_empty_one() {
    let inputs = "0,3,1\n1,3,20\n2,3,300\n3,3,4000\n0,4,50000\n3,4,600000";
    let bench = bench(5, inputs, "3,3,rollback-all,3\n3,3,wipe-all,4");
    for stage in STAGES {
        let summary = bench.play(stage, stage);
        let forgotten = bench.lines(stage, "no-record");
        let forgotten = Vec::from_iter(forgotten.iter().map(|it| [&it["station"], &it["run"]]));
        assert_eq!(
            json!(forgotten),
            json!([[4, 0], [4, 1], [3, 2], [4, 2]]),
            "{stage}"
        );
        // The mesh gives back what it had counted. The last inputs were on those disks alone.
        assert_eq!(sums(&summary), json!([50001, 50021, 50321, 0, 50321]));
        let fates = bench.lines(stage, "fate");
        let lost = fates.iter().filter(|it| it["fate"] == "lost");
        assert_eq!((fates.len(), lost.count()), (6, 2), "{stage}: {fates:?}");
    }
}

#[test]
fn a_lost_store_loses_no_input() {
    let inputs = "0,3,1\n1,3,20\n2,3,300\n3,3,4000\n0,4,50000\n3,4,600000";
    let bench = bench(6, inputs, "3,3,rollback,3\n3,3,wipe,4");
    let [simulated, real] = STAGES.map(|stage| {
        let sums = sums(&bench.play(stage, stage));
        assert_eq!(sums[5], 654321, "{stage}");
        assert_eq!(bench.lines(stage, "no-record").len(), 4, "{stage}");
        let fates = bench.lines(stage, "fate");
        assert_eq!(fates.iter().filter(|it| it["fate"] == "counted").count(), 6);
        sums
    });
    assert_eq!(simulated, real);
}

#[test]
fn overlapping_faults_end_with_the_last_of_them() {
    let faults = "0.2,1.5,pause,3\n0.4,0.6,crash,3\n0.3,0.5,crash,4\n0.4,2.5,crash,4\n\
                  0,2,cut,5\n0,1,cut,5 6\n0.5,0.5,pause,7";
    let bench = bench(4, "0,1,1", faults);
    let [simulated, real] = STAGES.map(|stage| bench.play(stage, stage));
    assert_eq!(per_run(&real, "silent"), json!([2, 1, 0, 0]));
    assert_eq!(
        per_run(&real, "excluded"),
        json!([[5, 6], [3, 4, 5], [4], []])
    );
    assert_eq!(per_run(&real, "excluded"), per_run(&simulated, "excluded"));
    for kind in ["fault", "healed", "joined"] {
        let [a, b] = STAGES.map(|stage| {
            let mut lines = bench.lines(stage, kind);
            lines.iter_mut().for_each(|line| drop(line["after"].take()));
            lines
        });
        assert_eq!(a, b);
    }
}

#[test]
fn a_commit_is_owed_unless_the_mesh_is_split_at_some_moment() {
    // Two rings of 20, which only stations 0 and 1 join.
    let ring = |first: usize| (0..20).map(move |at| (first + at, first + (at + 1) % 20));
    let links = ring(0).chain(ring(20)).chain([(0, 20), (1, 21), (19, 2)]);
    let links = String::from_iter(links.map(|(a, b)| format!("{a},{b}\n")));
    let faults = "0.1,0.2,pause,0\n0.3,0.4,pause,1\n1.1,1.4,pause,0\n1.3,1.5,pause,1";
    let bench = bench(2, "0,1,1", faults);
    bench.write("mesh/links.csv", &format!("a,b\n{links}"));
    bench.play("simulate", "out");
    let joined = bench.lines("out", "joined");
    let owed = joined
        .iter()
        .map(|it| it["stations"].as_array().unwrap().len());
    assert_eq!(Vec::from_iter(owed), [STATIONS - 2, 0]);
}

#[test]
fn the_promises_hold_under_load_with_kills_stops_and_a_lost_channel() {
    let bench = bench(8, "0,1,1", "2.5,2.6,wipe-all,0\n4.5,4.6,rollback-all,1");
    let summary = bench.play("cluster --load 500 --chaos 0.1 --kill-channel 4", "out");
    assert_eq!(summary["channel"]["restarts"], 2);
    assert_eq!(summary["unplanned_exits"], json!([]));
    assert!(summary["committed_runs"].as_u64() >= Some(6));
    assert!(bench.lines("out", "fault").len() > 30);
    let offers = bench.lines("out", "offer");
    let mid_run = |at: &Value| at["run"] != -1 && at["slot"] != summary["slots_per_run"];
    assert!(offers.iter().any(|offer| mid_run(&offer["at"])));
}

#[test]
fn on_the_real_clock_outcomes_come_at_the_deadline() {
    let bench = Workbench::new(1);
    let summary = json(&bench, "cluster mesh --clock real --out out");
    // A loaded machine may make frames late and the run abort, but no outcome early.
    printed(&bench, "check out --min-progress 0");
    let run = &summary["per_run"][0];
    assert!(run["wall_seconds"].as_f64() >= summary["air_seconds"].as_f64());
    assert_eq!(run["silent"], 0);
    assert_eq!(summary["outcome_delay_ms"]["clients"], STATIONS);
}
