//! The share that a fence counts, with stations down, frames lost, floods and shadows.

use quiet_mesh_core::{PhaseKind, Plan, StationId, Timing};
use quiet_mesh_scenario::{FenceDuty, FenceRule, RadioProfile, Scenario, Shadows, generate};
use quiet_mesh_sim::air::Service;
use quiet_mesh_sim::{Block, Probe};
use rand::rngs::{SmallRng, StdRng};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::fence::{canyon, counted, decision, fleet, play_until, relays};
use crate::roots::{impair, served};

/// Plays a first run that loses a tenth of its frames, in which each of `failing` loses power before
/// its block. Returns the rovers that commit as members.
fn members(scenario: &Scenario, failing: &[(StationId, u64)]) -> Vec<StationId> {
    let mut sim = fleet(scenario);
    impair(&mut sim, scenario, |_, _| 0.1);
    for block in 0..sim.fleet().timing().blocks_per_run() {
        (failing.iter().filter(|it| it.1 == block)).for_each(|it| sim.cut_power(it.0));
        sim.step(&mut ());
    }
    let mut rovers = scenario.rovers();
    rovers.retain(|id| failing.iter().all(|it| it.0 != *id));
    rovers.retain(|&id| decision(&sim, id, 0).is_some_and(|it| !it.excluded.contains(&id)));
    rovers
}

fn first_block(scenario: &Scenario, phase: PhaseKind) -> u64 {
    let timing = Timing::of(&scenario.class);
    timing.phases().position(|it| it.kind == phase).unwrap() as u64
}

/// One station in twenty, each with one of the first `blocks`.
fn failures(scenario: &Scenario, blocks: u64, seed: u64) -> Vec<(StationId, u64)> {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let fails = |id| {
        rng.random_bool(0.05)
            .then(|| (id, rng.random_range(0..blocks)))
    };
    Vec::from_iter((0..scenario.stations.len() as StationId).filter_map(fails))
}

/// Of the rovers that are up, under such [`failures`].
pub fn share_counted(scenario: &Scenario, blocks: u64, seed: u64) -> f64 {
    let failing = failures(scenario, blocks, seed);
    let is_up = |id: &&StationId| failing.iter().all(|it| it.0 != **id);
    members(scenario, &failing).len() as f64 / scenario.rovers().iter().filter(is_up).count() as f64
}

fn under(rule: FenceRule) -> Scenario {
    let mut scenario = canyon(120, 3_750.0, 1);
    scenario.relays.rule = Some(rule);
    scenario.lay_fence().unwrap();
    scenario
}

/// Stations fail in the first `blocks` of each run, among rovers in camps of `camp`.
fn counts_at_least(least: f64, scenario: &mut Scenario, camp: usize, blocks: u64) {
    generate::scatter(scenario, camp, 1);
    // In twelve runs one camp that no cell serves would be 3%.
    let runs = if camp > 1 { 48 } else { 12 };
    let shares = (0..runs).map(|seed| share_counted(scenario, blocks, seed));
    let share = shares.sum::<f64>() / runs as f64;
    assert!(share >= least, "too few count: {camp}, {blocks}: {share}");
}

#[test]
fn rovers_are_counted_with_stations_down_or_dying_and_frames_lost() {
    for rule in [FenceRule::Muffled, FenceRule::Plain] {
        let mut scenario = under(rule);
        counts_at_least(0.99, &mut scenario, 1, 1);
        counts_at_least(0.99, &mut scenario, 1, 80);
        counts_at_least(0.99, &mut scenario, 40, 1);
        // Each camp is just out of the last one's range, so a cell may have two to itself.
        let mut spots = scenario.draw_from_floor(2_000, &mut StdRng::seed_from_u64(0));
        spots.sort_by(|a, b| a.x_m.total_cmp(&b.x_m));
        spots.dedup_by(|next, last| next.distance(*last) < 255.0);
        (0..120).for_each(|it| scenario.stations[it].place = spots[it / 40]);
        assert_eq!(members(&scenario, &[]).len(), 120);
    }
}

