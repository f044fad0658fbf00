//! A fence has time for whatever its class allows: wide entries, orders, states and missed results.

use std::ops::Range;
use std::sync::Arc;

use quiet_mesh_core::{
    Algorithm, Catalog, Change, Field, FieldKind, Fleet, Input, KEPT_RUNS, LEARNABLE_RUNS, Member,
    MemoryStore, PhaseKind, Role, Run, Stall, Stateful, StationId, Timing,
};
use quiet_mesh_scenario::{FenceDuty, RadioProfile, Scenario, Station};
use quiet_mesh_sim::{Block, Probe, Sim, player};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::crowds::place_with_one_cell;
use crate::fence::{canyon, decision, play_until, relays};
use crate::fleets::{delivered, fate, order, resolve, restart_all, rovers};
use crate::roots::{impair, served};

/// Keeps a state of the first length, and has a result of the second.
struct Bulk(usize, usize);

impl Stateful for Bulk {
    type State = Vec<u8>;

    fn name(&self) -> String {
        "bulk".to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        vec![Field::optional("square", 8)]
    }

    fn max_state_len(&self, _: usize) -> usize {
        self.0 + 8
    }

    fn step(&self, _: &[Member<'_>], state: &mut Vec<u8>) -> Value {
        state.resize(self.0, 7);
        json!("x".repeat(self.1))
    }
}

fn bulk(state_len: usize, result_len: usize) -> Arc<dyn Algorithm> {
    let catalog = Catalog::default().with_stateful(Bulk(state_len, result_len));
    resolve(catalog, "census bulk")
}

fn fleet(scenario: &mut Scenario, algorithm: Arc<dyn Algorithm>) -> Sim {
    scenario.class.fit(&*algorithm);
    Sim::new(&player::setup(scenario, algorithm, 1).unwrap())
}

fn set_radio(scenario: &mut Scenario, name: &str) {
    scenario.class.radio = RadioProfile::named(name).unwrap().radio;
    scenario.lay_fence().unwrap();
}

/// Plays a run, and returns how many of `rovers` commit it as members.
fn members(sim: &mut Sim, rovers: &[StationId]) -> usize {
    let run = sim.play_run(&mut ());
    let is_member =
        |&&id: &&StationId| decision(sim, id, run).is_some_and(|it| !it.excluded.contains(&id));
    rovers.iter().filter(is_member).count()
}

fn has_learned(sim: &Sim, id: StationId, run: Run) -> bool {
    let learned = sim.node(id).unwrap().learned(run, &sim[id].store);
    learned.unwrap().is_some()
}

#[test]
fn everyone_is_counted_with_every_field_order_and_camp_at_its_largest() {
    for seed in 0..24 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (rovers, camp) = (rng.random_range(10..200), *[1, 40].choose(rng).unwrap());
        let mut scenario = canyon(rovers, if rovers < 100 { 3_000.0 } else { 7_500.0 }, camp);
        let radio = ["reference", "sx1262-sf5"].choose(rng).unwrap();
        set_radio(&mut scenario, radio);
        let room = *[32, 512, 1_024].choose(rng).unwrap();
        let more = ["", " mean top", " quantiles"].choose(rng).unwrap();
        let list = format!("census orders:{room}{more}");
        let mut sim = fleet(&mut scenario, resolve(Catalog::default(), &list));
        let (rovers, fields) = (scenario.rovers(), sim.fleet().fields().to_vec());
        let len = *[2, room].choose(rng).unwrap();
        for &id in &rovers {
            for field in &fields {
                let value = rng.random_range(field.max() / 2..=field.max());
                let change = match field.kind {
                    FieldKind::Tally => Change::Add(value),
                    FieldKind::Reading => Change::Set(value),
                    FieldKind::Memo => continue,
                };
                sim.submit(id, 0, &Input::new(&field.name, change));
            }
            sim.order(id, order(&id.to_string(), Some(0), len)).unwrap();
        }
        for run in 0..3 {
            assert_eq!(
                members(&mut sim, &rovers),
                rovers.len(),
                "seed {seed}, run {run}"
            );
            let orders = &decision(&sim, 0, run).unwrap().result["orders"];
            assert_ne!(
                orders.as_array().unwrap().len(),
                0,
                "seed {seed}, run {run}"
            );
        }
    }
}

