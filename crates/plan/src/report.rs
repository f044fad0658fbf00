use std::sync::Arc;

use anyhow::Result;
use quiet_mesh_core::{Algorithm, Class, Origin, ScheduleKind, Timing, advised_cover_backoff};
use quiet_mesh_scenario::{Measures, Scenario};
use serde::Serialize;

use crate::{
    Commits, CrewWork, ExposedPosts, FenceOption, FenceSummary, LongLinks, ScheduleCost, Splits,
    covering_class, schedules,
};

/// What the user asks beyond the scenario.
pub struct PlanQuestions {
    pub down_share: f64,
    /// How many to play.
    pub runs: u64,
    pub seed: u64,
    /// How high the antennas are.
    pub antenna_m: f64,
}

/// Everything that `plan` says.
#[derive(Serialize)]
pub struct PlanReport {
    pub mesh: Measures,
    /// The class that every figure is for.
    pub class: Class,
    /// Each bound of that class that the mesh breaks.
    pub outside_class: Vec<String>,
    pub covering_class: Class,
    pub covering_air_seconds: f64,
    pub slots_per_run: u64,
    pub air_seconds: f64,
    pub fits_radio: bool,
    pub ground: Option<GroundSummary>,
    pub fence: Option<FenceSummary>,
    pub crew: CrewWork,
    /// Each fence that the floor could have, and none.
    pub fences: Vec<FenceOption>,
    pub long_links: LongLinks,
    /// The fleet's own first.
    pub schedules: Vec<ScheduleCost>,
    pub recommended_schedule: ScheduleKind,
    /// Why apertures would not suit these rovers alone.
    pub obstacle_to_apertures: Option<String>,
    /// Of the radios that can be bought and that serve, the one that takes the least energy.
    pub recommended_radio: Option<&'static str>,
    /// The rovers down in `commits` and `splits`.
    pub down: usize,
    pub commits: Option<Commits>,
    /// With no fence.
    pub splits: Option<Splits>,
    pub exposure: ExposedPosts,
    pub range_m: f64,
    pub shadowing: f64,
    pub antenna_m: f64,
    pub origin: Option<Origin>,
}

/// The ground, and what apertures are set to on it.
#[derive(Serialize)]
pub struct GroundSummary {
    /// Whether `plan` drew it from the rovers' positions.
    pub proposed: bool,
    pub lines: usize,
    pub length_m: f64,
    pub widest_m: f64,
    pub shadowing: f64,
    pub cover_backoff: f64,
    pub advised_cover_backoff: f64,
}

impl PlanReport {
    /// Answers for a scenario, and calls `played` after each run that it plays and each kind of
    /// fence that it tries.
    pub fn of(
        scenario: &Scenario,
        algorithm: &Arc<dyn Algorithm>,
        asked: &PlanQuestions,
        played: &(dyn Fn() + Sync),
    ) -> Result<Self> {
        let fleet = quiet_mesh_sim::player::setup(scenario, algorithm.clone(), asked.seed)?.fleet;
        let fence = fleet.fence().map(|map| FenceSummary::of(scenario, map));
        let mesh = Measures::of(scenario);
        let covering_class = covering_class(scenario);
        let schedules = schedules::compare(scenario, algorithm, asked)?;
        let own = &schedules[0];
        let down = (asked.down_share * mesh.rovers as f64).round() as usize;
        let commits = (asked.runs > 0).then(|| {
            Commits::measure(
                scenario,
                algorithm,
                asked.down_share,
                asked.runs,
                asked.seed,
                played,
            )
        });
        let shadowing = scenario.impairments.shadowing;
        let (recommended_schedule, obstacle_to_apertures) = schedules::recommend(scenario);
        Ok(PlanReport {
            class: scenario.class.clone(),
            outside_class: scenario.class_warnings(),
            covering_air_seconds: Timing::of(&covering_class).air_seconds(),
            covering_class,
            slots_per_run: own.slots_per_run,
            air_seconds: own.cost.air_seconds,
            fits_radio: own.cost.fits_period && own.cost.fits_frame,
            ground: scenario.ground.as_ref().map(|ground| GroundSummary {
                proposed: false,
                lines: ground.lines.len(),
                length_m: ground.length_m(),
                widest_m: ground.widest_m(),
                shadowing,
                cover_backoff: scenario.cover_backoff,
                advised_cover_backoff: cover_backoff(shadowing),
            }),
            fences: schedules::fences(scenario, algorithm, asked, played),
            crew: CrewWork::default(),
            long_links: if fence.is_some() {
                LongLinks::default()
            } else {
                LongLinks::of(scenario)
            },
            recommended_schedule,
            obstacle_to_apertures,
            recommended_radio: own.recommended_radio(),
            down,
            commits: commits.transpose()?,
            splits: (fence.is_none())
                .then(|| Splits::measure(scenario, down, fleet.quorum(), asked.seed)),
            fence,
            exposure: ExposedPosts::of(scenario),
            range_m: scenario.range_m,
            shadowing,
            antenna_m: asked.antenna_m,
            origin: scenario.origin,
            mesh,
            schedules,
        })
    }
}

/// The covers' back-off for terrain with this `shadowing`, to two places.
pub fn cover_backoff(shadowing: f64) -> f64 {
    (advised_cover_backoff(shadowing) * 100.0).floor() / 100.0
}