/// Under the plain rule each relay in turn dies before `phase`. That must cost no rover that is served without it.
fn callers_die_before(phase: PhaseKind, lacks_spare_caller: bool) {
    let mut scenario = canyon(40, 2_000.0, 1);
    scenario.relays.spare_caller = Some(!lacks_spare_caller);
    scenario.relays.rule = Some(FenceRule::Plain);
    scenario.lay_fence().unwrap();
    for id in relays(&scenario) {
        let mut sim = fleet(&scenario);
        play_until(&mut sim, phase);
        sim.cut_power(id);
        sim.play_run(&mut ());
        let is_member = |id| decision(&sim, id, 0).is_some_and(|it| !it.excluded.contains(&id));
        assert!(
            served(&scenario, &[id]).into_iter().all(is_member),
            "relay {id} has shut a cell"
        );
    }
}

#[test]
fn a_caller_that_dies_just_after_the_roll_call_shuts_no_cell() {
    callers_die_before(PhaseKind::Verdicts, true);
}

/// Its order cannot go to another, since only its acknowledgement may be lost, and both would then call as one.
#[test]
fn nor_does_one_that_dies_as_it_is_ordered() {
    callers_die_before(PhaseKind::CallRequests, false);
}

#[test]
#[should_panic(expected = "has shut a cell")]
fn known_issue_nor_does_one_with_no_spare() {
    callers_die_before(PhaseKind::CallRequests, true);
}

#[test]
fn a_fence_that_was_sounded_serves_rough_ground_from_its_first_run() {
    let mut rough = canyon(120, 3_750.0, 1);
    for shadowing in [0.15, 0.5] {
        let kinds = [Shadows::Pairs, Shadows::Smooth, Shadows::Places];
        let shares = (0..12)
            .zip(kinds.into_iter().cycle())
            .map(|(seed, shadows)| {
                (rough.impairments.shadowing, rough.impairments.shadows) = (shadowing, shadows);
                rough.ground_seed = seed;
                rough.fit_fence().unwrap();
                share_counted(&rough, 1, seed)
            });
        let share = shares.sum::<f64>() / 12.0;
        assert!(share >= 0.98, "{shadowing}: {share}");
    }
    let mut unsounded = fleet(&canyon(120, 3_750.0, 1));
    impair(&mut unsounded, &rough, |_, _| 0.1);
    let run = unsounded.play_run(&mut ());
    let excluded = decision(&unsounded, 0, run).map_or(120, |it| it.excluded.len());
    assert!(excluded > 60, "the control");

    // On milder ground it finds its steps by itself.
    let mut unsounded = fleet(&canyon(120, 3_750.0, 1));
    (rough.impairments.shadowing, rough.impairments.shadows) = (0.15, Shadows::Pairs);
    impair(&mut unsounded, &rough, |_, _| 0.1);
    let (fence, mesh) = (canyon(120, 3_750.0, 1).fence().unwrap(), rough.mesh());
    let owed = Service::new(&fence, &mesh).best_piece(&rough.rovers(), |_| true, |_, _| true);
    (0..20).for_each(|_| _ = unsounded.play_run(&mut ()));
    let (owed, left_out) = (
        owed.rovers.len(),
        decision(&unsounded, 0, 19).unwrap().excluded.len(),
    );
    assert!(
        owed >= 114 && 100 * (120 - left_out) >= 99 * owed,
        "{owed}, {left_out}"
    );
}

/// The proposal of so many rovers needs a quarter of the slots at a flood's guard.
#[test]
fn a_flood_costs_no_rover_that_a_cell_still_serves() {
    floods_before(PhaseKind::Silence);
}

#[test]
fn nor_does_one_near_the_floor_s_end_in_a_first_run() {
    let mut scenario = canyon(600, 7_500.0, 1);
    scenario.relays.k = Some(2);
    scenario.lay_fence().unwrap();
    each_counts(99, &floods_on(scenario, PhaseKind::Silence));
}

#[test]
fn nor_does_a_flood_in_mid_run() {
    floods_before(PhaseKind::Invitations);
}

#[test]
fn nor_does_one_in_the_gather() {
    floods_before(PhaseKind::Gather);
}

#[test]
fn nor_in_the_gather_of_a_longer_floor() {
    let scenario = canyon(600, 10_500.0, 1);
    each_counts(99, &floods_on(scenario, PhaseKind::Gather));
}

#[test]
fn nor_does_one_in_the_spread() {
    floods_before(PhaseKind::Spread);
}

#[test]
fn nor_does_one_in_the_vote() {
    each_counts(100, &floods_on(canyon(600, 7_500.0, 1), PhaseKind::Count));
}

