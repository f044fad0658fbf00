use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use quiet_mesh_check::{Progress, check_folder};
use quiet_mesh_core::{Census, Slot};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_sim::air::TapOptions;
use quiet_mesh_sim::player::{Chaos, Experiment, History, Player, Simulated};

use crate::Options;
use crate::watch::{Milestones, Watch};

/// What one fleet's runs came to.
pub struct Sample {
    pub runs: Vec<Milestones>,
    /// None if there were faults to wait for.
    pub floor: Option<Slot>,
    pub progress: Progress,
}

/// Plays a scenario as `simulate` does, and has it judged as `check` does.
pub fn play(options: &Options, scenario: Scenario, seed: u64) -> Result<Sample> {
    let (folder, stations) = (tempfile::tempdir()?, scenario.stations.len());
    let is_calm = scenario.faults.is_empty() && options.chaos.is_none();
    let experiment = Experiment::new(scenario, Arc::new(Census), seed)?;
    let mut watch = Watch::new(stations);
    let mut fleet = Simulated::new(&experiment, &mut watch, TapOptions::default(), "".into());
    let history = History::create(folder.path())?;
    let mut player = Player::new(&experiment, &mut fleet, history, &());
    player.chaos = options.chaos.map(|share| Chaos::new(share, None, seed));
    player.play(&AtomicBool::new(false))?;
    let report = check_folder(folder.path(), None)?;
    ensure!(report.breaches.is_empty(), "seed {seed}: {report}");
    Ok(Sample {
        runs: watch.runs,
        floor: is_calm.then_some(watch.floor),
        progress: report.progress,
    })
}
