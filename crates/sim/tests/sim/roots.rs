//! No relay, and no place on a fence, is needed for a run.

use std::f64::consts::PI;
use std::ops::Range;

use quiet_mesh_core::{Ground, GroundPoint, PhaseKind, Place, Role, Run, Slot, StationId};
use quiet_mesh_scenario::generate::CanyonRecipe;
use quiet_mesh_scenario::{FenceDuty, Link, Scenario, generate};
use quiet_mesh_sim::air::{Medium, Reception, Service};
use quiet_mesh_sim::{Block, Disk, Probe, Sim};
use serde_json::json;

use crate::fence::{canyon, counted, decision, fleet, fleet_with_voters, play_until, relays};

/// From the first root outward.
pub fn central(scenario: &Scenario) -> Vec<StationId> {
    let layout = scenario.layout().unwrap().unwrap();
    let mut stations = Vec::from_iter((0..).zip(&layout.fence().stations));
    stations.sort_by_key(|it| layout.rank(it.0));
    stations.iter().map(|it| it.1.id).collect()
}

/// The rovers that a cell can invite without the relays that are `down`.
pub fn served(scenario: &Scenario, down: &[StationId]) -> Vec<StationId> {
    let (fence, mesh) = (scenario.fence().unwrap(), scenario.mesh());
    let service = Service::new(&fence, &mesh);
    (service.best_piece(&scenario.rovers(), |id| !down.contains(&id), |_, _| true)).rovers
}

/// Stops the relays that are `down`, and the rovers that no cell then serves. Returns the others.
fn served_without(scenario: &Scenario, down: &[StationId]) -> (Sim, Vec<StationId>) {
    let (mut sim, served) = (fleet(scenario), served(scenario, down));
    let unserved = scenario
        .rovers()
        .into_iter()
        .filter(|it| !served.contains(it));
    unserved
        .chain(down.iter().copied())
        .for_each(|id| sim.crash(id));
    (sim, served)
}

fn east_m(scenario: &Scenario, id: StationId) -> f64 {
    scenario.stations[usize::from(id)].place.x_m
}

/// Gives each link its loss, by who speaks and who hears.
pub fn impair(sim: &mut Sim, scenario: &Scenario, loss: impl Fn(StationId, StationId) -> f64) {
    let mut mesh = scenario.mesh();
    let pairs = (0..).zip(mesh.hearers());
    let pairs = pairs.flat_map(|(a, all)| all.into_iter().map(move |b| (a, b)));
    let link = |(a, b)| Link {
        a,
        b,
        loss: loss(a, b),
        one_way: true,
    };
    mesh.links = Some(pairs.map(link).filter(|it| it.loss < 1.0).collect());
    *sim.medium() = Medium::new(mesh, 1);
}

/// Kills `struck` before each block in turn, in a run of its own. Every rover must commit each.
fn commits_whenever(scenario: &Scenario, struck: &[StationId]) {
    let (mut sim, rovers) = (fleet(scenario), scenario.rovers());
    for block in 0..sim.fleet().timing().blocks_per_run() {
        counted(&mut sim, &rovers);
        (0..block).for_each(|_| sim.step(&mut ()));
        struck.iter().for_each(|&id| sim.crash(id));
        let run = sim.play_run(&mut ());
        let commits = rovers.iter().filter_map(|&id| decision(&sim, id, run));
        assert_eq!(commits.count(), rovers.len(), "before block {block}");
        struck.iter().for_each(|&id| sim.restart(id).unwrap());
    }
}

/// The rovers stand in the last third of the fence.
fn at_one_end(rovers: usize) -> Scenario {
    let mut scenario = canyon(rovers, 7_500.0, 1);
    let mut places = Vec::from_iter(scenario.stations[..rovers].iter().map(|it| it.place));
    let east_m = east_m(&scenario, central(&scenario)[0]) + 1_250.0;
    places.retain(|it| it.x_m > east_m);
    for (station, place) in scenario.stations[..rovers]
        .iter_mut()
        .zip(places.iter().cycle())
    {
        station.place = *place;
    }
    scenario
}