/// Another period would renumber a fleet's runs, and the next epoch needs air of its own.
#[test]
fn second_crossings_take_only_a_period_that_has_room_for_two_runs() {
    let mut class = canyon(60, 7_500.0, 1).class;
    let crosses_twice = [4, 7, 9].map(|period_s| {
        class.period_s = period_s;
        assert_eq!(Timing::of(&class).period_ns, period_s * 1_000_000_000);
        class.timetable().unwrap().load().crosses_twice
    });
    assert_eq!(crosses_twice, [false, false, true]);
}

#[test]
#[should_panic(expected = "the flood has cost rovers")]
fn known_issue_a_flood_in_the_gather_costs_no_rover_in_a_shorter_period() {
    let mut scenario = canyon(600, 7_500.0, 1);
    scenario.class.period_s = 7;
    each_counts(99, &floods_on(scenario, PhaseKind::Gather));
}

#[test]
fn a_flood_costs_no_rover_where_powers_add() {
    let mut scenario = canyon(450, 7_500.0, 1);
    let ground = &mut scenario.impairments;
    (ground.channel, ground.shadowing) = (quiet_mesh_scenario::Channel::Sinr, 0.42);
    scenario.lay_fence().unwrap();
    each_counts(99, &floods_on(scenario, PhaseKind::Silence));
}

#[test]
fn retries_shorten_the_air_of_a_slow_radio_too() {
    let mut class = canyon(600, 7_500.0, 1).class;
    class.radio = RadioProfile::named("sx1262-sf5").unwrap().radio;
    let with = Timing::of(&class);
    let mut choices = class.choices();
    class.period_s = with.deadline_seconds() as u64 + 1;
    assert_eq!(Timing::of(&class).retry_seconds(), 0.0);
    // That period has fewer contests too, so this differs in nothing else.
    choices.fence.as_mut().unwrap().crosses_twice = false;
    let (period_s, choices) = (600, Some(choices));
    class.stated = Some(quiet_mesh_core::Stated { period_s, choices });
    assert!(with.air_seconds() < Timing::of(&class).air_seconds());
}

#[test]
fn a_slow_radio_gives_up_rounds_of_its_contests_to_keep_its_retries() {
    let recipe = generate::CanyonRecipe {
        ground_seed: 76_000,
        length_m: 30_000.0,
        winding: true,
        floor_m: 100.0,
        ..generate::CanyonRecipe::new(800)
    };
    let mut scenario = Scenario::new(generate::class(800), 250.0, vec![Default::default(); 800]);
    scenario.set_ground(Some(recipe.ground()));
    scenario.class.radio = RadioProfile::named("sx1262-sf5").unwrap().radio;
    scenario.lay_fence().unwrap();
    let chosen = scenario.class.choices().fence.unwrap();
    assert!(chosen.crosses_twice && chosen.fewer_rounds > 0);
    assert_eq!(chosen.row_size, quiet_mesh_core::RowSize::Full);
}

fn floods_before(phase: PhaseKind) {
    each_counts(99, &floods_on(canyon(600, 7_500.0, 1), phase));
}

fn each_counts(percent: usize, floods: &[[usize; 2]]) {
    let is_enough = |&[counted, owed]: &[usize; 2]| owed > 300 && 100 * counted >= percent * owed;
    assert!(
        floods.iter().all(is_enough),
        "the flood has cost rovers: {floods:?}"
    );
}

/// For each flood of 1.5 km: how many of the rovers that are owed the run are counted, and how many those are.
fn floods_on(scenario: Scenario, phase: PhaseKind) -> Vec<[usize; 2]> {
    let block = first_block(&scenario, phase);
    let station = |id: StationId| &scenario.stations[usize::from(id)];
    let mut listeners = relays(&scenario);
    listeners.retain(|&id| station(id).duty == Some(FenceDuty::Listener));
    let flood = |&middle: &StationId| {
        let mut down = listeners.clone();
        down.retain(|&id| station(id).place.distance(station(middle).place) < 750.0);
        let members = members(
            &scenario,
            &Vec::from_iter(down.iter().map(|&id| (id, block))),
        );
        let owed = served(&scenario, &down);
        [
            owed.iter().filter(|it| members.contains(it)).count(),
            owed.len(),
        ]
    };
    listeners[8..listeners.len() - 8]
        .iter()
        .step_by(4)
        .map(flood)
        .collect()
}

