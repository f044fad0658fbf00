//! Rovers with no fence commit on grounds that are hard for apertures.

mod common;

use std::f64::consts::TAU;
use std::fs;
use std::path::Path;

use common::{json, printed};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::tempdir;

/// Writes a floor of 2.4 km that follows `heading`, with a rover every 40 m.
fn write_canyon(folder: &Path, heading: impl Fn(f64) -> f64, settings: &str) {
    let mut ground = "line,x_m,y_m,width_m\n".to_owned();
    let mut rovers = "id,x_m,y_m\n".to_owned();
    let (mut x, mut y, mut rng) = (0.0, 0.0, StdRng::seed_from_u64(1));
    for step in 0..=120 {
        let (north, east) = heading(20.0 * f64::from(step)).sin_cos();
        ground += &format!("0,{x},{y},100\n");
        if step % 2 == 1 {
            let aside = rng.random_range(-40.0..40.0);
            rovers += &format!("{},{},{}\n", step / 2, x - aside * north, y + aside * east);
        }
        (x, y) = (x + 20.0 * east, y + 20.0 * north);
    }
    let class = "stations = 60\nmax_diameter = 30\nmin_degree = 4\nmax_degree = 40";
    let settings = format!("range_m = 250\nruns = 5\n[class]\n{class}\n{settings}");
    fs::create_dir(folder).unwrap();
    fs::write(folder.join("ground.csv"), ground).unwrap();
    fs::write(folder.join("stations.csv"), rovers).unwrap();
    fs::write(folder.join("scenario.toml"), settings).unwrap();
}

fn assert_commits(heading: impl Fn(f64) -> f64, settings: &str) {
    let dir = tempdir().unwrap();
    write_canyon(&dir.path().join("canyon"), heading, settings);
    printed(dir.path(), "simulate canyon --out played");
    let progress = &json(dir.path(), "check played")["progress"];
    assert_eq!(progress["commits"]["owed"], 300, "{progress}");
    assert_eq!(progress["verdict"], "held", "{progress}");
}

const APERTURES: &str = "schedule = 'apertures'";

#[test]
fn apertures_commit_round_a_sharp_bend() {
    assert_commits(|along_m| f64::from(along_m >= 1_200.0) * 2.44, APERTURES);
}

#[test]
fn apertures_commit_through_meanders() {
    assert_commits(|along_m| 1.2 * (TAU * along_m / 800.0).sin(), APERTURES);
}

#[test]
fn the_default_commits_with_poor_fixes() {
    assert_commits(|_| 0.0, "[impairments]\nposition_error_m = 60");
}