#[test]
fn a_run_commits_whenever_a_rockfall_takes_the_relays_at_the_centre() {
    let (scenario, place) = (at_one_end(60), |it: &Scenario, id: StationId| {
        it.stations[usize::from(id)].place
    });
    let mut struck = central(&scenario);
    let centre = place(&scenario, struck[0]);
    struck.retain(|&id| place(&scenario, id).distance(centre) < 250.0);
    commits_whenever(&scenario, &struck);
}

#[test]
fn a_run_commits_whenever_a_gap_opens_between_the_centre_and_the_rovers() {
    let scenario = at_one_end(60);
    let (centre_m, mut struck) = (east_m(&scenario, central(&scenario)[0]), relays(&scenario));
    struck.retain(|&id| (150.0..420.0).contains(&(east_m(&scenario, id) - centre_m)));
    commits_whenever(&scenario, &struck);
}

#[test]
fn a_bad_antenna_at_the_centre_costs_no_member() {
    let scenario = canyon(100, 3_750.0, 1);
    let weak = central(&scenario)[0];
    for (sending, hearing) in [(0.9, 0.9), (0.8, 0.8), (0.9, 0.0), (0.0, 0.9)] {
        let mut sim = fleet(&scenario);
        impair(&mut sim, &scenario, |from, to| match weak {
            _ if from == weak => sending,
            _ if to == weak => hearing,
            _ => 0.0,
        });
        for _ in 0..10 {
            counted(&mut sim, &scenario.rovers());
        }
    }
}

#[test]
fn the_snapshot_comes_back_although_the_only_relay_that_has_it_is_deaf() {
    let scenario = canyon(12, 1_000.0, 1);
    for deaf in central(&scenario).into_iter().take(6) {
        let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
        counted(&mut sim, &rovers);
        impair(&mut sim, &scenario, |_, to| f64::from(to == deaf));
        let others = scenario
            .ids_of(Role::Relay)
            .into_iter()
            .filter(|&id| id != deaf);
        others.for_each(|id| sim.restart(id).unwrap());
        counted(&mut sim, &rovers);
    }
}

#[test]
fn a_dead_relay_is_named_although_its_neighbours_are_cut_off_after_the_roll_call() {
    let scenario = at_one_end(60);
    let (mut sim, dead) = (fleet(&scenario), relays(&scenario)[0]);
    let mut unheard = scenario.mesh().hearers().swap_remove(dead.into());
    sim.crash(dead);
    play_until(&mut sim, PhaseKind::Contest);
    sim.medium().set_cuts(&[unheard.clone()]);
    let down = counted(&mut sim, &scenario.rovers()).result["relays_down"].clone();
    unheard.push(dead);
    let down = down.as_array().unwrap();
    assert!(down.contains(&json!(dead)));
    assert!(down.iter().all(|id| unheard.iter().any(|it| id == it)));
}

/// The point so many `half_turns` round a loop.
fn on_loop(radius_m: f64, half_turns: f64) -> Place {
    let (north, east) = (PI * half_turns).sin_cos();
    Place {
        x_m: radius_m * east,
        y_m: radius_m * north,
    }
}

