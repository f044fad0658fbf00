//! Four rovers as real processes, on a clock that the test steps.

use std::process::Command;

use quiet_mesh_testing::wait_until;
use serde_json::Value;

use super::process::Process;
use super::{Scratch, json, printed};

const STATIONS: usize = 4;
pub const CHANNEL: &str = "channel mesh --dir air --hold --clock virtual";

pub fn await_log(dir: &Scratch, log: &str, words: &str) {
    wait_until(|| dir.read(log).contains(words));
}

/// Provisions a fleet, and starts its stations on a held channel, which comes last.
pub fn start_fleet(dir: &Scratch) -> Vec<Process> {
    start_fleet_with(dir, "")
}

/// The same, with more `options` for `provision`.
pub fn start_fleet_with(dir: &Scratch, options: &str) -> Vec<Process> {
    start_fleet_as(super::process::test_build, dir, options)
}

/// The same, with more variables in the stations' `environment`.
pub fn start_fleet_as(program: fn() -> Command, dir: &Scratch, options: &str) -> Vec<Process> {
    let settings = "range_m = 100\nruns = 1\nalgorithms = [\"census\", \"min\"]\n\
                    [class]\nstations = 4\nmax_diameter = 1\nmin_degree = 3\nmax_degree = 3\n\
                    save_ms = 1\n";
    dir.write("mesh/scenario.toml", settings);
    let roster = "id,x_m,y_m,name\n0,0,0,Ada\n1,1,0,Bo\n2,2,0,Cy\n3,3,0,Di\n";
    dir.write("mesh/stations.csv", roster);
    let provision = format!("provision mesh --out fleet --unfenced {options}");
    assert_eq!(json(dir, provision.trim_end())["rovers"], STATIONS);
    let channel = Process::start(dir, CHANNEL, "air.log");
    let stations = (0..STATIONS).map(|id| Process::station_as(program(), dir, id));
    stations.chain([channel]).collect()
}

pub fn play_through(dir: &Scratch, run: u64) -> Value {
    printed(dir, &format!("steer air hold {run} --wait"));
    json(dir, &format!("result fleet/station-1 --run {run} --wait"))
}
