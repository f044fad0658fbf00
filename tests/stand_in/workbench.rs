use std::fs;
use std::path::Path;

use serde_json::Value;
use tempfile::TempDir;

use crate::common::{json, printed};

pub const STATIONS: usize = 40;

/// A folder that holds the scenario `mesh`: a small basin with inputs and no faults.
pub struct Workbench(TempDir);

impl Workbench {
    pub fn new(runs: u64) -> Self {
        Self::generate(&format!("basin --stations {STATIONS} --runs {runs}"))
    }

    pub fn generate(what: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        printed(
            folder.path(),
            &format!("generate {what} --faults 0 --out mesh"),
        );
        Workbench(folder)
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn write(&self, file: &str, text: &str) {
        fs::write(self.path().join(file), text).unwrap();
    }

    pub fn read(&self, file: &str) -> String {
        fs::read_to_string(self.path().join(file)).unwrap()
    }

    /// Plays `mesh` into `out` from seed 1, has `check` pass the history, and returns the summary.
    #[track_caller]
    pub fn play(&self, command: &str, out: &str) -> Value {
        let summary = json(self.path(), &format!("{command} mesh --seed 1 --out {out}"));
        self.check(out);
        summary
    }

    #[track_caller]
    pub fn check(&self, out: &str) {
        let output = crate::common::run(self.path(), &format!("check {out}"));
        assert!(output.status.success(), "{output:?}");
    }

    /// The lines of one type in a history and its events.
    pub fn lines(&self, out: &str, kind: &str) -> Vec<Value> {
        let text = ["history", "events"].map(|log| self.read(&format!("{out}/{log}.jsonl")));
        // The last line of a running cluster's log may be unfinished.
        let lines = text
            .iter()
            .flat_map(|it| it.lines())
            .flat_map(serde_json::from_str);
        lines.filter(|line: &Value| line["type"] == kind).collect()
    }
}

/// One key of every run in a summary.
pub fn per_run(summary: &Value, key: &str) -> Value {
    let runs = summary["per_run"].as_array().unwrap();
    runs.iter().map(|run| run[key].clone()).collect()
}