#[test]
fn a_station_that_restarts_in_a_run_neither_enters_nor_locks() {
    let scenario = canyon(20, 1_000.0, 1);
    let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
    counted(&mut sim, &rovers);
    play_until(&mut sim, PhaseKind::RollCall);
    rovers[..5].iter().for_each(|&id| sim.restart(id).unwrap());
    counted(&mut sim, &rovers[5..]);
    play_until(&mut sim, PhaseKind::RollCall);
    (relays(&scenario).iter()).for_each(|&id| sim.restart(id).unwrap());
    let run = sim.play_run(&mut ());
    assert_eq!(decision(&sim, rovers[5], run), None);
}

#[test]
fn a_long_turnaround_costs_no_members_though_rows_fill_many_frames_and_some_are_lost() {
    let mut scenario = canyon(400, 15_000.0, 1);
    scenario.class.radio = RadioProfile::named("nrf52840").unwrap().radio;
    for turnaround in [30, 64] {
        scenario.class.radio.turnaround_slots = turnaround;
        scenario.fit_fence().unwrap();
        // Two neighbours that are both down leave over 1% with no cell, so the share is that of several runs.
        let share = |seed| {
            let failing = failures(&scenario, 1, seed);
            let down = Vec::from_iter(failing.iter().map(|it| it.0));
            let members = members(&scenario, &failing);
            let mut left_out = served(&scenario, &down);
            left_out.retain(|it| !members.contains(it));
            assert_eq!(left_out, [0; 0], "{turnaround}, {seed}");
            let is_up = |id: &&StationId| !down.contains(id);
            members.len() as f64 / scenario.rovers().iter().filter(is_up).count() as f64
        };
        let share = (turnaround..turnaround + 3).map(share).sum::<f64>() / 3.0;
        assert!(share >= 0.99, "{turnaround}: {share}");
    }
}

#[test]
fn nor_does_any_flood_on_another_winding_floor() {
    let recipe = generate::CanyonRecipe {
        ground_seed: 10_102,
        length_m: 12_000.0,
        winding: true,
        ..generate::CanyonRecipe::new(600)
    };
    let mut scenario = canyon(600, 500.0, 1);
    scenario.set_ground(Some(recipe.ground()));
    generate::scatter(&mut scenario, 1, 1);
    scenario.lay_fence().unwrap();
    each_counts(99, &floods_on(scenario, PhaseKind::Silence));
}

/// Whether anyone has transmitted in a retry.
pub struct Retries(pub bool);

impl Probe for Retries {
    fn plans(&mut self, block: Block<'_>) {
        let transmits = |it: &Plan| it.transmit.iter().any(|&word| word != 0);
        self.0 |= block.layout.is_retry && block.plans.iter().any(transmits);
    }
}

/// The runs, of `runs` with one station in twenty down and this `loss`, in which anyone transmits in a retry.
fn runs_with_retries(scenario: &Scenario, loss: f64, runs: usize) -> usize {
    let (mut sim, rng) = (fleet(scenario), &mut SmallRng::seed_from_u64(0));
    impair(&mut sim, scenario, |_, _| loss);
    let (all, rovers) = (
        Vec::from_iter(0..scenario.stations.len() as StationId),
        scenario.rovers(),
    );
    let has_retries = |_: &usize| {
        let (mut seen, down) = (
            Retries(false),
            Vec::from_iter(all.choose_multiple(rng, all.len() / 20)),
        );
        down.iter().for_each(|&&id| sim.crash(id));
        let run = sim.play_run(&mut seen);
        let told = rovers
            .iter()
            .filter(|&&id| !down.contains(&&id) && decision(&sim, id, run).is_some());
        assert!(10 * told.count() > 9 * rovers.len(), "run {run} at {loss}");
        down.iter().for_each(|&&id| sim.restart(id).unwrap());
        seen.0
    };
    (0..runs).filter(has_retries).count()
}

#[test]
fn nobody_transmits_in_a_calm_run_s_retries_and_they_save_one_that_loses_far_more() {
    let mut scenario = canyon(800, 30_000.0, 1);
    scenario.class.period_s = 10;
    let timing = Timing::of(&scenario.class);
    assert!(timing.period_ns == 10_000_000_000 && timing.retry_seconds() > 0.0);
    assert!(timing.deadline_seconds() <= 5.0);
    assert_eq!(runs_with_retries(&scenario, 0.1, 4), 0);
    assert_eq!(runs_with_retries(&scenario, 0.35, 1), 1);
}
