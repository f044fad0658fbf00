//! How often the real protocol commits in this scenario while stations are down.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::Result;
use indicatif::ProgressBar;
use quiet_mesh_core::{Change, Field, FieldKind, Role, Run, StationId, Timing};
use quiet_mesh_scenario::{Fault, FaultKind, Scenario, ScriptedInput, generate};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::player::{Resources, rehearse_mid_season, setup};
use quiet_mesh_sim::{Block, Probe};
use rand::prelude::*;
use serde::Serialize;

use crate::PlanQuestions;
use crate::duty::{Duty, Metered};

/// The stations times runs that are played unless the user asks for more: twenty runs of 800.
const USUAL_STATION_RUNS: u64 = 20 * 800;
/// A run with more slots than this counts as several. One with fewer has busier slots.
const USUAL_SLOTS: u64 = 1_500_000;
/// A fence plays fewer. Its runs seldom abort, and its own verdict has drawn a thousand roll calls.
const FENCED_STATION_RUNS: u64 = 3_300;
const USUAL_RUNS: u64 = 100;
/// The first is not counted. A fleet with many stations to take the mean of plays the fewest.
const METERED_RUNS: RangeInclusive<u64> = 2..=4;
/// The memory that runs may take together.
const BYTES_AT_ONCE: u64 = 10 << 30;
/// A run of this many stations takes a few seconds.
const QUICK_STATIONS: usize = 3_000;
/// The steps of the progress bar that a run takes, where an option takes one.
pub(crate) const RUN_STEPS: u64 = 50;
/// The tallies of a scenario that has no inputs go up to this, as late in a season.
const SEASON_TALLY: u32 = 1 << 16;

/// The outcomes of separate runs, each with fresh keys and fresh faults.
#[derive(Serialize)]
pub struct Commits {
    pub runs: usize,
    /// The runs that any rover committed.
    pub committed: usize,
    /// Of the rovers that stayed up, over all runs, the share that committed as members.
    pub member_share: f64,
}

impl Commits {
    /// How many runs take a few core-minutes at most. Rovers alone may be too many for even one.
    pub fn usual_runs(scenario: &Scenario) -> u64 {
        let timing = Timing::of(&scenario.class);
        if scenario.has_fence() {
            return (FENCED_STATION_RUNS / timing.stations as u64).clamp(1, USUAL_RUNS);
        }
        let work = timing.stations as u64 * timing.slots_per_run.max(USUAL_SLOTS);
        (USUAL_STATION_RUNS * USUAL_SLOTS / work).min(USUAL_RUNS)
    }

    pub(crate) fn of(trials: &[Trial]) -> Option<Self> {
        let total = |count: fn(&Trial) -> usize| trials.iter().map(count).sum::<usize>() as f64;
        (!trials.is_empty()).then(|| Commits {
            runs: trials.len(),
            committed: trials.iter().filter(|it| it.committed > 0).count(),
            member_share: total(|it| it.members) / total(|it| it.up).max(1.0),
        })
    }
}

/// One run of the real protocol.
#[derive(Default)]
pub(crate) struct Trial {
    up: usize,
    committed: usize,
    members: usize,
    /// By station, and only for the first trial behind a fence.
    pub duties: Vec<Duty>,
}

impl Trial {
    /// How many runs of a fleet fit in memory together.
    pub fn at_once(scenario: &Scenario) -> usize {
        (BYTES_AT_ONCE / Resources::to_simulate(&scenario.class).bytes.max(1)).max(1) as usize
    }