#[test]
fn entries_and_orders_go_round_any_relay_that_dies_after_the_naming() {
    let mut scenario = canyon(60, 3_000.0, 1);
    let algorithm = resolve(Catalog::default(), "census orders:512");
    for dead in relays(&scenario) {
        let (mut sim, served) = (
            fleet(&mut scenario, algorithm.clone()),
            served(&scenario, &[dead]),
        );
        let mut from_the_west = scenario.west_to_east(Role::Rover).into_iter();
        let sender = from_the_west.find(|it| served.contains(it)).unwrap();
        sim.order(sender, order("far", None, 400)).unwrap();
        play_until(&mut sim, PhaseKind::Contest);
        sim.crash(dead);
        assert_eq!(members(&mut sim, &served), served.len(), "{dead}");
        let orders = &decision(&sim, sender, 0).unwrap().result["orders"];
        assert_eq!(orders.as_array().unwrap().len(), 1, "{dead}");
    }
}

#[test]
fn a_large_state_is_handed_back_at_once_from_along_the_fence_and_soon_from_one_camp() {
    for (camp, lost_runs) in [(1, 0), (24, 2)] {
        let mut scenario = canyon(24, 1_000.0, camp);
        let (mut sim, rovers) = (fleet(&mut scenario, bulk(60_000, 0)), scenario.rovers());
        assert_eq!([(); 2].map(|()| members(&mut sim, &rovers)), [24; 2]);
        (scenario.ids_of(Role::Relay).into_iter()).for_each(|id| sim.restart(id).unwrap());
        assert!(
            (0..=lost_runs).any(|_| members(&mut sim, &rovers) == 24),
            "camps of {camp}"
        );
    }
}

/// A rover may drive further in a longer one, which shrinks every cell.
#[test]
fn a_fence_is_laid_for_no_longer_invitation_than_a_shared_state_needs() {
    let mut class = canyon(200, 2_000.0, 1).class;
    class.radio = RadioProfile::named("sx1262-sf5").unwrap().radio;
    class.fit(&*bulk(6_000, 0));
    let (laid_s, played_s) = (
        class.invited_seconds().unwrap(),
        Timing::of(&class).invited_seconds(),
    );
    assert!(laid_s < 1.1 * played_s, "{laid_s} for {played_s}");
}

/// One of a fleet's five camps is on, where it has one cell. That needs two runs for each state.
fn lone_camp(list: &str) -> (Sim, Vec<StationId>) {
    let mut scenario = canyon(120, 1_500.0, 1);
    scenario.class.max_degree = 24;
    let (mut camp, place) = (scenario.rovers(), place_with_one_cell(&scenario));
    (camp.iter()).for_each(|&id| scenario.stations[usize::from(id)].place = place);
    let catalog = Catalog::default().with_stateful(Bulk(6_000, 400));
    let mut sim = fleet(&mut scenario, resolve(catalog, list));
    camp.drain(24..).for_each(|id| sim.crash(id));
    (sim, camp)
}

#[test]
fn a_lone_camp_with_one_cell_hands_in_a_long_state_and_stays_counted() {
    let (mut sim, camp) = lone_camp("census bulk");
    assert_eq!([(); 50].map(|()| members(&mut sim, &camp)), [24; 50]);
}

#[test]
fn its_orders_do_not_wait_for_that_state() {
    let (mut sim, camp) = lone_camp("census bulk orders:512");
    for run in 0..30 {
        let (from, key) = (run as StationId % 24, run.to_string());
        sim.order(from, order(&key, Some((from + 1) % 24), 400))
            .unwrap();
        assert_eq!(members(&mut sim, &camp), 24, "run {run}");
        let orders = &decision(&sim, from, run).unwrap().result["orders"];
        assert!(
            orders
                .as_array()
                .unwrap()
                .iter()
                .any(|it| it["from"] == from),
            "run {run}"
        );
    }
}

#[test]
fn nor_do_the_results_that_one_of_it_has_missed() {
    let (mut sim, camp) = lone_camp("census bulk");
    sim.play_run(&mut ());
    sim.medium().set_cuts(&[vec![3]]);
    (0..6).for_each(|_| _ = sim.play_run(&mut ()));
    sim.medium().set_cuts(&[]);
    assert_eq!([(); 5].map(|()| members(&mut sim, &camp)), [24; 5]);
    let unlearned = Vec::from_iter((1..=6).filter(|&run| !has_learned(&sim, 3, run)));
    assert_eq!(unlearned, [0; 0]);
}

