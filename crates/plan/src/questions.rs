//! What a report is asked.

use std::sync::Arc;

use anyhow::Result;
use indicatif::ProgressBar;
use quiet_mesh_core::{Algorithm, RadioRate, ScheduleKind};
use quiet_mesh_scenario::Scenario;

/// What the user asks beyond the scenario.
pub struct PlanQuestions<'a> {
    pub algorithm: Arc<dyn Algorithm>,
    pub down_share: f64,
    /// How many to play.
    pub runs: u64,
    pub seed: u64,
    /// The fleet as it would be planned with one thing changed.
    pub instead: &'a (dyn Fn(Instead) -> Result<Scenario> + Sync),
    pub progress: ProgressBar,
}

/// What a fleet could have in place of its own.
#[derive(Clone, Copy)]
pub enum Instead {
    Radio(RadioRate),
    /// With a new fence for `cells`, and otherwise none.
    Schedule(ScheduleKind),
}