/// Fails the stations at each of ten places round a loop in turn, as the `phase` begins.
fn counts_all_away_from_a_gap(radius_m: f64, phase: PhaseKind) {
    let at = |half_turns| on_loop(radius_m, half_turns);
    let point = |half_turns| GroundPoint {
        place: at(half_turns),
        width_m: 100.0,
    };
    let line =
        |first: f64| Vec::from_iter((0..=150).map(|it| point(first + f64::from(it) / 150.0)));
    let places = (0..60).map(|it| at(f64::from(it) / 30.0));
    let mut scenario = Scenario::new(generate::class(60), 250.0, places);
    scenario.set_ground(Some(Ground {
        lines: vec![line(0.0), line(1.0)],
    }));
    scenario.lay_fence().unwrap();
    for gap in (0..10).map(|it| at(f64::from(it) / 5.0)) {
        let apart_m = |id: StationId| scenario.stations[usize::from(id)].place.distance(gap);
        let (mut sim, mut rovers) = (fleet(&scenario), scenario.rovers());
        let mut struck = scenario.ids_of(Role::Relay);
        struck.retain(|&id| apart_m(id) < 250.0);
        (rovers.extract_if(.., |id| apart_m(*id) < 600.0)).for_each(|id| sim.crash(id));
        play_until(&mut sim, phase);
        struck.iter().for_each(|&id| sim.crash(id));
        counted(&mut sim, &rovers);
    }
}

#[test]
fn one_gap_anywhere_in_a_loop_costs_no_rover_that_is_away_from_it() {
    counts_all_away_from_a_gap(2_400.0, PhaseKind::Silence);
}

#[test]
fn a_gap_that_opens_in_a_loop_after_the_naming_costs_none_either() {
    for radius_m in [1_300.0, 2_400.0] {
        counts_all_away_from_a_gap(radius_m, PhaseKind::Contest);
    }
}

#[test]
fn every_rover_in_a_hairpin_is_counted_whose_cell_has_its_covers() {
    let recipe = CanyonRecipe {
        ground_seed: 2_051,
        length_m: 3_000.0,
        hairpins: true,
        ..CanyonRecipe::new(100)
    };
    let mut scenario = recipe.generate(2_051).unwrap().scenario;
    generate::scatter(&mut scenario, 1, 2_051);
    scenario.lay_fence().unwrap();
    let (mut sim, served) = served_without(&scenario, &central(&scenario)[6..8]);
    counted(&mut sim, &served);
}

/// The class has too little room for these tallies, as it may after many restarts.
#[test]
fn a_proposal_that_is_longer_than_usual_survives_its_root() {
    let mut scenario = canyon(200, 3_000.0, 1);
    scenario.class.input_bits = 22;
    commits_whenever(&scenario, &central(&scenario)[..1]);
    let mut scenario = canyon(600, 7_500.0, 1);
    scenario.class.input_bits = 14;
    counted(&mut fleet(&scenario), &scenario.rovers());
}

#[test]
fn a_run_commits_although_any_two_relays_at_the_centre_die_in_the_gather() {
    let scenario = at_one_end(40);
    let (mut sim, centre) = (fleet(&scenario), central(&scenario));
    for &other in &centre[1..10] {
        play_until(&mut sim, PhaseKind::Gather);
        [centre[0], other].into_iter().for_each(|id| sim.crash(id));
        counted(&mut sim, &scenario.rovers());
        [centre[0], other]
            .into_iter()
            .for_each(|id| sim.restart(id).unwrap());
    }
}

/// The root's own cell has a quorum, so it could draft alone.
#[test]
fn acceptors_that_sleep_through_the_gather_name_no_relay_that_is_up() {
    let scenario = canyon(8, 1_000.0, 8);
    let (mut sim, roots) = (fleet(&scenario), central(&scenario));
    let dead = *roots.last().unwrap();
    sim.crash(dead);
    for first in [PhaseKind::Blobs, PhaseKind::Gather] {
        for (blocks, sleepers) in [(1, 1), (2, 1), (3, 1), (1, 2), (1, 3), (1, 4)] {
            play_until(&mut sim, first);
            roots[..sleepers].iter().for_each(|&id| sim.pause(id));
            (0..blocks).for_each(|_| sim.step(&mut ()));
            roots[..sleepers].iter().for_each(|&id| sim.resume(id));
            let down = counted(&mut sim, &scenario.rovers()).result["relays_down"].clone();
            assert_eq!(down, json!([dead]), "{blocks} blocks from {first:?}");
        }
    }
}

