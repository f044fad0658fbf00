//! Whole runs of the census, under every design and at the limits of a frame.

use std::sync::Arc;

use quiet_mesh_core::{
    Algorithm, Census, Change, Class, Decision, Field, FieldKind, Fleet, Input, MAX_FIELDS,
    MAX_STATIONS, Member, Place, Run, ScheduleKind, StationId, Timing,
};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_scenario::generate::{self, Joint, PostLayout};
use quiet_mesh_sim::{Setup, Sim};
use serde_json::{Value, json};

use crate::fleets::Heard;

fn start(scenario: &Scenario, algorithm: Arc<dyn Algorithm>) -> Sim {
    let mut class = scenario.class.clone();
    class.input_bits = algorithm.input_bits();
    Sim::new(&Setup {
        fleet: Fleet::new(class, 0, scenario.roles(), algorithm).unwrap(),
        mesh: scenario.mesh(),
        site: None,
        seed: 1,
    })
}

/// Gives every station a tally, a few of them huge, and returns their sum.
fn add_uneven(sim: &mut Sim) -> u64 {
    let tally = |id: StationId| {
        u32::MAX
            >> if id.is_multiple_of(13) {
                0
            } else {
                20 + id % 12
            }
    };
    let ids = 0..sim.fleet().class().stations as StationId;
    ids.inspect(|&id| assert!(sim.submit(id, 0, &Input::add(tally(id)))))
        .map(|id| u64::from(tally(id)))
        .sum()
}

/// The decision of `run`, which every station but those of `except` must have committed.
fn unanimous(sim: &Sim, run: Run, except: &[StationId]) -> Decision {
    let ids = (0..sim.fleet().class().stations as StationId).filter(|id| !except.contains(id));
    let mut decisions: Vec<_> = ids
        .map(|id| sim.outcome(id, run).unwrap().unwrap().decision)
        .collect();
    decisions.dedup();
    assert_eq!(decisions.len(), 1, "{decisions:?}");
    decisions.remove(0).expect("the run commits")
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
            let run = sim.play_run(&mut ());
            let expected = json!({ "coordinator": 0, "count": 70, "sum": sum, "season_sum": sum, "follows": null });
            assert_eq!(unanimous(&sim, run, &[]).result, expected);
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
        let run = sim.play_run(&mut ());
        assert_eq!(unanimous(&sim, run, &[]).result["sum"], sum);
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
    let run = sim.play_run(&mut ());
    assert_eq!(unanimous(&sim, run, &[]).result["sum"], sum);
}

#[test]
fn an_entry_that_comes_after_the_vote_is_excluded_and_its_station_still_commits() {
    let mut sim = start(&generate::ladder(60, 1), Arc::new(Census));
    sim.medium().set_cuts(&[vec![7]]);
    while !sim.node(0).unwrap().status().decided {
        sim.step(&mut ());
    }
    sim.medium().set_cuts(&[]);
    let run = sim.play_run(&mut ());
    assert_eq!(unanimous(&sim, run, &[]).excluded, [7]);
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
            sim.submit(
                3,
                0,
                &Input::new(&format!("reading{index}"), Change::Set(1)),
            );
        }
        sim.play_run(&mut ());
        let run = sim.play_run(&mut ());
        let expected = (MAX_FIELDS - memos) as u64 + memos as u64 * u64::from(u32::MAX - 1);
        assert_eq!(unanimous(&sim, run, &[]).result, expected);
    }
}

#[test]
fn neither_inputs_nor_an_abort_change_what_the_posts_hear() {
    let mut scenario = generate::ladder(60, 1);
    scenario.posts = generate::posts(&scenario, PostLayout::Random, 6, 1);
    let hear = |change: fn(&mut Sim)| {
        let (mut sim, mut heard) = (start(&scenario, Arc::new(Census)), Heard::default());
        change(&mut sim);
        let run = sim.play_run(&mut heard);
        (
            heard,
            sim.outcome(59, run).unwrap().unwrap().decision.is_some(),
        )
    };
    let (plain, committed) = hear(|_| {});
    assert!(committed && !plain.0.is_empty());
    assert!(hear(|sim| _ = add_uneven(sim)).0 == plain);
    let (cut, committed) = hear(|sim| sim.medium().set_cuts(&[(0..30).collect()]));
    assert!(!committed && cut == plain);
    let (thinned, _) = hear(|sim| (0..30).for_each(|id| sim.crash(id)));
    assert!(
        thinned != plain,
        "the control: other transmitters make another recording"
    );
}

#[test]
fn the_timing_of_any_class_is_in_order() {
    for stations in [1, 2, 63, 64, 65, 800, MAX_STATIONS] {
        for (hops, degree, laps) in [
            (1, 1, None),
            (stations, MAX_STATIONS, None),
            (9, 40, Some(64)),
        ] {
            for schedule in [ScheduleKind::OneSpeaker, ScheduleKind::Aloha] {
                let timing = Timing::of(&Class {
                    laps,
                    schedule,
                    ..Class::new(stations, hops, 1, degree)
                });
                let slots = [
                    timing.entry_slot,
                    timing.vote_slot,
                    timing.guard_slot,
                    timing.slots_per_run,
                ];
                assert!(slots.is_sorted_by(|a, b| a < b), "{timing:?}");
                assert!(
                    slots
                        .iter()
                        .all(|slot| slot.is_multiple_of(timing.block_slots))
                );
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
