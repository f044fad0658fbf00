//! A scenario made ready to play.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use crate::Setup;
use anyhow::{Result, ensure};
use quiet_mesh_core::{Algorithm, Catalog, Fleet, Run, ScheduleKind, Timing};
use quiet_mesh_scenario::Scenario;

/// The fleet, mesh and keys with which the stand-in plays `scenario` from `seed`.
pub fn setup(scenario: &Scenario, algorithm: Arc<dyn Algorithm>, seed: u64) -> Result<Setup> {
    ensure!(
        scenario.class.schedule != ScheduleKind::Apertures || scenario.ground.is_some(),
        "apertures need a ground: add ground.csv, or have `plan --out` propose one"
    );
    ensure!(
        scenario.class.schedule != ScheduleKind::Cells || scenario.has_fence(),
        "cells need a fence: have `plan --out` lay one"
    );
    let (class, roles) = (scenario.class.clone(), scenario.roles());
    Ok(Setup {
        fleet: match scenario.layout()? {
            Some(layout) => Fleet::fenced(class, 0, roles, algorithm, layout)?,
            None => Fleet::new(class, 0, roles, algorithm)?,
        },
        mesh: scenario.mesh(),
        site: scenario.site(),
        seed,
    })
}

pub struct Experiment {
    pub scenario: Scenario,
    pub setup: Setup,
    /// The algorithms that a later epoch may run.
    pub catalog: Catalog,
    /// The bounds of its class that the mesh breaks.
    pub outside_class: Vec<String>,
}

impl Experiment {
    pub fn new(scenario: Scenario, algorithm: Arc<dyn Algorithm>, seed: u64) -> Result<Self> {
        Ok(Experiment {
            setup: setup(&scenario, algorithm, seed)?,
            catalog: Catalog::default(),
            outside_class: scenario.class_warnings(),
            scenario,
        })
    }

    /// Those of the first so many `runs` that are not owed, if the mesh breaks its class at all.
    pub fn runs_outside_class(&self, runs: Run) -> Option<BTreeSet<Run>> {
        let moved = BTreeSet::from_iter(self.scenario.moves.iter().map(|it| it.run));
        let mut is_outside = false;
        let outside = (0..runs).filter(|&run| {
            if run == 0 || moved.contains(&run) {
                is_outside = self.scenario.is_outside_class(run);
            }
            is_outside
        });
        (!self.outside_class.is_empty()).then(|| outside.collect())
    }

    /// A warning of the inputs and faults that come too late to be played.
    pub fn unplayed(&self) -> Option<String> {
        let Scenario {
            runs,
            inputs,
            faults,
            ..
        } = &self.scenario;
        let inputs = inputs.iter().filter(|it| it.run >= *runs).count();
        let faults = faults.iter().filter(|it| it.at >= *runs as f64).count();
        (inputs + faults > 0).then(|| {
            format!("only {runs} runs are played, which leaves out {inputs} of the scenario's inputs and {faults} of its faults")
        })
    }

    pub fn timing(&self) -> &Timing {
        self.setup.fleet.timing()
    }
}

impl fmt::Display for Experiment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let timing = self.timing();
        let fleet = &self.setup.fleet;
        write!(f, "seed {}: {} rovers", self.setup.seed, fleet.rovers())?;
        if let Some(fence) = fleet.fence() {
            write!(f, " in a fence of {} relays", fence.shape().stations)?;
        }
        write!(
            f,
            "; a run is {} slots, or {:.2} s of air, and its deadline is {:.2} s in",
            timing.slots_per_run,
            timing.air_seconds(),
            timing.deadline_seconds()
        )
    }
}