/// Takes some slots out of one station's plans for listening.
struct Deafened(StationId, Range<Slot>);

impl Probe for Deafened {
    fn plans(&mut self, block: Block<'_>) {
        let listen = &mut block.plans[usize::from(self.0)].listen;
        for (offset, slot) in (block.first_slot..).take(64 * listen.len()).enumerate() {
            listen[offset / 64] &= !(u64::from(self.1.contains(&slot)) << (offset % 64));
        }
    }
}

#[test]
fn nor_does_one_that_wakes_at_any_slot_of_the_gather() {
    let scenario = canyon(8, 1_000.0, 8);
    let (mut sim, root) = (fleet(&scenario), central(&scenario)[0]);
    let timing = sim.fleet().timing().clone();
    let mut blocks = (0..timing.blocks_per_run()).map(|it| timing.block(it));
    let blobs = blocks.find(|it| it.kind == PhaseKind::Blobs).unwrap();
    let gather = blocks.next().unwrap();
    let wakings = gather.first_slot..gather.end_slot();
    for woken in wakings.filter(|it| it - gather.first_slot < 30 || it % 20 == 0) {
        let run = sim.play_run(&mut Deafened(root, blobs.first_slot..woken));
        let result = decision(&sim, 0, run).expect("it commits").result;
        assert_eq!(result["relays_down"], json!([]), "woken at {woken}");
        assert_eq!(result["count"], 8, "woken at {woken}");
    }
}

/// A relay that falls silent at a slot, which may be in the middle of a block.
struct Silenced(Vec<(StationId, Slot)>);

impl Probe for Silenced {
    fn frame(&mut self, _: Run, heard: Reception<'_>, frame: &mut [u8]) {
        let is_silent = |&(id, from): &_| id == heard.speaker && heard.slot >= from;
        frame[0] ^= u8::from(self.0.iter().any(is_silent));
    }
}

/// The proposer dies at any slot, also with its proposal half sent.
#[test]
fn a_run_commits_whenever_two_relays_at_the_centre_fall_silent() {
    let scenario = at_one_end(60);
    let (mut sim, roots) = (fleet(&scenario), central(&scenario));
    let timing = sim.fleet().timing().clone();
    let start = |kind| {
        (0..)
            .map(|it| timing.block(it))
            .find(|it| it.kind == kind)
            .unwrap()
            .first_slot
    };
    let slots = start(PhaseKind::Pool)..start(PhaseKind::Spread) + 10;
    for (slot, &other) in slots.step_by(2).zip(roots[1..5].iter().cycle()) {
        let run = sim.play_run(&mut Silenced(vec![(roots[0], slot), (other, slot)]));
        let members = |id| Some(decision(&sim, id, run)?.result["count"].clone());
        let all = (scenario.rovers().into_iter()).all(|id| members(id) == Some(json!(60)));
        assert!(all, "from slot {slot}");
    }
}

#[test]
fn a_relay_at_the_centre_that_loses_half_of_its_frames_splits_no_run() {
    let scenario = canyon(300, 7_500.0, 1);
    let mut sim = fleet(&scenario);
    for &weak in &central(&scenario)[..5] {
        impair(&mut sim, &scenario, |a, b| {
            0.5 * f64::from([a, b].contains(&weak))
        });
        for _ in 0..4 {
            let run = sim.play_run(&mut ());
            let commits = (0..300).filter_map(|id| decision(&sim, id, run));
            assert_eq!(commits.count(), 300, "run {run}");
        }
    }
}

