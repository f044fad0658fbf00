//! The files that an audit leaves in `--out`.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::judge::{Report, common_runs};
use crate::page;
use crate::recording::{Recording, layout};

const JSON: &str = "audit.json";
const PAGE: &str = "audit.html";
const FEATURES: &str = "features.csv";

/// A folder that holds no report yet.
pub struct Output {
    dir: PathBuf,
}

#[derive(Serialize)]
struct Versioned<'a, T> {
    version: u32,
    #[serde(flatten)]
    report: &'a T,
}

impl Output {
    /// Claims `dir`. Call it before the long work, so that a refusal costs nothing.
    pub fn claim(dir: &Path) -> Result<Self> {
        for path in [JSON, PAGE, FEATURES].map(|name| dir.join(name)) {
            ensure!(
                !path.exists(),
                "{} exists; choose another --out, or remove it",
                path.display()
            );
        }
        fs::create_dir_all(dir).with_context(|| format!("making {}", dir.display()))?;
        Ok(Output {
            dir: dir.to_owned(),
        })
    }

    /// Saves `report` as JSON, and prints it as JSON or as text.
    pub fn publish(&self, report: &(impl Serialize + Display), json: bool) -> Result<()> {
        let saved = serde_json::to_string_pretty(&Versioned { version: 1, report })? + "\n";
        self.write(JSON, |file| Ok(file.write_all(saved.as_bytes())?))?;
        let shown = if json { saved } else { report.to_string() };
        Ok(std::io::stdout().write_all(shown.as_bytes())?)
    }

    /// Saves the page, and returns where.
    pub fn page(&self, report: &Report, meshes: [&Recording; 2]) -> Result<PathBuf> {
        let html = page::render(report, meshes)?;
        self.write(PAGE, |file| Ok(file.write_all(html.as_bytes())?))?;
        Ok(self.dir.join(PAGE))
    }

    /// Saves a row for each run that the audit used: its mesh, its use and its features.
    pub fn features(&self, report: &Report, meshes: [&Recording; 2]) -> Result<()> {
        self.write(FEATURES, |file| {
            let mut table = csv::Writer::from_writer(file);
            let features = layout(&meshes[0].scenario).features();
            let names = features
                .iter()
                .map(|it| format!("{:?} {}", it.family, it.locate(&report.posts)));
            table.write_record(["mesh", "use"].map(String::from).into_iter().chain(names))?;
            for (letter, mesh) in ["A", "B"].iter().zip(meshes) {
                for (index, run) in mesh.runs[..common_runs(meshes)].iter().enumerate() {
                    let usage = if index < report.train_runs_each {
                        "train"
                    } else {
                        "test"
                    };
                    let values = run.row.iter().map(u64::to_string);
                    table.write_record(
                        [letter, usage].map(String::from).into_iter().chain(values),
                    )?;
                }
            }
            Ok(table.flush()?)
        })
    }

    fn write(
        &self,
        name: &str,
        fill: impl FnOnce(&mut BufWriter<File>) -> Result<()>,
    ) -> Result<()> {
        let path = self.dir.join(name);
        let write = || -> Result<()> {
            let mut file = BufWriter::new(File::create_new(&path)?);
            fill(&mut file)?;
            Ok(file.flush()?)
        };
        write().with_context(|| format!("writing {}", path.display()))
    }
}
