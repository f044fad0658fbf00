//! `generate`, `plan` and `audit`, as an operator runs them.

mod audit;
#[path = "../common/mod.rs"]
mod common;
mod fencing;
mod flaws;
mod plan;
mod surveys;

use common::{Scratch, json, printed};
use quiet_mesh_scenario::Scenario;
use serde_json::Value;

impl Scratch {
    /// One with the scenarios that these arguments generate.
    fn with(scenarios: &[&str]) -> Self {
        let folder = Scratch::new();
        scenarios.iter().for_each(|it| folder.generate(it));
        folder
    }

    /// Thirty rovers in degrees, along a kilometre of meridian, planned into `planned`.
    fn planned(options: &str) -> Self {
        let (folder, mut sheet) = (Scratch::new(), "Name;Latitude;Longitude\r\n".to_owned());
        sheet.extend((0..30).map(|at| format!("R{at};46,{:04};7,0\r\n", at * 4)));
        folder.write("fleet.csv", &sheet);
        folder.plan(format!("fleet.csv --range 250 --out planned {options}"));
        folder
    }

    fn generate(&self, line: impl AsRef<str>) {
        printed(self, &format!("generate {}", line.as_ref()));
    }

    /// The report of a plan, which plays no run unless `line` asks.
    #[track_caller]
    fn plan(&self, line: impl AsRef<str>) -> Value {
        match line.as_ref().trim() {
            line if line.contains("--runs") => json(self, &format!("plan {line}")),
            line => json(self, &format!("plan {line} --runs 0")),
        }
    }

    fn parse(&self, file: &str) -> Value {
        serde_json::from_str(&self.read(file)).unwrap()
    }

    fn load(&self, name: &str) -> Scenario {
        Scenario::load(self.join(name)).unwrap()
    }

    /// Copies a table, with a change to each cell under `heading`, given its row from 1 up.
    fn edit(&self, [from, to]: [&str; 2], heading: &str, change: impl Fn(usize, f64) -> String) {
        let text = self.read(from);
        let cells = |line: &str| Vec::from_iter(line.split(',').map(str::to_owned));
        let mut rows = Vec::from_iter(text.lines().map(cells));
        let at = rows[0].iter().position(|it| it == heading).unwrap();
        for (nth, row) in rows.iter_mut().enumerate().skip(1) {
            row[at] = change(nth, row[at].parse().unwrap());
        }
        let lines = rows.iter().map(|it| it.join(",") + "\n");
        self.write(to, &String::from_iter(lines));
    }
}

#[track_caller]
fn number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

#[track_caller]
fn items(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}