#[test]
fn a_proposal_with_the_longest_state_crosses_a_thinned_fence() {
    let mut scenario = canyon(400, 7_500.0, 1);
    let algorithm = crate::fleets::resolve(Default::default(), "census sites");
    scenario.class.fit(&*algorithm);
    scenario.fit_fence().unwrap();
    let down = Vec::from_iter(central(&scenario).into_iter().skip(6).step_by(7));
    let (mut sim, served) = (
        crate::fence::cramped(&scenario, 400),
        served_without(&scenario, &down).1,
    );
    down.iter().for_each(|&id| sim.crash(id));
    sim.medium().set_cuts(&[vec![served[0]]]);
    sim.play_run(&mut ());
    sim.medium().set_cuts(&[]);
    let run = sim.play_run(&mut ());
    let count = |id| Some(crate::fence::decision(&sim, id, run)?.result["count"].take());
    assert!(
        served
            .iter()
            .all(|&id| count(id).is_some_and(|it| it == served.len()))
    );
}

#[test]
fn entries_go_round_a_listener_that_sends_or_hears_badly() {
    counts_behind_a_weak_listener(0.7, 25, 1);
}

#[test]
fn entries_pass_a_listener_that_loses_half_of_its_frames() {
    counts_behind_a_weak_listener(0.5, 40, 0);
}

fn counts_behind_a_weak_listener(loss: f64, runs: usize, percent_missed: usize) {
    let scenario = canyon(60, 3_000.0, 1);
    let duty = |id: StationId| scenario.stations[usize::from(id)].duty;
    let mut listeners = central(&scenario);
    listeners.retain(|&id| duty(id) == Some(FenceDuty::Listener));
    for &weak in &listeners[1..3] {
        let owed = served(&scenario, &[weak]);
        for is_deaf in [false, true] {
            let (mut sim, mut missed) = (fleet(&scenario), 0);
            let is_weak = |from, to| weak == if is_deaf { to } else { from };
            impair(&mut sim, &scenario, |from, to| {
                loss * f64::from(is_weak(from, to))
            });
            for _ in 0..runs {
                let run = sim.play_run(&mut ());
                let excluded = decision(&sim, owed[0], run).expect("it commits").excluded;
                missed += owed.iter().filter(|it| excluded.contains(it)).count();
            }
            assert!(
                100 * missed <= percent_missed * runs * owed.len(),
                "{missed} by {weak}, {is_deaf}"
            );
        }
    }
}

#[test]
fn a_few_rovers_commit_although_the_half_of_a_long_fence_that_has_no_vote_is_down() {
    let mut scenario = canyon(4, 30_000.0, 4);
    let relays = relays(&scenario);
    let mut listeners = relays
        .iter()
        .map(|&id| scenario.stations[usize::from(id)].clone());
    let camp = listeners
        .by_ref()
        .skip(8)
        .find(|it| it.duty == Some(FenceDuty::Listener));
    let camp = camp.unwrap().place;
    (scenario.stations[..4].iter_mut()).for_each(|it| it.place = camp);
    let mut sim = fleet_with_voters(&scenario, |id| relays[..relays.len() / 2].contains(id));
    relays[relays.len() / 2..]
        .iter()
        .for_each(|&id| sim.crash(id));
    let down = counted(&mut sim, &scenario.rovers()).result["relays_down"].clone();
    assert!(down.as_array().unwrap().len() >= relays.len() / 2);
}

#[test]
fn a_long_floor_commits_although_every_link_loses_a_fifth() {
    let scenario = canyon(800, 30_000.0, 1);
    let mut sim = fleet(&scenario);
    let down = relays(&scenario).into_iter().skip(25).step_by(50);
    down.for_each(|id| sim.crash(id));
    let commits = |sim: &mut Sim| {
        let run = sim.play_run(&mut ());
        (0..800).filter_map(|id| decision(sim, id, run)).count()
    };
    let owed = commits(&mut sim);
    assert!(owed > 780, "the fence is whole");
    impair(&mut sim, &scenario, |_, _| 0.2);
    assert!(
        (0..6).all(|_| 100 * commits(&mut sim) >= 99 * owed),
        "runs fall short"
    );
}

