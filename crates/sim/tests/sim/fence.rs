//! Whole runs on a fence.

use std::sync::Arc;

use quiet_mesh_core::{
    Census, Change, Decision, Fence, FenceMap, Fleet, Gate, Input, MemoryStore, PhaseKind, Place,
    Plan, Role, Run, Stall, StationId, Timing,
};
use quiet_mesh_scenario::generate::{self, CanyonRecipe};
use quiet_mesh_scenario::{FenceLayout, RadioProfile, Scenario, Station};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Block, Probe, Setup, Sim, player};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

pub fn canyon(rovers: usize, length_m: f64, camp: usize) -> Scenario {
    canyon_in(FenceLayout::Sides, rovers, length_m, camp)
}

pub fn canyon_in(layout: FenceLayout, rovers: usize, length_m: f64, camp: usize) -> Scenario {
    let recipe = CanyonRecipe {
        length_m,
        winding: true,
        ..CanyonRecipe::new(rovers)
    };
    let mut scenario = Scenario::new(
        generate::class(rovers),
        250.0,
        vec![Place::default(); rovers],
    );
    scenario.set_ground(Some(recipe.ground()));
    scenario.lay_fence(layout).unwrap();
    scenario.staff_spares().unwrap();
    generate::scatter(&mut scenario, camp, 1);
    scenario
}

/// Each rover's tally is near the top of its range, and has its id in it.
pub fn fleet(scenario: &Scenario) -> Sim {
    let mut sim = Sim::new(&player::setup(scenario, Arc::new(Census), 1).unwrap());
    for id in scenario.rovers() {
        sim.submit(id, 0, &Input::new("tally", Change::Add(tally(id))));
    }
    sim
}

fn tally(id: StationId) -> u32 {
    u32::MAX - 1_000_003 * u32::from(id)
}

pub fn decision(sim: &Sim, id: StationId, run: Run) -> Option<Decision> {
    sim.outcome(id, run).unwrap()?.decision
}

/// Plays a run that all of `rovers` must commit with their exact sum.
pub fn counted(sim: &mut Sim, rovers: &[StationId]) -> Decision {
    let run = sim.play_run(&mut ());
    let first = decision(sim, rovers[0], run).expect("it commits");
    assert!(
        rovers
            .iter()
            .all(|&id| decision(sim, id, run).as_ref() == Some(&first))
    );
    let sum: u64 = rovers.iter().map(|&id| u64::from(tally(id))).sum();
    assert_eq!(
        (&first.result["count"], &first.result["sum"]),
        (&json!(rovers.len()), &json!(sum))
    );
    first
}

/// Plays on until the next block is of this kind.
pub fn play_until(sim: &mut Sim, kind: PhaseKind) {
    let timing = sim.fleet().timing().clone();
    while timing.block_at(sim.next_block().1).unwrap().kind != kind {
        sim.step(&mut ());
    }
}

/// The same fence as release 0.4.0 would have laid.
pub fn without_spares(mut scenario: Scenario) -> Scenario {
    scenario.stations.retain(|it| !it.is_spare());
    scenario.fit_fence().unwrap();
    scenario
}

/// The relays that take turns, from the west.
pub fn relays(scenario: &Scenario) -> Vec<StationId> {
    let mut relays = scenario.ids_of(Role::Relay);
    relays.retain(|&id| !scenario.stations[usize::from(id)].is_spare());
    let east_m = |id: &StationId| scenario.stations[usize::from(*id)].place.x_m;
    relays.sort_by(|a, b| east_m(a).total_cmp(&east_m(b)));
    relays
}

