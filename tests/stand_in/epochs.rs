//! Records of a cluster whose operator changes the roster, the algorithms or the season.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{json, printed};
use crate::running::{Running, wait_until};
use crate::workbench::Workbench;

/// A few rovers and their fence, with clients that add all the time.
struct Kept {
    launcher: Running,
    bench: Workbench,
    latest: String,
}

impl Kept {
    fn start() -> Self {
        Kept::on("canyon --stations 8 --length 300")
    }

    fn on(mesh: &str) -> Self {
        let bench = Workbench::generate(mesh);
        let line = "cluster mesh --out out --keep-running --pace 0.2 --load 40";
        let kept = Kept {
            launcher: Running::start(&bench, line),
            bench,
            latest: "out/fleet".to_owned(),
        };
        kept.play_past(1);
        kept
    }

    fn played(&self) -> usize {
        self.bench.lines("out", "joined").len()
    }

    fn play_past(&self, run: usize) {
        wait_until(|| self.played() > run);
    }

    /// Announces an epoch, and returns its first run.
    fn announce(&mut self, changes: &str) -> usize {
        let (out, first_run) = (self.launcher).announce(&self.bench, &self.latest, changes, 0);
        self.latest = out;
        first_run
    }

    /// Puts the latest epoch's new hardware in the place of a station's old.
    fn install(&self, id: u16) {
        printed(&self.bench, &format!("fault out crash {id}"));
        let folder = self.bench.join(format!("out/fleet/station-{id}"));
        fs::remove_dir_all(&folder).unwrap();
        let new = format!("{}/station-{id}", self.latest);
        fs::rename(self.bench.join(new), folder).unwrap();
        printed(&self.bench, "fault out heal");
    }

    /// Ends the cluster, has `check` pass its record, and returns the last run's result and who was owed it.
    #[track_caller]
    fn check(self) -> (Value, Value) {
        self.launcher.end(Signal::INT);
        let report = json(&self.bench, "check out");
        assert_eq!(report["verdict"], "held", "{report}");
        assert!(
            !report["notes"].to_string().contains("agreement only"),
            "{report}"
        );
        let owed = self.bench.lines("out", "joined").pop().unwrap();
        let outcome = self.bench.lines("out", "outcome").pop().unwrap();
        (outcome["result"].clone(), owed["stations"].clone())
    }
}

#[test]
fn a_record_that_spans_a_retirement_passes() {
    let mut kept = Kept::start();
    let first_run = kept.announce("--retire 7");
    kept.play_past(first_run + 2);
    let (result, owed) = kept.check();
    assert_eq!(owed, json!([0, 1, 2, 3, 4, 5, 6]));
    assert!(result["season_sum"].as_u64() > result["sum"].as_u64());
}

#[test]
fn new_hardware_is_owed_runs_once_the_cluster_runs_it_in_its_epoch() {
    let mut kept = Kept::start();
    let first_run = kept.announce("--retire 7 --replace 5 --replace 6");
    kept.install(5);
    kept.play_past(first_run + 2);
    kept.install(6);
    kept.play_past(kept.played() + 3);
    let first_run = kept.announce("--reinstate 7");
    kept.install(7);
    kept.play_past(first_run + 4);
    let (result, owed) = kept.check();
    assert_eq!(owed, json!([0, 1, 2, 3, 4, 5, 6, 7]));
    assert_eq!(result["count"], 8);
}

#[test]
fn a_record_that_spans_a_new_season_with_more_algorithms_passes() {
    let mut kept = Kept::start();
    let more = r#"["census", "top:2", "min:priority", "mean"]"#;
    kept.bench.change(r#"["census"]"#, more);
    let first_run = kept.announce("--new-season");
    kept.play_past(first_run + 3);
    let (result, _) = kept.check();
    assert_eq!(result["min:priority"], json!({"station": 0, "value": 0}));
}

#[test]
fn a_rover_that_the_cluster_does_not_run_owes_it_no_outcome() {
    let mut kept = Kept::on("canyon --stations 12 --length 300 --degree 6");
    let stations = kept.bench.read("mesh/stations.csv");
    let retired = stations
        .lines()
        .skip(1)
        .position(|it| it.contains("retired"));
    let id = retired.unwrap();
    let row = stations.lines().nth(id + 1).unwrap();
    let stations = stations.replace(row, &row.replace("retired", "rover"));
    kept.bench.write("mesh/stations.csv", &stations);
    let first_run = kept.announce(&format!("--reinstate {id}"));
    kept.play_past(first_run + 2);
    assert!(!kept.check().1.as_array().unwrap().contains(&id.into()));
}

/// Rover 3 was down as an epoch of another class began. Returns its first run.
fn back_from_another_class() -> (Kept, usize) {
    let mut kept = Kept::start();
    printed(&kept.bench, "fault out crash 3");
    kept.bench.change(r#"["census"]"#, r#"["census", "mean"]"#);
    let first_run = kept.announce("--share-air");
    kept.play_past(first_run + 1);
    printed(&kept.bench, "fault out heal");
    kept.play_past(kept.played() + 3);
    (kept, first_run)
}

#[test]
fn the_runs_go_on_when_a_rover_comes_back_that_missed_an_epoch_of_another_class() {
    let (kept, _) = back_from_another_class();
    let count = || json(&kept.bench, "result out/fleet/station-0")["result"]["count"].clone();
    // The channel refuses it, but it overhears the beacon.
    wait_until(|| count() == 8);
}

#[test]
fn a_refused_rover_owes_no_outcome_of_the_runs_that_it_was_down_for() {
    let (kept, first_run) = back_from_another_class();
    kept.launcher.end(Signal::INT);
    let report = kept.bench.answer("check out --json");
    let mut breaches = report["breaches"].as_array().unwrap().iter();
    let is_blamed = breaches.any(|it| it["run"].as_u64() < Some(first_run as u64));
    assert!(!is_blamed, "blamed for a run in which it was down");
}