#[test]
fn the_count_finds_a_narrow_quorum_on_a_long_floor_with_poor_links() {
    let scenario = canyon(800, 30_000.0, 1);
    let mut sim = fleet(&scenario);
    // Their disks save nothing, so they cast no vote.
    (relays(&scenario).into_iter().step_by(3))
        .for_each(|id| sim[id].disk = Disk::new(u32::MAX, None));
    impair(&mut sim, &scenario, |_, _| 0.2);
    for _ in 0..3 {
        let run = sim.play_run(&mut ());
        let commits = (0..800).filter_map(|id| decision(&sim, id, run)).count();
        assert!(commits >= 792, "{commits} of 800 commit run {run}");
    }
}

/// These stations hear nothing in the blocks of these kinds, or in any if none is named.
struct Jammed<'a>(&'a [PhaseKind], Vec<StationId>);

impl quiet_mesh_sim::Probe for Jammed<'_> {
    fn plans(&mut self, block: quiet_mesh_sim::Block<'_>) {
        for &id in self
            .1
            .iter()
            .filter(|_| self.0.is_empty() || self.0.contains(&block.layout.kind))
        {
            block.plans[usize::from(id)].listen.fill(0);
        }
    }
}

#[test]
fn the_run_after_a_jammed_one_counts_every_rover() {
    let scenario = canyon(80, 4_000.0, 1);
    for kinds in [&[PhaseKind::RollCall, PhaseKind::Verdicts][..], &[]] {
        let mut sim = fleet(&scenario);
        sim.play_run(&mut ());
        sim.play_run(&mut Jammed(kinds, relays(&scenario)));
        let result = counted(&mut sim, &scenario.rovers()).result;
        assert_eq!(result["relays_down"], serde_json::json!([]));
    }
}

#[test]
fn a_relay_is_named_as_down_for_as_long_as_it_is_deaf() {
    let scenario = canyon(12, 3_000.0, 1);
    let (mut sim, deaf) = (fleet(&scenario), relays(&scenario)[8]);
    let run = (0..2)
        .map(|_| sim.play_run(&mut Jammed(&[], vec![deaf])))
        .last();
    let down = |it: quiet_mesh_core::Decision| it.result["relays_down"].clone();
    let commit = (0..12).find_map(|id| decision(&sim, id, run.unwrap()));
    assert_eq!(down(commit.unwrap()), serde_json::json!([deaf]));
    assert_eq!(
        down(counted(&mut sim, &scenario.rovers())),
        serde_json::json!([])
    );
}

/// No acceptor remembers the last run, and one lacks its snapshot, which then goes ahead of the rows.
#[test]
fn the_run_after_a_power_cut_has_time_for_the_rows_beside_a_snapshot() {
    let scenario = canyon(800, 30_000.0, 1);
    let (mut sim, stale) = (fleet(&scenario), central(&scenario)[0]);
    sim.play_run(&mut ());
    sim.cut_power(stale);
    sim.play_run(&mut ());
    relays(&scenario)
        .into_iter()
        .for_each(|id| sim.restart(id).unwrap());
    let run = sim.play_run(&mut ());
    assert!(decision(&sim, 0, run).unwrap().excluded.len() <= 8);
}

#[test]
fn one_cell_has_turns_for_all_the_long_rows_of_a_depot() {
    let mut scenario = canyon(100, 3_000.0, 100);
    let names = (0..13)
        .map(|it| format!("max:reading_{it}"))
        .collect::<Vec<_>>()
        .join(" ");
    let algorithm = crate::fleets::resolve(Default::default(), &format!("census {names}"));
    scenario.class.max_degree = 100;
    scenario.class.fit(&*algorithm);
    let setup = quiet_mesh_sim::player::setup(&scenario, algorithm, 1).unwrap();
    let mut sim = quiet_mesh_sim::Sim::new(&setup);
    for _ in 0..3 {
        let run = sim.play_run(&mut ());
        assert_eq!(decision(&sim, 0, run).unwrap().excluded, [0; 0]);
    }
}
