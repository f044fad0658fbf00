//! Orders and missed results on a small fence, among rovers that come and go.

use quiet_mesh_core::{Catalog, MemoryStore};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_sim::{Sim, player};

use crate::fence::canyon;
use crate::fleets::*;
use crate::learned::learned;

pub fn start(scenario: &mut Scenario) -> Sim {
    scenario.algorithms = vec!["census".into(), "orders".into()];
    let algorithm = resolve(Catalog::default(), "census orders");
    scenario.class.fit(&*algorithm);
    scenario.fit_fence().unwrap();
    let mut sim = Sim::new(&player::setup(scenario, algorithm, 1).unwrap());
    let seventh = 7.min(sim.fleet().class().rovers() - 1);
    add(&mut sim, seventh as u16, 1000);
    (0..3).for_each(|_| _ = play(&mut sim));
    sim
}

/// Eight rovers in one place, so that they share every cell.
pub fn camp() -> Sim {
    let mut scenario = canyon(8, 1_000.0, 1);
    for id in 1..8 {
        scenario.stations[id].place = scenario.stations[0].place;
        scenario.stations[id].place.x_m += 0.1 * id as f64;
    }
    start(&mut scenario)
}

#[test]
fn an_order_of_a_rover_that_misses_every_second_run_is_carried() {
    let mut sim = camp();
    sim.order(3, order("a", Some(0), 20)).unwrap();
    let is_carried = (0..10).any(|_| {
        play_without(&mut sim, 3..4);
        cut_off(&mut sim, 0..0);
        let run = sim.play_run(&mut ());
        committed(&sim, 0, run).unwrap().result["orders"][0]["from"] == 3
    });
    assert!(is_carried);
    (0..10).for_each(|_| _ = sim.play_run(&mut ()));
    assert_delivered(&sim, 3, "a");
}

#[test]
fn a_sender_that_has_missed_one_run_commits_the_next() {
    let mut sim = camp();
    for key in ["a", "b", "c", "d", "e", "f"] {
        sim.order(3, order(key, Some(0), 20)).unwrap();
        play_without(&mut sim, 3..4);
        (0..3).for_each(|_| _ = play(&mut sim));
        assert_delivered(&sim, 3, key);
    }
}

#[test]
fn a_sender_that_stays_excluded_does_not_block_its_cell() {
    let mut sim = camp();
    restart_with(&mut sim, 7, MemoryStore::default());
    add(&mut sim, 7, u32::MAX);
    sim.order(7, order("a", Some(0), 1)).unwrap();
    (0..2).for_each(|_| _ = sim.play_run(&mut ()));
    sim.order(0, order("b", Some(1), 14)).unwrap();
    for _ in 0..16 {
        let run = sim.play_run(&mut ());
        assert_eq!(committed(&sim, 0, run).unwrap().excluded, [7]);
    }
    assert_delivered(&sim, 0, "b");
}

#[test]
fn distant_rovers_that_sleep_between_runs_pass_on_a_result() {
    let mut scenario = canyon(8, 3_000.0, 1);
    let ends = scenario.west_to_east(quiet_mesh_core::Role::Rover);
    let [west, east] = [0, 7].map(|it| scenario.stations[usize::from(ends[it])].place);
    for id in 0..8 {
        scenario.stations[id].place = if id == 0 { west } else { east };
        scenario.stations[id].place.x_m -= id as f64;
    }
    let mut sim = start(&mut scenario);
    let missed = play_without(&mut sim, 0..1);
    for _ in 0..6 {
        (1..8).for_each(|id| sim.restart(id).unwrap());
        play(&mut sim);
    }
    assert_eq!(learned_by_any(&sim, 3), [missed]);
}

/// Any two of the three shifts are on together for one run at a time.
#[test]
fn rovers_in_three_shifts_learn_the_results_that_they_miss() {
    let mut sim = start(&mut canyon(6, 1_000.0, 1));
    for run in 3..40 {
        let is_off = |id: &u16| u64::from(*id) % 3 == run % 3;
        (0..6).filter(is_off).for_each(|id| sim.crash(id));
        sim.play_run(&mut ());
        (0..6)
            .filter(is_off)
            .for_each(|id| sim.restart(id).unwrap());
    }
    let lacks = |&(id, run): &(u16, u64)| {
        committed(&sim, id, run).is_none() && learned(&sim, id, run).is_none()
    };
    let pairs = (0..6).flat_map(|id| (3..24).map(move |run| (id, run)));
    assert!((3..12).all(|run| (0..6).any(|id| committed(&sim, id, run).is_some())));
    let lacked = pairs.filter(lacks).count();
    assert!(lacked == 0, "{lacked} results were never learned");
}