/// Whether a camp of 24 commits again once one rover has left and 16 have lost their stores.
fn camp_outlives_lost_stores(state_len: usize, do_relays_restart: bool) -> bool {
    let mut scenario = canyon(24, 1_000.0, 24);
    let (mut sim, rovers) = (fleet(&mut scenario, bulk(state_len, 0)), scenario.rovers());
    assert_eq!([(); 2].map(|()| members(&mut sim, &rovers)), [24; 2]);
    sim.crash(rovers[0]);
    for &id in &rovers[8..] {
        sim.crash(id);
        sim[id].store = MemoryStore::default();
        sim.restart(id).unwrap();
    }
    if do_relays_restart {
        (scenario.ids_of(Role::Relay).into_iter()).for_each(|id| sim.restart(id).unwrap());
    }
    (0..8).any(|_| members(&mut sim, &rovers[1..]) == 23)
}

#[test]
fn a_camp_that_has_lost_most_stores_goes_on_though_the_relays_restart() {
    assert!(camp_outlives_lost_stores(60_000, false));
    assert!(camp_outlives_lost_stores(0, true));
    assert!(camp_outlives_lost_stores(60_000, true));
}

#[test]
fn a_rover_learns_thirty_short_results_or_one_of_the_longest() {
    for (missed, len) in [(30, 400), (1, 400), (1, 16_000)] {
        let mut scenario = canyon(12, 500.0, 1);
        let mut sim = fleet(&mut scenario, bulk(0, len));
        sim.play_run(&mut ());
        sim.medium().set_cuts(&[vec![3]]);
        (0..missed).for_each(|_| _ = sim.play_run(&mut ()));
        sim.medium().set_cuts(&[]);
        (0..32).for_each(|_| _ = sim.play_run(&mut ()));
        let unlearned = Vec::from_iter((1..=missed).filter(|&run| !has_learned(&sim, 3, run)));
        assert_eq!(unlearned, [0; 0], "{missed} of {len} bytes");
    }
}

#[test]
fn a_result_crosses_the_far_side_of_a_break_in_a_few_runs() {
    let mut scenario = canyon(100, 30_000.0, 1);
    let (mut sim, relays) = (fleet(&mut scenario, bulk(0, 0)), relays(&scenario));
    let struck = &relays[relays.len() / 3..][..20];
    struck.iter().for_each(|&id| sim.crash(id));
    let run = sim.play_run(&mut ());
    struck.iter().for_each(|&id| sim.restart(id).unwrap());
    let mut far = scenario.rovers();
    far.retain(|&id| decision(&sim, id, run).is_none());
    assert!((20..50).contains(&far.len()), "{}", far.len());
    (0..4).for_each(|_| _ = sim.play_run(&mut ()));
    far.retain(|&id| !has_learned(&sim, id, run));
    assert_eq!(far, [0; 0]);
}

#[test]
fn a_rover_that_is_parked_as_a_guard_learns_what_it_missed() {
    let mut scenario = canyon(12, 1_000.0, 1);
    let is_guard = |it: &Station| it.duty == Some(FenceDuty::Guard);
    let parked = scenario.stations.iter().position(is_guard).unwrap() as StationId;
    scenario.stations[usize::from(parked)].role = Role::Rover;
    let mut sim = fleet(&mut scenario, bulk(0, 0));
    sim.pause(parked);
    let missed = sim.play_run(&mut ());
    sim.resume(parked);
    (0..2).for_each(|_| _ = sim.play_run(&mut ()));
    assert!(has_learned(&sim, parked, missed));
}

/// Rover 0 is a member of every run, but loses the frames that would bring its orders.
struct WeakSender;

impl Probe for WeakSender {
    fn plans(&mut self, block: Block<'_>) {
        if block.layout.kind == PhaseKind::Blobs {
            block.plans[0].speak.clear();
        }
    }
}

