//! The schedules that a fleet could have, side by side.

use std::sync::Arc;

use anyhow::Result;
use quiet_mesh_core::{Algorithm, FenceKind, ScheduleKind};
use quiet_mesh_scenario::Scenario;
use rayon::prelude::*;

use crate::{PlanQuestions, ScheduleCost};

/// A rough audit cannot tell scores apart that are closer than this.
const AUDIT_NOISE: f64 = 0.05;

/// The scenario's own schedule, and then the others.
pub(crate) fn compare(
    scenario: &Scenario,
    algorithm: &Arc<dyn Algorithm>,
    asked: &PlanQuestions,
) -> Result<Vec<ScheduleCost>> {
    let mut other = scenario.clone();
    other.ground = other.ground.or_else(|| scenario.proposed_ground());
    other.fence = FenceKind::None;
    let mut choices = vec![scenario.clone()];
    for schedule in [
        ScheduleKind::Apertures,
        ScheduleKind::OneSpeaker,
        ScheduleKind::Aloha,
    ] {
        other.class.schedule = schedule;
        if other.class != scenario.class
            && (schedule != ScheduleKind::Apertures || other.ground.is_some())
        {
            choices.push(other.clone());
        }
    }
    let has_choice = other.ground.is_some();
    let measure = |choice: &Scenario| {
        let mut cost = ScheduleCost::of(choice, algorithm, asked.antenna_m)?;
        if has_choice && asked.runs > 0 && cost.schedule != ScheduleKind::Aloha {
            cost.told_apart = Some(quiet_mesh_audit::glance(choice, asked.seed)?);
        }
        Ok(cost)
    };
    choices.par_iter().map(measure).collect()
}

/// `apertures` wherever they can be laid, unless the rival's better placement does clearly worse
/// against `one-speaker`.
pub(crate) fn recommend(schedules: &[ScheduleCost]) -> ScheduleKind {
    let worst = |kind| {
        let found = schedules.iter().find(|it| it.schedule == kind)?;
        Some(found.told_apart.map_or(0.5, |it| it.spaced.max(it.random)))
    };
    match worst(ScheduleKind::Apertures).zip(worst(ScheduleKind::OneSpeaker)) {
        Some((apertures, one_speaker)) if apertures <= one_speaker + AUDIT_NOISE => {
            ScheduleKind::Apertures
        }
        _ => ScheduleKind::OneSpeaker,
    }
}
