//! The fences and schedules that a fleet could have, side by side.

use std::sync::Arc;

use anyhow::Result;
use quiet_mesh_core::{Algorithm, Role, ScheduleKind};
use quiet_mesh_scenario::{FenceLayout, Resilience, Scenario};
use rayon::prelude::*;
use serde::Serialize;

use crate::{PlanQuestions, RunCost, ScheduleCost};

/// What a fleet would cost with one kind of fence.
#[derive(Serialize)]
pub struct FenceOption {
    /// None is rovers alone.
    pub layout: Option<FenceLayout>,
    pub relays: usize,
    /// With 5% of the relays down.
    pub resilience: Option<Resilience>,
    pub schedule: ScheduleKind,
    pub cost: RunCost,
}

impl FenceOption {
    /// The kinds that a report compares.
    pub const LAYOUTS: [Option<FenceLayout>; 3] =
        [Some(FenceLayout::Sides), Some(FenceLayout::Floor), None];
}

/// The fences that can be laid on the scenario's floor, or on the one that its rovers suggest.
pub(crate) fn fences(
    scenario: &Scenario,
    algorithm: &Arc<dyn Algorithm>,
    asked: &PlanQuestions,
    step: &(dyn Fn() + Sync),
) -> Vec<FenceOption> {
    let mut bare = scenario.clone();
    if !bare.has_floor() {
        bare.set_ground(scenario.proposed_ground());
    }
    let option = |layout: Option<FenceLayout>| -> Result<FenceOption> {
        let mut choice = bare.clone();
        match layout {
            _ if layout == scenario.relays.layout && layout.is_some() == scenario.has_fence() => {
                choice = scenario.clone()
            }
            Some(layout) => choice.lay_fence(layout)?,
            None => choice.remove_fence(),
        }
        let map = choice.fence_map()?;
        Ok(FenceOption {
            layout,
            relays: choice.ids_of(Role::Relay).len(),
            resilience: map.map(|it| choice.resilience(&it, 0.05, 10_000)),
            schedule: choice.class.schedule,
            cost: RunCost::of(&choice, algorithm, asked.antenna_m)?,
        })
    };
    let layouts = FenceOption::LAYOUTS
        .into_par_iter()
        .filter(|_| bare.has_floor());
    // One that does not fit the roster or the radio is no option.
    layouts
        .map(option)
        .inspect(|_| step())
        .filter_map(Result::ok)
        .collect()
}

/// The scenario's own schedule and then, for rovers alone, their others.
pub(crate) fn compare(
    scenario: &Scenario,
    algorithm: &Arc<dyn Algorithm>,
    asked: &PlanQuestions,
) -> Result<Vec<ScheduleCost>> {
    if scenario.has_fence() {
        return Ok(vec![ScheduleCost::of(
            scenario,
            algorithm,
            asked.antenna_m,
        )?]);
    }
    let mut other = scenario.clone();
    other.ground = other.ground.or_else(|| scenario.proposed_ground());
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

/// The default schedule, on the ground that the rovers suggest if the scenario has none, and why
/// rovers alone should keep off apertures.
pub(crate) fn recommend(scenario: &Scenario) -> (ScheduleKind, Option<String>) {
    let mut grounded = scenario.clone();
    grounded.ground = grounded.ground.or_else(|| scenario.proposed_ground());
    (
        grounded.default_schedule(),
        grounded.obstacle_to_apertures(),
    )
}