/// In one camp, the weak sender has the blobs of every cell too.
#[test]
fn an_order_that_never_arrives_holds_up_no_other_for_long() {
    for (camp, most_runs) in [(1, 1), (12, 10)] {
        let mut scenario = canyon(12, 1_500.0, camp);
        let algorithm = resolve(Catalog::default(), "census orders:512");
        let mut sim = fleet(&mut scenario, algorithm);
        sim.order(0, order("long", Some(1), 512)).unwrap();
        (0..9).for_each(|_| _ = sim.play_run(&mut WeakSender));
        let apart_m = |it: &StationId| {
            let place = |id: StationId| scenario.stations[usize::from(id)].place;
            place(0).distance(place(*it)) as u64
        };
        let other = (1..12).max_by_key(apart_m).unwrap();
        sim.order(other, order("short", Some(1), 16)).unwrap();
        let is_carried = |_| {
            let run = sim.play_run(&mut WeakSender);
            decision(&sim, 1, run).unwrap().result["orders"][0]["from"] == other
        };
        assert!((0..most_runs).any(is_carried), "in camps of {camp}");
    }
}

#[test]
fn the_newest_snapshot_is_handed_back_first() {
    let mut scenario = canyon(12, 1_000.0, 12);
    let mut sim = fleet(&mut scenario, resolve(Catalog::default(), "census"));
    let rovers = scenario.rovers();
    members(&mut sim, &rovers);
    (7..12).for_each(|id| sim.pause(id));
    assert_eq!(members(&mut sim, &rovers[..7]), 7);
    (7..12).for_each(|id| sim.resume(id));
    (scenario.ids_of(Role::Relay).into_iter()).for_each(|id| sim.restart(id).unwrap());
    assert_eq!(members(&mut sim, &rovers), 12);
}

#[test]
fn rovers_hand_results_back_to_relays_that_restarted_before_any_is_forgotten() {
    for (camp, result_len) in [(12, 0), (1, 0), (12, 300)] {
        let mut scenario = canyon(12, 1_000.0, camp);
        let mut sim = fleet(&mut scenario, bulk(0, result_len));
        sim.medium().set_cuts(&[vec![0]]);
        (0..29).for_each(|_| _ = sim.play_run(&mut ()));
        sim.medium().set_cuts(&[]);
        (scenario.ids_of(Role::Relay).into_iter()).for_each(|id| sim.restart(id).unwrap());
        (0..33).for_each(|_| _ = sim.play_run(&mut ()));
        let lost = Vec::from_iter((0..29).filter(|&run| !has_learned(&sim, 0, run)));
        assert_eq!(lost, [0; 0], "of {result_len} bytes, in camps of {camp}");
    }
}

/// In one camp, the sender has the blobs of every cell.
#[test]
fn orders_in_every_run_leave_room_to_hand_results_back() {
    let mut scenario = canyon(12, 1_000.0, 12);
    let mut sim = fleet(&mut scenario, resolve(Catalog::default(), "census orders"));
    sim.medium().set_cuts(&[vec![0]]);
    (0..20).for_each(|_| _ = sim.play_run(&mut ()));
    sim.medium().set_cuts(&[]);
    (scenario.ids_of(Role::Relay).into_iter()).for_each(|id| sim.restart(id).unwrap());
    for run in 20..52 {
        (sim.order(5, order(&format!("at-{run}"), Some(1), 16))).unwrap();
        sim.play_run(&mut ());
    }
    let lost = Vec::from_iter((0..20).filter(|&run| !has_learned(&sim, 0, run)));
    assert_eq!(lost, [0; 0]);
}

/// Relays keep none, so a long one takes as many runs as rovers need to hand it in.
#[test]
fn a_rover_learns_thirty_long_results() {
    learns_thirty_results(3_000, 0.0, 32);
    learns_thirty_results(16_000, 0.1, 160);
}

#[test]
#[should_panic(expected = "of 16000 bytes")]
fn known_issue_it_learns_the_longest_in_32_runs() {
    learns_thirty_results(16_000, 0.1, 32);
}