    /// Plays the `nth` of `runs` that are spread over the scenario's from its last back. Beside its
    /// own faults, rovers and relays fail for good until a share of each is struck: half before the
    /// run, the rest in it.
    pub fn play(scenario: &Scenario, asked: &PlanQuestions, nth: u64) -> Result<Self> {
        Resources::to_simulate(&scenario.class).ensure_here("or play no runs, with `--runs 0`")?;
        let seed = asked.seed ^ nth.rotate_right(20);
        let rng = &mut StdRng::seed_from_u64(seed);
        let run = scenario.runs - 1 - nth * scenario.runs / asked.runs;
        let mut one = one_run(scenario, run);
        if scenario.inputs.is_empty() {
            add_late_tallies(&mut one, &asked.algorithm.fields(), rng);
        }
        let [up, _] =
            [Role::Rover, Role::Relay].map(|role| strike(&mut one, role, asked.down_share, rng));
        let setup = setup(&one, asked.algorithm.clone(), seed)?;
        let counted = one.stations.len() * usize::from(nth == 0 && one.has_fence());
        let mut meter = Meter(Metered::new(&setup, counted), &asked.progress, 0);
        let sim = rehearse_mid_season(one, setup, &mut meter)?;
        let mut trial = Trial {
            up: up.len(),
            duties: meter.0.duties,
            ..Trial::default()
        };
        for id in up {
            if let Some(decision) = sim.outcome(id, 0)?.and_then(|outcome| outcome.decision) {
                trial.committed += 1;
                trial.members += usize::from(!decision.excluded.contains(&id));
            }
        }
        Ok(trial)
    }
}

/// What each station behind a fence does in a run of a season, in which a fresh share always fails.
/// No rover changes what a relay does, so a large fleet plays with only one.
pub(crate) fn metered(scenario: &Scenario, asked: &PlanQuestions) -> Result<Option<Metered>> {
    if !scenario.has_fence() {
        return Ok(None);
    }
    let (mut first, is_large) = (scenario.clone(), scenario.stations.len() > QUICK_STATIONS);
    let runs = FENCED_STATION_RUNS / 2 / scenario.stations.len() as u64;
    let runs = runs.clamp(*METERED_RUNS.start(), *METERED_RUNS.end());
    (first.runs, first.posts) = (runs, Vec::new());
    first.faults = generate::faults(&first, asked.down_share, 0..runs, asked.seed);
    if is_large {
        first = one_run(&first, 0);
        (first.inputs, first.faults) = Default::default();
        let rovers = first.stations.iter_mut().filter(|it| it.is_free_rover());
        rovers.rev().skip(1).for_each(|it| it.role = Role::Retired);
    }
    let hidden = ProgressBar::hidden();
    let setup = setup(&first, asked.algorithm.clone(), asked.seed)?;
    // A fleet's first run follows no other, so its rovers do less.
    let from = Run::from(!is_large);
    let mut meter = Meter(Metered::new(&setup, first.stations.len()), &hidden, from);
    rehearse_mid_season(first, setup, &mut meter)?;
    let all = meter.0.duties.iter_mut().zip(&scenario.stations);
    (all.filter(|it| is_large && it.1.is_free_rover())).for_each(|it| *it.0 = Duty::default());
    Ok(Some(meter.0))
}

/// Counts the plans of the stations that are up, from a run on.
struct Meter<'a>(Metered, &'a ProgressBar, Run);

impl Probe for Meter<'_> {
    fn plans(&mut self, block: Block<'_>) {
        let Meter(Metered { timing, duties }, progress, from) = self;
        let stations = duties.iter_mut().zip(&*block.plans).zip(block.nodes);
        for ((duty, plan), _) in stations.filter(|it| it.1.is_some() && block.run >= *from) {
            duty.count(plan, &block.layout, timing);
        }
        let step = |slot| RUN_STEPS * slot / timing.slots_per_run;
        progress.inc(step(block.layout.end_slot()) - step(block.first_slot));
    }

    fn needs(&self, _: Reception<'_>) -> bool {
        false
    }
}

/// A scenario whose only run has the positions, inputs and faults that this one has in `run`.
fn one_run(scenario: &Scenario, run: Run) -> Scenario {
    let mut one = scenario.clone();
    (one.runs, one.posts, one.moves) = (1, Vec::new(), Vec::new());
    for (station, place) in one.stations.iter_mut().zip(scenario.mesh_at(run).stations) {
        station.place = place;
    }
    let totals = ScriptedInput::totals(&scenario.inputs, run).into_iter();
    one.inputs =
        Vec::from_iter(totals.map(|((id, field), it)| ScriptedInput::new(0, id, field, it)));
    one.faults = Vec::from_iter(scenario.faults.iter().filter_map(|it| it.during(run)));
    one
}