#[test]
fn the_main_job_fits_its_air_time_on_the_reference_radio_and_the_slow_radios() {
    let spared = canyon(800, 30_000.0, 1);
    let bare = without_spares(spared.clone());
    for (scenario, radio, air_s) in [
        (&bare, "reference", 1.5),
        (&bare, "802.15.4", 30.0),
        (&bare, "sx1262-sf5", 105.0),
        (&spared, "reference", 1.95),
        (&spared, "802.15.4", 30.0),
        (&spared, "sx1262-sf5", 140.0),
    ] {
        let mut scenario = scenario.clone();
        scenario.class.radio = RadioProfile::named(radio).unwrap().radio;
        scenario.class.validate().unwrap();
        let timing = Timing::of(&scenario.class);
        assert!(timing.air_seconds() <= air_s, "{radio}: {timing:?}");
        assert!((timing.deadline_seconds() - timing.air_seconds() - 3.0).abs() < 1e-9);
    }
}

#[test]
fn a_run_that_is_cut_short_takes_no_more_air_than_in_0_5_0() {
    let spared = canyon(800, 30_000.0, 1);
    for (mut scenario, air_s) in [(without_spares(spared.clone()), 1.25), (spared, 1.75)] {
        // Two such silences leave no room for the longer phases.
        scenario.class.save_ms = 50;
        let timing = Timing::of(&scenario.class);
        assert!(timing.air_seconds() <= air_s, "{timing:?}");
    }
}

#[test]
fn a_save_gets_the_time_of_two_syncs_unless_that_would_change_the_period() {
    let mut class = canyon(40, 2_000.0, 40).class;
    class.save_ms = 5_000;
    assert!(Timing::of(&class).air_seconds() < 2.0);
    for (period_s, save_s, silent_s) in [(600, 10, 30.0), (20, 5, 15.0)] {
        class.period_s = period_s;
        let timing = Timing::of(&class);
        let seconds = [timing.period_ns, timing.save_ns()].map(|ns| ns / 1_000_000_000);
        assert_eq!(seconds, [period_s, save_s]);
        assert!((timing.deadline_seconds() - timing.air_seconds() - silent_s).abs() < 1e-9);
    }
}

/// A run's number follows from the period. Release 0.5.0 took 1.69 s of air here.
#[test]
fn longer_phases_change_no_period_and_leave_room_for_another_epoch_s_run() {
    let mut class = canyon(800, 30_000.0, 1).class;
    class.save_ms = 520;
    for (period_s, is_longer) in [(600, true), (7, true), (5, false), (10, false)] {
        class.period_s = period_s;
        let timing = Timing::of(&class);
        assert_eq!(timing.period_ns, period_s * 1_000_000_000);
        assert_eq!(timing.air_seconds() > 1.75, is_longer, "{period_s}");
    }
}

/// Release 0.5.0 began the next epoch's run at its own deadline. These are its air times.
#[test]
fn longer_phases_end_before_the_frames_of_an_epoch_that_an_earlier_release_placed() {
    let mut class = canyon(800, 30_000.0, 1).class;
    for (radio, save_ms, released_s) in [
        ("reference", 500, 1.69),
        ("reference", 50, 1.69),
        ("lr2021", 500, 5.68),
        ("sx1262-sf5", 500, 137.5),
    ] {
        (class.radio, class.save_ms) = (RadioProfile::named(radio).unwrap().radio, save_ms);
        let silences_s = 4.0 * save_ms as f64 / 1e3;
        let air_s = Timing::of(&class).air_seconds();
        assert!(air_s <= released_s + silences_s, "{radio}: {air_s}");
    }
}

/// Release 0.5.0 noted that deadline for every later epoch, which may have a shorter silence or none.
#[test]
fn the_frames_of_longer_phases_end_by_the_deadline_of_an_earlier_release() {
    let mut class = canyon(800, 30_000.0, 1).class;
    for (radio, save_ms, released_s) in [
        ("reference", 500, 1.69),
        ("reference", 80, 1.69),
        ("lr2021", 500, 5.68),
    ] {
        (class.radio, class.save_ms) = (RadioProfile::named(radio).unwrap().radio, save_ms);
        let (timing, silences_s) = (Timing::of(&class), 6.0 * save_ms as f64 / 1e3);
        let ends_s = timing.ns_at(timing.guard_slot) as f64 / 1e9;
        assert!(ends_s <= released_s + silences_s, "{radio}: {ends_s}");
    }
}