fn learns_thirty_results(result_len: usize, loss: f64, runs: Run) {
    let mut scenario = canyon(12, 1_000.0, 1);
    let mut sim = fleet(&mut scenario, bulk(0, result_len));
    sim.medium().set_cuts(&[vec![0]]);
    (0..30).for_each(|_| _ = sim.play_run(&mut ()));
    sim.medium().set_cuts(&[]);
    impair(&mut sim, &scenario, |_, _| loss);
    (0..runs).for_each(|_| _ = sim.play_run(&mut ()));
    let lost = Vec::from_iter((0..30).filter(|&run| !has_learned(&sim, 0, run)));
    assert_eq!(lost, [0; 0], "of {result_len} bytes, with {loss} lost");
}

#[test]
fn on_a_slow_radio_a_rover_learns_thirty_long_results() {
    let mut scenario = canyon(12, 1_000.0, 1);
    set_radio(&mut scenario, "sx1262-sf5");
    let mut sim = fleet(&mut scenario, bulk(0, 8_000));
    sim.medium().set_cuts(&[vec![0]]);
    (0..30).for_each(|_| _ = sim.play_run(&mut ()));
    sim.medium().set_cuts(&[]);
    assert!(runs_to_learn(&mut sim, 0..30) <= 96);
}

/// Plays on until rover 0 has learned the `missed` results.
fn runs_to_learn(sim: &mut Sim, missed: Range<Run>) -> Run {
    let lacked = |sim: &Sim| Vec::from_iter(missed.clone().filter(|&it| !has_learned(sim, 0, it)));
    let runs = (1..KEPT_RUNS).find(|_| {
        sim.play_run(&mut ());
        lacked(sim).is_empty()
    });
    runs.unwrap_or_else(|| panic!("it never learns {:?}", lacked(sim)))
}

fn fleet_without_rover_0(camp: usize, algorithm: Arc<dyn Algorithm>, runs: Run) -> Sim {
    let mut sim = fleet(&mut canyon(12, 500.0, camp), algorithm);
    sim.medium().set_cuts(&[vec![0]]);
    (0..runs).for_each(|_| _ = sim.play_run(&mut ()));
    sim.medium().set_cuts(&[]);
    sim
}

fn restart_relays(sim: &mut Sim) {
    (12..rovers(sim).end).for_each(|id| sim.restart(id).unwrap());
}

fn begin_epoch(sim: &mut Sim, algorithm: Arc<dyn Algorithm>, season: u32) {
    let old = sim.fleet().clone();
    let (class, roles, map) = (old.class().clone(), old.roles().to_vec(), old.fence());
    let next = Fleet::fenced(class, 1, roles, algorithm, map.unwrap().clone());
    let next = next.unwrap();
    let mut link = next.link().clone();
    link.season = season;
    sim.begin_epoch(next.in_epoch(link));
    rovers(sim).for_each(|id| sim.succeed(id).unwrap());
}

#[test]
fn results_of_any_length_are_learned_though_the_relays_restart_as_the_rover_returns() {
    for (camp, result_len, most_runs) in [(12, 0, 32), (1, 0, 32), (1, 3_000, 128)] {
        let mut sim = fleet_without_rover_0(camp, bulk(0, result_len), LEARNABLE_RUNS);
        restart_relays(&mut sim);
        assert!(runs_to_learn(&mut sim, 0..LEARNABLE_RUNS) <= most_runs);
    }
    let mut sim = fleet_without_rover_0(12, bulk(0, 16_000), 6);
    restart_relays(&mut sim);
    assert!(runs_to_learn(&mut sim, 0..6) <= 192);
}

#[test]
fn missed_results_are_learned_through_an_epoch() {
    let mut sim = fleet_without_rover_0(12, bulk(0, 0), 40);
    begin_epoch(&mut sim, bulk(0, 0), 0);
    let runs = runs_to_learn(&mut sim, 0..40);
    assert!(runs <= 4, "{runs}");
}

#[test]
fn a_delivered_order_to_all_reaches_a_rover_that_was_off_for_a_day() {
    let algorithm = resolve(Catalog::default(), "census orders");
    let mut sim = fleet_without_rover_0(1, algorithm, 0);
    sim.play_run(&mut ());
    sim.crash(0);
    sim.order(5, order("home", None, 16)).unwrap();
    (0..144).for_each(|_| _ = sim.play_run(&mut ()));
    assert_eq!(fate(&sim, 5, "home"), delivered(1, 1));
    restart_relays(&mut sim);
    sim.restart(0).unwrap();
    assert!(runs_to_learn(&mut sim, 1..145) <= 48);
    let learned = sim.node(0).unwrap().learned(1, &sim[0].store).unwrap();
    assert_eq!(learned.unwrap().result["orders"][0]["from"], 5);
}

