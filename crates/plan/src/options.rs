//! The radios, fences and schedules that a fleet could have instead. Each is planned as a fleet of
//! its own.

use anyhow::Result;
use quiet_mesh_audit::{Glance, glance};
use quiet_mesh_core::ScheduleKind;
use quiet_mesh_scenario::{RadioProfile, Scenario};
use rayon::prelude::*;
use serde::Serialize;

use crate::commits::metered;
use crate::duty::Metered;
use crate::{Instead, PlanQuestions, RunCost};

/// What a fleet would cost on one radio.
#[derive(Serialize)]
pub struct RadioOption {
    pub name: &'static str,
    pub cost: Option<RunCost>,
    /// Why there can be no such fleet.
    pub obstacle: Option<String>,
}

impl RadioOption {
    pub(crate) fn suits_a_modem(&self) -> bool {
        (self.cost.as_ref()).is_some_and(|it| it.modem_turnaround_slots.is_some())
    }
}

/// What a fleet would cost with a fence, or with none on one schedule.
#[derive(Serialize)]
pub struct FenceOption {
    #[serde(flatten)]
    pub cost: RunCost,
    /// How well posts tell this mesh from others, by a rough audit of a fleet with no fence.
    pub told_apart: Option<Glance>,
}

const FENCES: [ScheduleKind; 4] = [
    ScheduleKind::Cells,
    ScheduleKind::Apertures,
    ScheduleKind::OneSpeaker,
    ScheduleKind::Aloha,
];

/// In squares of the range, each of which takes about five relays.
const WIDE_FLOOR: usize = 200;

/// How many options a report has at most.
pub(crate) const COUNT: usize = RadioProfile::ALL.len() + FENCES.len();

/// The fleet as it would be planned for each of [`RadioProfile::ALL`].
pub(crate) fn on_each_radio(scenario: &Scenario, asked: &PlanQuestions) -> Vec<Result<Scenario>> {
    let on = |profile: &RadioProfile| {
        let mut other = scenario.clone();
        other.class.radio = profile.radio;
        if other == *scenario {
            return Ok(other);
        }
        // A radio that cannot be bought is worth no fence of its own.
        match scenario.has_fence() && profile.usable.is_none() {
            true => other
                .fit_fence()
                .and_then(|()| other.layout())
                .map(|_| other),
            false => (asked.instead)(Instead::Radio(profile.radio)),
        }
    };
    let fleets = RadioProfile::ALL.par_iter().map(on);
    fleets.inspect(|_| asked.progress.inc(1)).collect()
}

/// What each of those `fleets` would cost.
pub(crate) fn radios(
    fleets: Vec<Result<Scenario>>,
    own: (&Scenario, Option<&Metered>),
    asked: &PlanQuestions,
) -> Vec<RadioOption> {
    let option = |(profile, fleet): (&RadioProfile, Result<Scenario>)| {
        let cost = fleet.and_then(|it| RunCost::of(&it, asked, own));
        RadioOption {
            name: profile.name,
            obstacle: cost.as_ref().err().map(|it| it.root_cause().to_string()),
            cost: cost.ok(),
        }
    };
    (RadioProfile::ALL.par_iter().zip(fleets).map(option)).collect()
}

/// The radio that takes the least energy. In Europe, any that keeps its limits comes first.
pub(crate) fn cheapest<'a>(
    radios: impl IntoIterator<Item = &'a RadioOption>,
    in_europe: bool,
) -> Option<&'static str> {
    let priced = radios.into_iter().filter_map(|it| {
        let cost = it.cost.as_ref()?;
        Some(((in_europe && !cost.keeps_limits(), cost.price()?), it.name))
    });
    let best = priced.reduce(|best, it| if it.0 < best.0 { it } else { best });
    best.map(|it| it.1)
}

/// Whether the rovers are so few for their floor that a fence would take thousands of relays, and several
/// for each of them. That is not worth minutes of search unless it is asked for.
fn is_too_wide(own: &Scenario) -> bool {
    let mut floored = own.clone();
    if !own.has_floor() && own.proposed_ground().is_none() {
        floored.areas = vec![own.proposed_area()];
    }
    floored.floor_m2() / own.range_m.powi(2) > own.rovers().len().max(WIDE_FLOOR) as f64
}

/// The options that fit the floor, the roster and the radio, apart from a fence that it has.
pub(crate) fn fences(own: &Scenario, is_audited: bool, asked: &PlanQuestions) -> Vec<FenceOption> {
    let option = |schedule| -> Result<FenceOption> {
        let choice = match schedule == own.class.schedule {
            true => own.clone(),
            false => (asked.instead)(Instead::Schedule(schedule))?,
        };
        let hides = matches!(schedule, ScheduleKind::Apertures | ScheduleKind::OneSpeaker);
        Ok(FenceOption {
            cost: RunCost::of(&choice, asked, (&choice, metered(&choice, asked)?.as_ref()))?,
            told_apart: ((is_audited && hides).then(|| glance(&choice, asked.seed))).transpose()?,
        })
    };
    let others = FENCES
        .into_par_iter()
        .skip((own.has_fence() || is_too_wide(own)).into());
    let options = others.map(option).inspect(|_| asked.progress.inc(1));
    options.filter_map(Result::ok).collect()
}
