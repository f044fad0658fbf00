//! Options, warnings and the output folder.

use crate::common::{json, printed, run};
use crate::workbench::{STATIONS, Workbench};

#[test]
fn an_earlier_result_and_a_users_files_are_left_alone() {
    let bench = Workbench::new(1);
    bench.write("out/logs/notes.txt", "mine");
    bench.refuses("cluster mesh --out out", "out/logs exists");
    bench.play("simulate", "out");
    let history = bench.read("out/history.jsonl");
    for command in ["simulate mesh", "cluster mesh", "demo --stations 20"] {
        bench.refuses(&format!("{command} --out out"), "summary.json exists");
    }
    assert_eq!(bench.read("out/history.jsonl"), history);
    assert_eq!(bench.read("out/logs/notes.txt"), "mine");
}

#[test]
fn the_printed_seed_replays_a_run() {
    let bench = Workbench::new(3);
    let options = "--runs 1 --tap csv --snaplen 4";
    let text = printed(&bench, &format!("simulate mesh --out a {options}"));
    let seed = text
        .strip_prefix("seed ")
        .unwrap()
        .split(':')
        .next()
        .unwrap();
    let summary = json(
        &bench,
        &format!("simulate mesh --out b {options} --seed {seed}"),
    );
    assert_eq!(
        summary,
        bench
            .read("b/summary.json")
            .parse::<serde_json::Value>()
            .unwrap()
    );
    assert_eq!(summary["runs"], 1);
    let tap = bench.read("a/tap/run-0.csv");
    assert!(tap == bench.read("b/tap/run-0.csv"));
    assert!(
        tap.lines()
            .skip(1)
            .all(|row| row.rsplit(',').next().unwrap().len() == 8)
    );
    // Once at the deadline, and once at the end.
    assert_eq!(bench.lines("a", "outcome").len(), 2 * STATIONS);
}

#[test]
fn a_mesh_outside_its_class_runs_with_a_warning() {
    let bench = Workbench::generate("ladder --stations 30 --runs 1");
    bench.change("max_diameter = 15", "max_diameter = 2");
    let output = run(&bench, "simulate mesh --out out");
    let warnings = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && warnings.contains("max_diameter"),
        "{warnings}"
    );
}

#[test]
fn a_bad_request_starts_nothing() {
    let bench = Workbench::new(1);
    bench.refuses("cluster mesh --out out --runs 0", "--runs");
    bench.refuses("cluster mesh --out out --clock real --pace 1", "--pace");
    bench.refuses("fault out heal", "no cluster is running in out");
    bench.set_faults("0.5,,crash,4000");
    bench.refuses("cluster mesh --out out", "faults.csv");
    assert!(!bench.join("out").exists());
}

#[test]
fn an_export_has_the_rovers_names_although_a_relay_s_folder_comes_first() {
    let bench = Workbench::generate("canyon --stations 8 --length 300 --runs 1");
    let mut scenario = quiet_mesh_scenario::Scenario::load(bench.join("mesh")).unwrap();
    scenario.stations[0].name = Some("Ada".into());
    scenario.save(bench.join("named")).unwrap();
    printed(&bench, "cluster named --out out");
    let folders = "out/fleet/station-8 out/fleet/station-0";
    let table = printed(&bench, &format!("result {folders} --all --csv"));
    assert!(table.contains("excluded_names,coordinator_name"), "{table}");
}

#[test]
fn orders_need_no_other_algorithm() {
    for mesh in ["basin --stations 8", "canyon --stations 8 --length 300"] {
        let bench = Workbench::generate(&format!("{mesh} --runs 2"));
        bench.change(r#"["census"]"#, r#"["orders"]"#);
        bench.write("mesh/inputs.csv", "run,station,add\n");
        assert_eq!(bench.play("cluster", "out")["committed_runs"], 2);
    }
}