/// Rover 0 misses 40 runs, and is then in reach for one in three.
fn visitor_learns_older_results(restarts: bool) {
    let mut sim = fleet_without_rover_0(12, resolve(Catalog::default(), "census orders"), 0);
    sim.play_run(&mut ());
    for away in [40].into_iter().chain([2; 16]) {
        sim.medium().set_cuts(&[vec![0]]);
        (0..away).for_each(|_| _ = sim.play_run(&mut ()));
        sim.medium().set_cuts(&[]);
        if restarts {
            sim.restart(0).unwrap();
        }
        sim.play_run(&mut ());
    }
    let lacks = |&it: &Run| decision(&sim, 0, it).is_none() && !has_learned(&sim, 0, it);
    assert_eq!(Vec::from_iter((0..90).filter(lacks)), [0; 0], "it lacks");
}

#[test]
fn a_rover_that_comes_for_single_runs_learns_older_results() {
    visitor_learns_older_results(false);
}

#[test]
fn so_does_one_that_restarts_for_each() {
    visitor_learns_older_results(true);
}

#[test]
fn a_long_absence_is_made_up_though_every_station_restarts_meanwhile() {
    let mut sim = fleet_without_rover_0(1, bulk(0, 0), 0);
    sim.play_run(&mut ());
    sim.crash(0);
    (0..50).for_each(|_| _ = sim.play_run(&mut ()));
    for _ in 0..2 {
        restart_all(&mut sim);
        sim.play_run(&mut ());
    }
    assert!(runs_to_learn(&mut sim, 1..51) <= 48);
}

#[test]
fn a_rover_that_aborts_a_season_s_first_run_knows_how_many_were_heard() {
    let mut sim = fleet_without_rover_0(1, bulk(0, 0), 2);
    begin_epoch(&mut sim, bulk(0, 0), 1);
    play_until(&mut sim, PhaseKind::Count);
    sim.medium().set_cuts(&[vec![7]]);
    sim.play_run(&mut ());
    let report = sim.node(7).unwrap().status().last_run.unwrap();
    assert_eq!(report.stall, Some(Stall::TooFewVotes));
    assert_eq!(report.rovers_heard, Some(12));
}

#[test]
fn a_rover_with_neighbours_learns_a_missed_result_in_the_run_of_its_return() {
    for camp in [1, 12] {
        let mut sim = fleet(&mut canyon(12, 500.0, camp), bulk(0, 0));
        sim.play_run(&mut ());
        let late = (0..12).filter(|&id| {
            sim.pause(id);
            let missed = sim.play_run(&mut ());
            sim.resume(id);
            sim.play_run(&mut ());
            let is_late = !has_learned(&sim, id, missed);
            sim.play_run(&mut ());
            is_late
        });
        assert_eq!(Vec::from_iter(late), [0; 0], "in camps of {camp}");
    }
}

#[test]
fn a_rover_that_sleeps_between_runs_learns_a_result_from_before_runs_that_all_aborted() {
    for aborts in [1, 5] {
        let mut sim = fleet_without_rover_0(1, bulk(0, 0), 2);
        sim.crash(0);
        for run in 0..2 * aborts {
            let cuts = [Vec::from_iter(0..12)];
            sim.medium().set_cuts(&cuts[..run % 2]);
            sim.play_run(&mut ());
            // It hears the runs between, and is too late to ask in them.
            play_until(&mut sim, PhaseKind::Raises);
            sim.restart(0).unwrap();
        }
        sim.play_run(&mut ());
        sim.medium().set_cuts(&[]);
        for _ in 0..2 * aborts + 6 {
            sim.restart(0).unwrap();
            sim.play_run(&mut ());
        }
        assert!(has_learned(&sim, 0, 0) && has_learned(&sim, 0, 1));
    }
}