fn add_late_tallies(one: &mut Scenario, fields: &[Field], rng: &mut StdRng) {
    let tallies = fields.iter().filter(|it| it.kind == FieldKind::Tally);
    for (field, id) in itertools::iproduct!(tallies, one.rovers()) {
        let add = Change::Add(rng.random_range(1..=field.max().min(SEASON_TALLY)));
        one.inputs.push(ScriptedInput::new(0, id, &field.name, add));
    }
}

fn crash(id: StationId, at: f64) -> Fault {
    Fault::in_run([at, 1.0], FaultKind::Crash, vec![id])
}

/// The stations that a fault of their own has struck `by` this time.
fn struck(one: &Scenario, by: f64) -> BTreeSet<StationId> {
    let own = one.faults.iter().filter(|it| it.kind != FaultKind::Cut);
    let begun = own.filter(|it| it.at <= by);
    begun.flat_map(|it| it.stations.clone()).collect()
}

/// Crashes stations of one role until a share of them have a fault, and returns the others.
fn strike(one: &mut Scenario, role: Role, share: f64, rng: &mut StdRng) -> Vec<StationId> {
    let mut struck = struck(one, 1.0);
    let mut up = one.ids_of(role);
    if role == Role::Relay {
        strike_early(one, &up, share);
    }
    let spared = up.len() - (share * up.len() as f64).round() as usize;
    up.retain(|id| !struck.contains(id));
    let chosen = up.choose_multiple(rng, up.len().saturating_sub(spared));
    for (nth, &id) in chosen.enumerate() {
        let at = if nth % 2 == 0 { 0.0 } else { rng.random() };
        one.faults.push(crash(id, at));
        struck.insert(id);
    }
    one.faults.sort_by(|a, b| a.at.total_cmp(&b.at));
    up.retain(|id| !struck.contains(id));
    up
}

/// Brings forward the scenario's own faults of `relays`, until half of them, or of a `share`, come before
/// the run. Only a relay that misses the roll call silences the rovers near it.
fn strike_early(one: &mut Scenario, relays: &[StationId], share: f64) {
    let relays = BTreeSet::from_iter(relays.iter().copied());
    let [early, all] = [0.0, 1.0].map(|by| &struck(one, by) & &relays);
    let most = (share * relays.len() as f64).round() as usize;
    let due = all.len().min(most).div_ceil(2);
    // Evenly, since ids follow the fence.
    let late = Vec::from_iter(all.difference(&early).copied());
    let lacking = due.saturating_sub(early.len());
    let chosen = (0..lacking).map(|nth| late[nth * late.len() / lacking]);
    one.faults.extend(chosen.map(|id| crash(id, 0.0)));
}

#[cfg(test)]
mod tests {
    use quiet_mesh_core::ScheduleKind;

    use super::*;

    #[test]
    fn half_of_the_relays_that_fail_miss_the_roll_call_whatever_the_scenario_s_own_faults() {
        for own in [0, 4, 10] {
            let mut one = generate::ladder(200, 0);
            one.stations.iter_mut().for_each(|it| it.role = Role::Relay);
            let pause = |id| Fault::in_run([0.5, 0.6], FaultKind::Pause, vec![id]);
            one.faults = (0..own).map(pause).collect();
            let up = strike(&mut one, Role::Relay, 0.05, &mut StdRng::seed_from_u64(0));
            let early = one.faults.iter().filter(|it| it.at == 0.0).count();
            assert_eq!((up.len(), early), (190, 5), "{own} of its own");
        }
    }

    #[test]
    fn a_large_fleet_plays_few_runs_however_short_they_are() {
        let mut scenario = generate::ladder(800, 0);
        scenario.class.schedule = ScheduleKind::Apertures;
        assert_eq!(Commits::usual_runs(&scenario), 20);
    }
}
