//! Files as people save them read like clean ones, or get a message that names the cause.

mod exports;
mod outlines;
mod reading;
mod refusals;
mod sources;
mod units;

use std::fs;

use quiet_mesh_core::{Catalog, Ground};
use quiet_mesh_scenario::{Scenario, Survey};
use tempfile::{TempDir, tempdir};

const SETTINGS: &str = "range_m = 250\nruns = 2\n\n[class]\nstations = 3\nmax_diameter = 2\nmin_degree = 1\nmax_degree = 2\n";
const STATIONS: &str = "id,x_m,y_m,name\n0,0,0,Ada\n1,200.5,-4.25,Big Bo\n2,400,0,Cy\n";

/// A clean scenario in which `files` replace those of the same stem.
fn folder(files: &[(&str, impl AsRef<[u8]>)]) -> TempDir {
    let folder = tempdir().unwrap();
    let stem = |name: &str| name.split('.').next().unwrap().to_lowercase();
    for (name, text) in [
        ("scenario.toml", SETTINGS),
        ("stations.csv", STATIONS),
        ("posts.csv", "id,x_m,y_m\n"),
        ("inputs.csv", "run,station,add\n"),
    ] {
        if files.iter().all(|it| stem(it.0) != stem(name)) {
            fs::write(folder.path().join(name), text).unwrap();
        }
    }
    for (name, bytes) in files {
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    folder
}

/// What came of reading the file `name`. It stands for the scenario, if there is one.
struct Reading {
    name: &'static str,
    survey: anyhow::Result<Survey>,
}

fn read(name: &'static str, content: impl AsRef<[u8]>) -> Reading {
    read_beside(&[], name, content)
}

fn read_beside(others: &[(&str, &str)], name: &'static str, content: impl AsRef<[u8]>) -> Reading {
    let mut files = vec![(name, content.as_ref())];
    files.extend(others.iter().map(|it| (it.0, it.1.as_bytes())));
    let survey = Survey::of_folder(folder(&files).path(), Some(&Catalog::default()));
    Reading { name, survey }
}

fn stations(content: impl AsRef<[u8]>) -> Reading {
    read("stations.csv", content)
}

fn utf16(text: &str) -> Vec<u8> {
    let marked = format!("\u{feff}{text}");
    marked.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

impl Reading {
    fn ground(&self) -> &Ground {
        self.ground.as_ref().unwrap()
    }

    fn warnings(&self) -> &[String] {
        &self.survey.as_ref().unwrap().warnings
    }

    fn has_warning(&self, words: &str) -> bool {
        self.warnings().iter().any(|it| it.contains(words))
    }

    #[track_caller]
    fn warns(&self, words: &str) {
        assert!(self.has_warning(words), "{:?}", self.warnings());
    }

    #[track_caller]
    fn warns_first(&self, words: &str) {
        assert!(self.warnings()[0].contains(words), "{:?}", self.warnings());
    }

    /// The message must name the file too.
    #[track_caller]
    fn fails(&self, words: &str) {
        let said = format!("{:#}", self.survey.as_ref().expect_err(words));
        assert!(said.contains(self.name) && said.contains(words), "{said}");
    }
}

impl std::ops::Deref for Reading {
    type Target = Scenario;

    #[track_caller]
    fn deref(&self) -> &Scenario {
        &self.survey.as_ref().unwrap().scenario
    }
}
