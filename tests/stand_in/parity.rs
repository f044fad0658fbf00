//! The two backends agree, and the posts' slots depend on the seed alone.

use serde_json::json;

use crate::workbench::{STATIONS, Workbench, per_run};

const DRIVING: &str =
    "canyon --stations 40 --winding --fence none --post-layout random --moves 1 --move-reach 300";

const FENCED: &str = "canyon --stations 30 --winding --post-layout random --moves 1";

#[test]
fn without_faults_both_backends_write_the_same_history_and_tap() {
    let meshes = [
        ("ladder --stations 30", "one-speaker"),
        ("basin --stations 30", "aloha"),
        (
            "canyon --stations 40 --no-ground --moves 0.2",
            "one-speaker",
        ),
        (DRIVING, "apertures"),
        (FENCED, "cells"),
    ];
    for (mesh, schedule) in meshes {
        let bench = Workbench::generate(&format!("{mesh} --runs 2"));
        if schedule == "apertures" {
            let rough = "[impairments]\npower_step_db = 1\nposition_error_m = 3\nshadowing = 0.05";
            let settings = bench.read("mesh/scenario.toml");
            bench.write("mesh/scenario.toml", &format!("{settings}\n{rough}\n"));
        }
        if schedule == "cells" {
            // A radio that needs two slots to turn round.
            bench.change("\"reference\"", "\"lr2021\"");
        }
        let [simulated, real] = ["simulate", "cluster"]
            .map(|it| bench.play(&format!("{it} --tap csv --schedule {schedule}"), it));
        assert_eq!(simulated["committed_runs"], 2);
        for key in [
            "slots_per_run",
            "air_seconds",
            "deadline_seconds",
            "transmit_share",
            "listen_seconds",
            "relays",
            "full_power_seconds",
            "schedule",
        ] {
            assert_eq!(simulated[key], real[key], "{key}");
        }
        for file in [
            "history.jsonl",
            "events.jsonl",
            "tap/run-0.csv",
            "tap/run-1.csv",
        ] {
            let [a, b] = ["simulate", "cluster"].map(|it| bench.read(&format!("{it}/{file}")));
            assert!(a.lines().count() > 30 && a == b, "{mesh}: {file}");
        }
    }
}

/// A fault that strikes as the relays save a proposal shows whether they were told that the silence had begun.
#[test]
fn both_give_the_same_results_when_relays_pause_or_crash_at_any_stage_of_a_run() {
    let bench = Workbench::generate(&format!("{FENCED} --runs 13"));
    let stations = bench.read("mesh/stations.csv");
    let relays = stations.lines().filter(|it| it.contains("relay"));
    let relays = Vec::from_iter(relays.filter_map(|it| it.split(',').next()));
    let some = Vec::from_iter(relays.iter().copied().step_by(9)).join(" ");
    let all = relays.join(" ");
    let faults = [
        format!("1.6,2,pause,{all}"),
        format!("3.6,4,crash,{all}"),
        format!("5.1,5.4,pause,{some}"),
        format!("6.4,6.5,pause,{some}"),
        format!("7.45,7.9,crash,{some}"),
        format!("9.6,9.8,pause,{some}"),
        format!("11.9,12,pause,{all}"),
    ];
    bench.set_faults(&faults.join("\n"));
    let [simulated, real] = ["simulate", "cluster"].map(|it| bench.play(it, it));
    for key in ["aborted", "excluded", "result"] {
        assert_eq!(per_run(&simulated, key), per_run(&real, key), "{key}");
    }
    assert_eq!(per_run(&real, "aborted")[1], 30);
    assert_eq!(per_run(&real, "result")[2]["follows"], 1);
}

/// This fence is long enough for detours and retries.
#[test]
fn so_they_do_through_floods_breaks_power_cuts_and_lost_stores() {
    let bench = Workbench::generate("canyon --stations 120 --length 6000 --runs 13");
    let stations = bench.read("mesh/stations.csv");
    let x_m = stations.split(',').position(|it| it == "x_m").unwrap();
    let ids = |word: &str, stretch: std::ops::Range<f64>| {
        let rows = stations.lines().skip(1).filter(|it| it.contains(word));
        let rows = rows.map(|it| Vec::from_iter(it.split(',')));
        let rows = rows.filter(|it| stretch.contains(&it[x_m].parse::<f64>().unwrap()));
        Vec::from_iter(rows.map(|it| it[0])).join(" ")
    };
    let [rovers, relays] = ["rover", "relay"].map(|it| ids(it, f64::MIN..f64::MAX));
    let faults = [
        format!("1.4,3,outage,{}", ids("listener", 2_400.0..3_700.0)),
        format!("3.38,4.45,cut,{}", ids("", f64::MIN..1_800.0)),
        format!("5.45,6,outage,{rovers}"),
        format!("7.5,8,outage,{relays}"),
        format!("9.2,10,wipe,{}", ids("relay", 1_000.0..5_000.0)),
        format!("11.3,12,outage,{}", ids("relay", 3_700.0..5_800.0)),
    ];
    bench.set_faults(&faults.join("\n"));
    let [simulated, real] = ["simulate", "cluster"].map(|it| bench.play(it, it));
    for key in ["aborted", "excluded", "result"] {
        assert_eq!(per_run(&simulated, key), per_run(&real, key), "{key}");
    }
    let counts = per_run(&real, "result");
    for calm in [6, 8, 10, 12] {
        assert_eq!(counts[calm]["count"], 120, "run {calm}");
    }
    assert!(counts[2]["count"].as_u64().unwrap() < 120, "the flood");
}

#[test]
fn inputs_and_an_abort_change_no_slot_that_a_post_hears() {
    hears_the_same_slots(&Workbench::new(1));
}

#[test]
fn inputs_and_an_abort_change_no_slot_or_range_on_apertures() {
    hears_the_same_slots(&Workbench::generate(&format!("{DRIVING} --runs 1")));
}

fn hears_the_same_slots(bench: &Workbench) {
    let heard = |command: &str, out: &str| {
        let summary = bench.play(&format!("{command} --tap csv --snaplen 0"), out);
        let power = summary["full_power_seconds"].clone();
        (
            summary,
            (power, bench.read(&format!("{out}/tap/run-0.csv"))),
        )
    };
    let everyone = |ids: std::ops::Range<usize>| Vec::from_iter(ids.map(|id| id.to_string()));
    let (usual, slots) = heard("cluster", "usual");

    let inputs = everyone(0..STATIONS).join(",4000000000\n0,");
    bench.set_inputs(&format!("0,{inputs},4000000000"));
    let (rich, rich_slots) = heard("cluster", "rich");
    assert_eq!(
        rich["per_run"][0]["result"]["sum"],
        4_000_000_000 * STATIONS
    );
    assert_ne!(per_run(&rich, "result"), per_run(&usual, "result"));
    assert!(rich_slots == slots);

    let half = everyone(0..STATIONS / 2).join(" ");
    bench.set_faults(&format!("0,,cut,{half}"));
    let (split, split_slots) = heard("cluster", "split");
    assert_eq!(per_run(&split, "aborted"), json!([STATIONS]));
    assert!(split_slots == slots);

    // The control: stations that die do change the slots, though not their distribution.
    bench.set_faults(&format!("0,,crash,{half}"));
    assert!(heard("simulate", "dead").1 != slots);
}
