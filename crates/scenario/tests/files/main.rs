//! Files as people save them read like clean ones, or get a message that names the cause.

mod exports;
mod outlines;
mod reading;
mod refusals;
mod sources;

use std::fs;

use quiet_mesh_core::Catalog;
use quiet_mesh_scenario::{Scenario, Survey};
use tempfile::{TempDir, tempdir};

const SETTINGS: &str = "range_m = 250\nruns = 2\n\n[class]\nstations = 3\nmax_diameter = 2\nmin_degree = 1\nmax_degree = 2\n";
const STATIONS: &str = "id,x_m,y_m,name\n0,0,0,Ada\n1,200.5,-4.25,Big Bo\n2,400,0,Cy\n";

/// A clean scenario in which `files` replace those of the same stem.
fn folder(files: &[(&str, &[u8])]) -> TempDir {
    let folder = tempdir().unwrap();
    let clean = [
        ("scenario.toml", SETTINGS),
        ("stations.csv", STATIONS),
        ("posts.csv", "id,x_m,y_m\n"),
        ("inputs.csv", "run,station,add\n"),
    ];
    for (name, text) in clean {
        let stem = name.split('.').next().unwrap();
        if files
            .iter()
            .all(|(other, _)| !other.to_lowercase().starts_with(stem))
        {
            fs::write(folder.path().join(name), text).unwrap();
        }
    }
    for (name, bytes) in files {
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    folder
}

fn survey(files: &[(&str, &[u8])]) -> anyhow::Result<Survey> {
    Survey::of_folder(folder(files).path(), Some(&Catalog::default()))
}

fn read(name: &str, text: impl AsRef<[u8]>) -> Scenario {
    survey(&[(name, text.as_ref())]).unwrap().scenario
}

#[track_caller]
fn assert_refused(name: &str, text: impl AsRef<[u8]>, expected: &str) {
    let Err(error) = survey(&[(name, text.as_ref())]) else {
        panic!("{name} was read, in place of: {expected}");
    };
    let message = format!("{error:#}");
    assert!(
        message.contains(name) && message.contains(expected),
        "{message}\nlacks: {expected}"
    );
}
