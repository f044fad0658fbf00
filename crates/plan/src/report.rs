//! Puts a report together.

use anyhow::Result;
use quiet_mesh_core::{Class, Origin, ScheduleKind, Timing, advised_cover_backoff};
use quiet_mesh_scenario::placer::Region;
use quiet_mesh_scenario::{Channel, Measures, Scenario};
use rayon::prelude::*;
use serde::Serialize;

use crate::commits::{RUN_STEPS, Trial, metered};
use crate::prices::{choices, prices};
use crate::{
    Batteries, Commits, CrewWork, ExposedPosts, FenceOption, FenceSummary, LongLinks,
    PlanQuestions, RadioOption, RelayEnergy, RunCost, Splits, WindowCost, covering_class, options,
};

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
    /// Whether a run fits the period, and the radio is not known to fall short of the range.
    pub fits_radio: bool,
    pub run: RunCost,
    pub reports: Option<WindowCost>,
    pub ground: Option<GroundSummary>,
    pub fence: Option<FenceSummary>,
    pub crew: CrewWork,
    /// In walking order.
    pub energy: Vec<RelayEnergy>,
    /// If an idle draw is stated.
    pub batteries: Option<Batteries>,
    pub fences: Vec<FenceOption>,
    pub radios: Vec<RadioOption>,
    pub long_links: LongLinks,
    pub recommended_schedule: ScheduleKind,
    /// Why apertures would not suit these rovers alone.
    pub obstacle_to_apertures: Option<String>,
    /// Of the radios that can be bought and that serve, the one that takes the least energy.
    pub recommended_radio: Option<&'static str>,
    /// The same, of those whose pace a serial modem can keep.
    pub recommended_modem_radio: Option<&'static str>,
    /// The rovers down in `commits` and `splits`.
    pub down: usize,
    pub commits: Option<Commits>,
    /// With no fence.
    pub splits: Option<Splits>,
    pub exposure: ExposedPosts,
    pub range_m: f64,
    pub channel: Channel,
    pub shadowing: f64,
    pub antenna_m: f64,
    pub region: Option<Region>,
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
    pub cover_backoff: f64,
    pub advised_cover_backoff: f64,
}

impl PlanReport {
    pub fn of(scenario: &Scenario, asked: &PlanQuestions) -> Result<Self> {
        let fleet = quiet_mesh_sim::player::setup(scenario, asked.algorithm.clone(), 0)?.fleet;
        let steps = asked.runs * RUN_STEPS + options::COUNT as u64;
        asked.progress.set_length(steps);
        let mut grounded = scenario.clone();
        if !scenario.has_floor() {
            grounded.ground = scenario.proposed_ground();
        }
        // Where powers add no schedule hides, so an audit has nothing to choose between.
        let can_hide = scenario.impairments.channel != Channel::Sinr && grounded.ground.is_some();
        let is_audited = !scenario.has_fence() && can_hide && asked.runs > 0;
        let summary = |it| FenceSummary::of(scenario, &it);
        let priced = || {
            rayon::join(
                || scenario.fence().map(summary),
                || choices(scenario, asked),
            )
        };
        let played = || rayon::join(|| trials(scenario, asked), || metered(scenario, asked));
        let fences = || options::fences(scenario, is_audited, asked);
        let others = || rayon::join(|| options::on_each_radio(scenario, asked), fences);
        let laid = || rayon::join(priced, others);
        let ((trials, metered), ((mut fence, choices), (fleets, mut fences))) =
            rayon::join(played, laid);
        let (trials, mut metered) = (trials?, metered?);
        if let Some((metered, trial)) = metered.as_mut().zip(trials.first()) {
            let both = metered.duties.iter_mut().zip(&trial.duties);
            (both.filter(|it| it.0.radio.planned.is_zero())).for_each(|it| it.0.clone_from(it.1));
        }
        let own = (scenario, metered.as_ref());
        let run = RunCost::of(scenario, asked, own)?;
        let radios = options::radios(fleets, own, asked);
        if let Some(fence) = &mut fence {
            fence.prices = prices(choices, own, asked);
            let (cost, told_apart) = (run.clone(), None);
            fences.insert(0, FenceOption { cost, told_apart });
        }
        let (mesh, covering_class) = (Measures::of(scenario), covering_class(scenario));
        let down = (asked.down_share * mesh.rovers as f64).round() as usize;
        let shadowing = scenario.impairments.shadowing;
        // Rovers alone lose nothing by keeping Europe's limits, where a fence takes more relays.
        let in_europe = (scenario.relays.region).map_or(fence.is_none(), |it| it == Region::Europe);
        Ok(PlanReport {
            class: scenario.class.clone(),
            outside_class: scenario.class_warnings(),
            covering_air_seconds: Timing::of(&covering_class).air_seconds(),
            covering_class,
            slots_per_run: run.slots_per_run,
            air_seconds: run.air_seconds,
            fits_radio: run.fits_period && run.reach.is_none_or(|it| it.is_enough),
            energy: run.each_relay.clone(),
            batteries: None,
            reports: WindowCost::of(&run, scenario, metered.as_ref()),
            run,
            ground: scenario.ground.as_ref().map(|ground| GroundSummary {
                proposed: false,
                lines: ground.lines.len(),
                length_m: ground.length_m(),
                widest_m: ground.widest_m(),
                cover_backoff: scenario.cover_backoff,
                advised_cover_backoff: cover_backoff(shadowing),
            }),
            fences,
            crew: CrewWork::default(),
            long_links: LongLinks::of(scenario),
            recommended_schedule: grounded.default_schedule(),
            obstacle_to_apertures: grounded.obstacle_to_apertures(),
            recommended_radio: options::cheapest(&radios, in_europe),
            recommended_modem_radio: options::cheapest(
                radios.iter().filter(|it| it.suits_a_modem()),
                in_europe,
            ),
            radios,
            down,
            commits: Commits::of(&trials),
            splits: (fence.is_none())
                .then(|| Splits::measure(scenario, down, fleet.quorum(), asked.seed)),
            fence,
            exposure: ExposedPosts::of(scenario),
            range_m: scenario.range_m,
            channel: scenario.impairments.channel,
            shadowing,
            antenna_m: crate::radio::antenna_m(scenario),
            region: scenario.relays.region,
            origin: scenario.origin,
            mesh,
        })
    }
}

/// Plays the runs that were asked for, as many at a time as fit in memory.
fn trials(scenario: &Scenario, asked: &PlanQuestions) -> Result<Vec<Trial>> {
    let play = |&nth: &u64| Trial::play(scenario, asked, nth);
    let mut trials = Vec::new();
    for together in Vec::from_iter(0..asked.runs).chunks(Trial::at_once(scenario)) {
        trials.par_extend(together.par_iter().map(play));
    }
    trials.into_iter().collect()
}

/// The covers' back-off for terrain with this `shadowing`, to two places.
pub fn cover_backoff(shadowing: f64) -> f64 {
    (advised_cover_backoff(shadowing) * 100.0).floor() / 100.0
}