/// Europe allows 1% of an hour at 868 MHz, and a relay of such a fleet may be just within that.
#[test]
fn a_slow_radio_gets_longer_phases_only_if_its_whole_air_is_within_the_duty_limit() {
    let mut class = canyon_in(FenceLayout::Floor, 8, 300.0, 1).class;
    class.radio = RadioProfile::named("halow").unwrap().radio;
    let air_s = |period_s, save_ms| {
        let mut class = class.clone();
        (class.period_s, class.save_ms) = (period_s, save_ms);
        Timing::of(&class).air_seconds()
    };
    let cut_short_s = air_s(60, 1);
    assert_eq!(air_s(60, 2_000), cut_short_s);
    assert!(air_s(600, 2_000) > cut_short_s);
}

/// Release 0.4.0 counted such a card, since it saved no entry.
#[test]
fn a_run_that_fills_its_period_shares_its_silence_evenly_among_the_three_saves() {
    let mut class = canyon(40, 2_000.0, 40).class;
    for (save_ms, period_s) in [(5_000, 14), (5_000, 15), (500, 2), (1_300, 4)] {
        (class.save_ms, class.period_s) = (save_ms, period_s);
        let timing = Timing::of(&class);
        assert_eq!(timing.period_ns, period_s * 1_000_000_000);
        assert_eq!(timing.ns_at(1), timing.save_ns(), "the entry's save is cut");
        let least_ns = save_ms * 5 / 6 * 1_000_000;
        assert!(timing.save_ns() >= least_ns, "{timing:?}");
    }
}

/// Release 0.4.0 gave each of its two saves `save_ms`.
#[test]
#[should_panic(expected = "three saves do not fit")]
fn known_issue_a_run_that_fills_its_period_gives_each_save_the_time_of_one_sync() {
    let mut class = canyon(40, 2_000.0, 40).class;
    (class.save_ms, class.period_s) = (5_000, 15);
    let save_s = Timing::of(&class).save_ns() / 1_000_000_000;
    assert!(save_s >= 5, "three saves do not fit");
}

#[test]
fn a_camp_of_forty_is_counted_and_the_relays_that_are_down_are_named() {
    let scenario = canyon(40, 2_000.0, 40);
    let mut sim = fleet(&scenario);
    assert_eq!(
        counted(&mut sim, &scenario.rovers()).result["relays_down"],
        json!([])
    );
    let mut down = [1, 17].map(|it| relays(&scenario)[it]);
    down.sort();
    down.iter().for_each(|&id| sim.crash(id));
    let decision = counted(&mut sim, &scenario.rovers());
    assert_eq!(decision.result["relays_down"], json!(down));
    assert_eq!(decision.excluded, [0; 0]);
}

#[test]
fn a_spare_that_is_down_is_named_and_one_whose_relay_is_down_is_not() {
    let scenario = canyon(40, 2_000.0, 1);
    let (mut sim, map) = (fleet(&scenario), scenario.fence_map().unwrap().unwrap());
    let spare = |relay, nth: usize| map.spares().of(relay)[nth];
    let mut down = [
        map.fence().relays[9].id,
        spare(9, 0),
        spare(0, 0),
        spare(20, 1),
    ];
    down.sort_unstable();
    down.iter().for_each(|&id| sim.crash(id));
    let decision = counted(&mut sim, &scenario.rovers());
    assert_eq!(decision.result["relays_down"], json!(down));
}

#[test]
fn a_rover_is_counted_although_its_listener_dies_after_the_echo() {
    let scenario = canyon(40, 2_000.0, 1);
    let relays = scenario
        .fence_map()
        .unwrap()
        .unwrap()
        .fence()
        .relays
        .clone();
    for rover in (0..40).step_by(5) {
        let mut sim = fleet(&scenario);
        let seat = loop {
            sim.step(&mut ());
            let cues = sim.node(rover).unwrap().cues();
            if let Some(seat) = cues.and_then(|it| it.seats.first().cloned()) {
                break seat;
            }
        };
        sim.crash(relays[seat.listener].id);
        counted(&mut sim, &scenario.rovers());
    }
}

