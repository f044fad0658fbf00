use std::ops::Deref;

use serde_json::Value;

use crate::common::{Scratch, json, printed};

pub const STATIONS: usize = 40;

/// A folder that holds the scenario `mesh`: a small basin with inputs and no faults.
pub struct Workbench(Scratch);

impl Deref for Workbench {
    type Target = Scratch;

    fn deref(&self) -> &Scratch {
        &self.0
    }
}

impl Workbench {
    pub fn new(runs: u64) -> Self {
        Self::generate(&format!("basin --stations {STATIONS} --runs {runs}"))
    }

    pub fn generate(what: &str) -> Self {
        let folder = Scratch::new();
        printed(&folder, &format!("generate {what} --faults 0 --out mesh"));
        Workbench(folder)
    }

    /// Replaces a text that the scenario's settings must hold.
    pub fn change(&self, old: &str, new: &str) {
        let settings = self.read("mesh/scenario.toml");
        assert!(settings.contains(old));
        self.write("mesh/scenario.toml", &settings.replacen(old, new, 1));
    }

    pub fn set_faults(&self, rows: &str) {
        self.write(
            "mesh/faults.csv",
            &format!("at,until,kind,stations\n{rows}\n"),
        );
    }

    pub fn set_inputs(&self, rows: &str) {
        self.write("mesh/inputs.csv", &format!("run,station,add\n{rows}\n"));
    }

    /// Plays `mesh` into `out` from seed 1, has `check` pass the history, and returns the summary.
    #[track_caller]
    pub fn play(&self, command: &str, out: &str) -> Value {
        let summary = json(self, &format!("{command} mesh --seed 1 --out {out}"));
        self.check(out);
        summary
    }

    #[track_caller]
    pub fn check(&self, out: &str) {
        let output = crate::common::run(self, &format!("check {out}"));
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
