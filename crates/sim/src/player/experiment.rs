//! A scenario made ready to play.

use std::fmt;
use std::sync::Arc;

use crate::Setup;
use anyhow::{Result, ensure};
use quiet_mesh_core::{Algorithm, Fleet, ScheduleKind, Timing};
use quiet_mesh_scenario::Scenario;

/// The fleet, mesh and keys with which the stand-in plays `scenario` from `seed`.
pub fn setup(scenario: &Scenario, algorithm: Arc<dyn Algorithm>, seed: u64) -> Result<Setup> {
    ensure!(
        scenario.class.schedule != ScheduleKind::Apertures || scenario.ground.is_some(),
        "apertures need a ground: add ground.csv, or have `plan --out` propose one"
    );
    Ok(Setup {
        fleet: Fleet::new(scenario.class.clone(), 0, scenario.roles(), algorithm)?,
        mesh: scenario.mesh(),
        site: scenario.site(),
        seed,
    })
}

pub struct Experiment {
    pub scenario: Scenario,
    pub setup: Setup,
    /// The bounds of its class that the mesh breaks.
    pub outside_class: Vec<String>,
}

impl Experiment {
    pub fn new(scenario: Scenario, algorithm: Arc<dyn Algorithm>, seed: u64) -> Result<Self> {
        Ok(Experiment {
            setup: setup(&scenario, algorithm, seed)?,
            outside_class: scenario.class_warnings(),
            scenario,
        })
    }

    pub fn timing(&self) -> &Timing {
        self.setup.fleet.timing()
    }
}

impl fmt::Display for Experiment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let timing = self.timing();
        write!(
            f,
            "seed {}: {} stations; a run is {} slots, or {:.2} s of air, and its deadline is {:.2} s in",
            self.setup.seed,
            timing.stations,
            timing.slots_per_run,
            timing.air_seconds(),
            timing.deadline_seconds()
        )
    }
}