#[test]
fn a_relay_that_was_moved_is_named() {
    let scenario = canyon(20, 2_000.0, 1);
    let (mut sim, moved) = (fleet(&scenario), relays(&scenario)[9]);
    let mut place = scenario.stations[usize::from(moved)].place;
    place.y_m += 20.0;
    sim.medium().move_station(moved, place);
    assert_eq!(
        counted(&mut sim, &scenario.rovers()).result["relays_down"],
        json!([moved])
    );
}

#[test]
fn a_missed_result_arrives_although_every_relay_has_lost_power_since() {
    let scenario = canyon(40, 2_000.0, 1);
    let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
    counted(&mut sim, &rovers);
    sim.pause(0);
    let missed = counted(&mut sim, &rovers[1..]);
    relays(&scenario)
        .into_iter()
        .for_each(|id| sim.restart(id).unwrap());
    sim.resume(0);
    for _ in 0..4 {
        counted(&mut sim, &rovers);
    }
    assert_eq!(
        sim.node(0).unwrap().learned(1, &sim[0].store).unwrap(),
        Some(missed)
    );
}

#[test]
fn after_an_abort_a_rover_knows_how_many_were_heard_and_how_far() {
    let scenario = canyon(60, 4_000.0, 1);
    let (mut sim, relays) = (fleet(&scenario), relays(&scenario));
    let (kept, lost) = relays.split_at(relays.len() / 3);
    lost.iter().for_each(|&id| sim.crash(id));
    let run = sim.play_run(&mut ());
    let report = |id| sim.node(id).unwrap().status().last_run.unwrap();
    let reports = Vec::from_iter(scenario.rovers().into_iter().map(report));
    assert!(
        scenario
            .rovers()
            .iter()
            .all(|&id| decision(&sim, id, run).is_none())
    );
    assert!(reports.iter().any(|it| it.stall == Some(Stall::NoRollCall)));
    let told = reports
        .iter()
        .find(|it| it.stall == Some(Stall::TooFewRovers))
        .unwrap();
    assert!((1..told.rovers_needed).contains(&told.rovers_heard.unwrap()));
    let down = told.relays_down.iter().flatten();
    assert_eq!(
        down.filter(|it| relays.contains(it)).count(),
        relays.len() - kept.len()
    );
}

/// Every relay's plans, and the first rover's gate with a true fix, a stale one and none.
#[derive(Default)]
struct Watch {
    relays: Vec<Plan>,
    gates: Vec<Gate>,
    scenario: Option<Scenario>,
}

impl Probe for Watch {
    fn plans(&mut self, block: Block<'_>) {
        let plans = block.plans.iter().zip(block.in_fence);
        self.relays
            .extend(plans.filter(|it| *it.1).map(|it| it.0.clone()));
        if let Some(scenario) = self
            .scenario
            .take_if(|_| block.layout.kind == PhaseKind::Entries)
        {
            let (map, place) = (
                scenario.fence_map().unwrap().unwrap(),
                block.mesh.stations[0],
            );
            let stale = Place {
                x_m: place.x_m + 300.0,
                ..place
            };
            let cues = block.nodes[0].unwrap().cues().unwrap();
            self.gates = [Some(place), Some(stale), None]
                .map(|fix| cues.gate(&map, fix))
                .into();
        }
    }
}

#[test]
fn no_relays_plan_follows_from_the_rovers_and_a_stale_fix_shuts_the_gate() {
    let [spread_out, camp] = [1, 40].map(|camp| {
        let scenario = canyon(40, 2_000.0, camp);
        let (mut sim, mut watch) = (fleet(&scenario), Watch::default());
        watch.scenario = Some(scenario);
        sim.play_run(&mut watch);
        assert_eq!(watch.gates, [Gate::Open, Gate::Contradicted, Gate::NoFix]);
        (watch.relays, sim)
    });
    assert!(spread_out.0 == camp.0);
    let (mut next_run, mut sim) = (Watch::default(), camp.1);
    sim.play_run(&mut next_run);
    assert!(next_run.relays != spread_out.0);
}