fn first_run_carries_orders(size: usize, length_m: f64, camp: usize) {
    let mut scenario = canyon(size, length_m, camp);
    for (sender, len) in (0..6).zip([20, 512].into_iter().cycle()) {
        let algorithm = resolve(Catalog::default(), "census orders");
        let (mut sim, rovers) = (fleet(&mut scenario, algorithm.clone()), scenario.rovers());
        (0..2).for_each(|_| _ = sim.play_run(&mut ()));
        begin_epoch(&mut sim, algorithm, 0);
        sim.order(sender, order("go", None, len)).unwrap();
        assert_eq!(members(&mut sim, &rovers), size);
        let from = &decision(&sim, 0, 2).unwrap().result["orders"][0]["from"];
        assert_eq!(from, sender, "an order is late among {size}");
    }
}

#[test]
fn an_epoch_s_first_run_carries_an_order_beside_the_snapshot() {
    first_run_carries_orders(6, 500.0, 6);
    first_run_carries_orders(12, 1_000.0, 1);
    first_run_carries_orders(40, 1_000.0, 40);
    first_run_carries_orders(60, 3_000.0, 1);
}

#[test]
fn so_it_does_a_long_one_from_one_of_five_camps() {
    first_run_carries_orders(200, 7_500.0, 40);
}

#[test]
fn scattered_results_are_learned_together_though_runs_between_them_aborted_everywhere() {
    let mut sim = fleet_without_rover_0(1, bulk(0, 0), 0);
    let alone = Vec::from_iter((0..12).map(|id| vec![id]));
    let mut missed = Vec::new();
    for _ in 0..8 {
        sim.medium().set_cuts(&alone[..1]);
        missed.push(sim.play_run(&mut NoDelivery));
        for cuts in [&alone[..], &[]] {
            sim.medium().set_cuts(cuts);
            sim.play_run(&mut NoDelivery);
        }
    }
    assert!(missed.iter().all(|&run| !has_learned(&sim, 0, run)));
    sim.restart(0).unwrap();
    (0..3).for_each(|_| _ = sim.play_run(&mut ()));
    missed.retain(|&run| !has_learned(&sim, 0, run));
    assert_eq!(missed, [0; 0]);
}

struct NoDelivery;

impl Probe for NoDelivery {
    fn plans(&mut self, block: Block<'_>) {
        if block.layout.kind == PhaseKind::Delivery {
            block.plans.iter_mut().for_each(|it| it.speak.clear());
        }
    }
}

#[test]
fn a_rover_that_has_missed_a_run_gets_a_long_state_beside_a_long_announcement() {
    state_passes_an_announcement("reference");
}

#[test]
fn on_a_slow_radio_it_does_too() {
    state_passes_an_announcement("802.15.4");
}

fn state_passes_an_announcement(radio: &str) {
    for (rovers, camp, state_len) in [(12, 12, 3_000), (12, 1, 3_000), (40, 1, 10_000)] {
        let mut scenario = canyon(rovers, 1_000.0, camp);
        set_radio(&mut scenario, radio);
        let mut sim = fleet(&mut scenario, bulk(state_len, 0));
        sim.crash(4);
        sim.play_run(&mut ());
        sim.restart(4).unwrap();
        let announcement = crate::announcements::noise(2, 16_000);
        (0..rovers as StationId).for_each(|id| sim[id].node.announce(&[(u64::MAX, &announcement)]));
        assert_eq!(members(&mut sim, &[0, 4]), 2, "{rovers} in camps of {camp}");
    }
}

/// As when most shards of the channel skip ahead to one that has played on alone.
#[test]
fn stations_that_stood_still_in_mid_run_are_members_of_their_first_whole_run() {
    for phase in [
        PhaseKind::Contest,
        PhaseKind::Launch,
        PhaseKind::Count,
        PhaseKind::Delivery,
    ] {
        let mut scenario = canyon(200, 3_000.0, 1);
        let mut sim = fleet(&mut scenario, resolve(Catalog::default(), "census"));
        let west = [Role::Rover, Role::Relay].map(|it| scenario.west_to_east(it));
        let west = west.map(|it| it[..it.len() * 3 / 4].to_vec()).concat();
        sim.play_run(&mut ());
        play_until(&mut sim, phase);
        west.iter().for_each(|&id| sim.pause(id));
        (0..7).for_each(|_| _ = sim.play_run(&mut ()));
        west.iter().for_each(|&id| sim.resume(id));
        assert_eq!(members(&mut sim, &scenario.rovers()), 200, "{phase:?}");
    }
}
