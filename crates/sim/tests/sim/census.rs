//! Whole runs of the census, under every design and at the limits of a frame.

use std::sync::Arc;

use quiet_mesh_core::{
    Algorithm, Census, Class, Field, FieldKind, MAX_FIELDS, MAX_STATIONS, Member, Place, Run,
    ScheduleKind, Stall, StationId, Timing,
};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_scenario::generate::{self, Joint, PostLayout};
use quiet_mesh_sim::{Sim, player};
use serde_json::{Value, json};

use crate::fleets::*;

fn start(scenario: &Scenario, algorithm: Arc<dyn Algorithm>) -> Sim {
    let mut scenario = scenario.clone();
    scenario.class.input_bits = algorithm.input_bits();
    Sim::new(&player::setup(&scenario, algorithm, 1).unwrap())
}

/// Gives every station a tally, a few of them huge, and returns their sum.
fn add_uneven(sim: &mut Sim) -> u64 {
    let shift = |id: StationId| (20 + id % 12) * u16::from(!id.is_multiple_of(13));
    rovers(sim).for_each(|id| add(sim, id, u32::MAX >> shift(id)));
    rovers(sim).map(|id| u64::from(u32::MAX >> shift(id))).sum()
}

#[test]
fn every_schedule_without_a_ground_sums_exactly_on_every_shape() {
    let shapes = [
        generate::canyon(70, 1).scenario,
        generate::ladder(70, 1),
        generate::cliques(70, 14, Joint::Links(1), 1),
    ];
    for mut scenario in shapes {
        for schedule in [ScheduleKind::OneSpeaker, ScheduleKind::Aloha] {
            scenario.class.schedule = schedule;
            let mut sim = start(&scenario, Arc::new(Census));
            let sum = add_uneven(&mut sim);
            let expected = json!({ "coordinator": 0, "count": 70, "sum": sum, "season_sum": sum, "follows": null });
            assert_eq!(play(&mut sim), expected);
        }
    }
}

#[test]
fn the_smallest_fleets_commit() {
    for stations in 1..=4 {
        let places = (0..stations).map(|id| Place {
            x_m: id as f64,
            y_m: 0.0,
        });
        let class = Class::new(stations, 1, stations - 1, 3);
        let mut sim = start(&Scenario::new(class, 250.0, places), Arc::new(Census));
        let sum = add_uneven(&mut sim);
        assert_eq!(play(&mut sim)["sum"], sum);
    }
}

#[test]
fn a_station_that_restarts_mid_run_gets_the_whole_table_back() {
    let mut sim = start(&generate::basin(130, 1), Arc::new(Census));
    let sum = add_uneven(&mut sim);
    for _ in 0..sim.fleet().timing().blocks_per_run() / 2 {
        sim.step(&mut ());
    }
    sim.restart(5).unwrap();
    assert_eq!(play(&mut sim)["sum"], sum);
}

#[test]
fn an_entry_that_comes_after_the_vote_is_excluded_and_its_station_still_commits() {
    let mut sim = start(&generate::ladder(60, 1), Arc::new(Census));
    sim.medium().set_cuts(&[vec![7]]);
    while !sim.node(0).unwrap().status().decided {
        sim.step(&mut ());
    }
    play(&mut sim);
    assert_eq!(committed(&sim, 7, 0).unwrap().excluded, [7]);
}

/// One narrow reading, and memos that fill every other field.
struct Widest {
    memos: usize,
}

impl Algorithm for Widest {
    fn name(&self) -> String {
        "widest".to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        let memo = |index| Field::new(&format!("memo{index}"), FieldKind::Memo, 32);
        let reading = |index| Field::new(&format!("reading{index}"), FieldKind::Reading, 1);
        let readings = (self.memos..MAX_FIELDS).map(reading);
        readings.chain((0..self.memos).map(memo)).collect()
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        let inputs = members.iter().flat_map(|member| member.input);
        json!(inputs.map(|&value| u64::from(value)).sum::<u64>())
    }

    fn memo(&self, _: &str, station: StationId, _: Run, _: &Value) -> u32 {
        if station == 3 { u32::MAX - 1 } else { 0 }
    }
}

#[test]
fn the_widest_entry_fits_the_smallest_frame() {
    for memos in [4, 5, 7, MAX_FIELDS - 1] {
        let mut sim = start(&generate::ladder(20, 1), Arc::new(Widest { memos }));
        for index in memos..MAX_FIELDS {
            set(&mut sim, 3, &format!("reading{index}"), 1);
        }
        sim.play_run(&mut ());
        let expected = (MAX_FIELDS - memos) as u64 + memos as u64 * u64::from(u32::MAX - 1);
        assert_eq!(play(&mut sim), expected);
    }
}

#[test]
fn neither_inputs_nor_an_abort_change_what_the_posts_hear() {
    let mut scenario = generate::ladder(60, 1);
    scenario.posts = generate::posts(&scenario, PostLayout::Random, None, 6, 1);
    let hear = |change: fn(&mut Sim)| {
        let mut sim = start(&scenario, Arc::new(Census));
        change(&mut sim);
        (overhear(&mut sim), committed(&sim, 59, 0).is_some())
    };
    let (plain, committed) = hear(|_| {});
    assert!(committed);
    assert!(hear(|sim| _ = add_uneven(sim)).0 == plain);
    let (cut, committed) = hear(|sim| cut_off(sim, 0..30));
    assert!(!committed && cut == plain);
    let (thinned, _) = hear(|sim| (0..30).for_each(|id| sim.crash(id)));
    assert!(thinned != plain, "the control: other transmitters");
}

#[test]
fn the_timing_of_any_class_is_in_order() {
    for stations in [1, 2, 63, 64, 65, 800, MAX_STATIONS] {
        let extremes = [(1, 1, None), (stations, MAX_STATIONS, None)];
        for (hops, degree, laps) in extremes.into_iter().chain([(9, 40, Some(64))]) {
            for schedule in [ScheduleKind::OneSpeaker, ScheduleKind::Aloha] {
                let mut class = Class::new(stations, hops, 1, degree);
                (class.laps, class.schedule) = (laps, schedule);
                let timing = Timing::of(&class);
                let (entry, vote) = (timing.entry_slot, timing.vote_slot);
                let slots = [entry, vote, timing.cutoff_slot, timing.slots_per_run];
                assert!(slots.is_sorted_by(|a, b| a < b), "{timing:?}");
                assert_eq!(slots.map(|slot| slot % timing.block_slots), [0; 4]);
                assert!(timing.slots_per_run * timing.slot_ns <= timing.period_ns);
            }
        }
    }
}

#[test]
fn the_customers_class_fits_two_periods_on_one_speaker() {
    assert!(Timing::of(&Class::new(800, 400, 5, 40)).deadline_seconds() <= 1_200.0);
    assert!(Timing::of(&Class::new(500, 250, 5, 40)).deadline_seconds() <= 600.0);
}

#[test]
fn a_rover_that_restarts_with_a_runs_proposal_does_not_say_that_too_few_entered() {
    let mut sim = fleet(9, "census");
    play(&mut sim);
    play_until_decided(&mut sim);
    sim.crash(1);
    sim.restart(1).unwrap();
    cut_off(&mut sim, 1..2);
    let run = sim.play_run(&mut ());
    assert!(committed(&sim, 0, run).is_some() && committed(&sim, 1, run).is_none());
    let report = sim[1].node.status().last_run.unwrap();
    assert_eq!((report.run, report.stall), (run, Some(Stall::TooFewVotes)));
}