/// Restarts every rover, wipes some, and gives each one more. Returns the runs until all count.
fn runs_to_recover(scenario: &Scenario, tally_bits: u32) -> Run {
    let mut sim = Sim::new(&player::setup(scenario, Arc::new(Census), 1).unwrap());
    let (rovers, rng) = (scenario.rovers(), &mut SmallRng::seed_from_u64(1));
    let tallies = Vec::from_iter(rovers.iter().map(|&id| {
        let tally = rng.random::<u32>() >> (32 - tally_bits) & !1;
        sim.submit(id, 0, &Input::add(tally));
        let priority = Change::Set(rng.random_range(0..128));
        sim.submit(id, 0, &Input::new("priority", priority));
        u64::from(tally)
    }));
    // After the second, no row has a salt.
    (0..2).for_each(|_| _ = sim.play_run(&mut ()));
    for &id in &rovers {
        sim.crash(id);
        if id % 7 == 0 {
            sim[id].store = MemoryStore::default();
        }
        sim.restart(id).unwrap();
        sim.tell_time(id);
        sim.submit(id, 0, &Input::add(1));
    }
    let all_count = (1..10).find(|_| {
        let run = sim.play_run(&mut ());
        let first = decision(&sim, 0, run).expect("it commits");
        assert!((rovers.iter()).all(|&id| decision(&sim, id, run).as_ref() == Some(&first)));
        let members = Vec::from_iter(rovers.iter().filter(|id| !first.excluded.contains(id)));
        let sum: u64 = members.iter().map(|&&id| tallies[id as usize] + 1).sum();
        let season_sum = tallies.iter().sum::<u64>() + members.len() as u64;
        assert_eq!(
            [&first.result["sum"], &first.result["season_sum"]],
            [sum, season_sum]
        );
        first.excluded.is_empty()
    });
    all_count.expect("every claim is granted in the end")
}

#[test]
fn a_motion_that_is_cut_for_length_puts_claims_off_and_loses_no_input() {
    let scenario = canyon(200, 4_000.0, 1);
    assert_eq!(runs_to_recover(&scenario, 8), 2);
    assert!(runs_to_recover(&scenario, 32) > 2, "nothing was cut");
}

/// A digest of every frame that anyone receives.
#[derive(Default)]
struct Frames(blake3::Hasher);

impl Probe for Frames {
    fn frame(&mut self, _: Run, _: Reception<'_>, frame: &mut [u8]) {
        self.0.update(frame);
    }
}

/// Stations of two versions must not read each other's frames wrongly. If this changes, raise the
/// core's `FRAME_LAYOUT` too.
#[test]
fn the_frames_of_two_runs_are_pinned() {
    let class = generate::class(12);
    let places = (0..12).map(|it| Place {
        x_m: 80.0 * f64::from(it),
        y_m: 10.0,
    });
    let mut scenario = Scenario::new(class, 250.0, places);
    let map = Arc::new(FenceMap::new(Fence::straight(1_000.0, 250.0, 12), 1).unwrap());
    let relays = &map.fence().relays;
    scenario
        .stations
        .extend(relays.iter().map(|it| Station::new(it.place, Role::Relay)));
    scenario.class.stations = scenario.stations.len();
    let (class, roles) = (scenario.class.clone(), scenario.roles());
    let mut sim = Sim::new(&Setup {
        fleet: Fleet::fenced(class, 0, roles, Arc::new(Census), map.clone()).unwrap(),
        mesh: scenario.mesh(),
        site: None,
        seed: 1,
    });
    let mut frames = Frames::default();
    for run in 0..2 {
        sim.submit(3, run, &Input::new("tally", Change::Add(1_000)));
        sim.play_run(&mut frames);
        assert_eq!(
            decision(&sim, 0, run).unwrap().result["sum"],
            1_000 * (run + 1)
        );
    }
    assert_eq!(&frames.0.finalize().to_hex()[..16], "df6fcd73bcb9dfd2");
}
