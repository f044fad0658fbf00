//! Runs that a fence owes under its worst faults.

use std::ops::Range;
use std::sync::Arc;

use quiet_mesh_core::{Census, MemoryStore, PhaseKind, StationId};
use quiet_mesh_scenario::{Scenario, Station};
use quiet_mesh_sim::{Sim, player};

use crate::fence::{canyon, counted, decision, fleet, fleet_with_voters, play_until, relays};
use crate::fleets;
use crate::roots::{impair, served};

/// All rovers stand within a kilometre of the fence's western end.
fn in_the_west() -> Scenario {
    let mut scenario = canyon(60, 7_500.0, 1);
    let rovers = &mut scenario.stations[..60];
    let mut places = Vec::from_iter(rovers.iter().map(|it| it.place));
    places.retain(|it| it.x_m < 1_000.0);
    for (Station { place, .. }, to) in rovers.iter_mut().zip(places.iter().cycle()) {
        *place = *to;
    }
    scenario
}

fn east_m(scenario: &Scenario, id: StationId) -> f64 {
    scenario.stations[usize::from(id)].place.x_m
}

fn all_commit(sim: &mut Sim, scenario: &Scenario) -> bool {
    let run = sim.play_run(&mut ());
    let rovers = scenario.rovers();
    let counts_most = |it: quiet_mesh_core::Decision| 2 * it.excluded.len() < rovers.len();
    (rovers.iter()).all(|&id| decision(sim, id, run).is_some_and(counts_most))
}

fn outlives_deaths_in_the_gather(mut sim: Sim, scenario: &Scenario, struck: &[StationId]) {
    let voters = Vec::from_iter(sim.fleet().link().voters());
    let left = voters.iter().filter(|it| !struck.contains(it));
    assert!(left.count() >= sim.fleet().quorum());
    // The piece that has the voters serves every rover.
    let mut away = relays(scenario);
    away.retain(|it| struck.contains(it) || !voters.contains(it));
    assert_eq!(served(scenario, &away), scenario.rovers());
    play_until(&mut sim, PhaseKind::Gather);
    struck.iter().for_each(|&id| sim.crash(id));
    let has_committed = all_commit(&mut sim, scenario);
    counted(&mut sim, &scenario.rovers());
    assert!(has_committed, "an owed run is lost");
}

#[test]
fn a_run_commits_although_nine_relays_at_the_centre_die_in_it() {
    let scenario = in_the_west();
    let layout = scenario.layout().unwrap().unwrap();
    let mut stations = Vec::from_iter((0..).zip(&layout.fence().stations));
    stations.sort_by_key(|it| layout.rank(it.0));
    for count in [5, 9] {
        let struck = Vec::from_iter(stations[..count].iter().map(|it| it.1.id));
        outlives_deaths_in_the_gather(fleet(&scenario), &scenario, &struck);
    }
}

#[test]
fn a_run_commits_although_the_fence_breaks_between_the_centre_and_the_voters() {
    let scenario = in_the_west();
    let mut struck = relays(&scenario);
    struck.retain(|&id| (1_900.0..3_850.0).contains(&east_m(&scenario, id)));
    let sim = fleet_with_voters(&scenario, |&id| east_m(&scenario, id) < 1_900.0);
    outlives_deaths_in_the_gather(sim, &scenario, &struck);
}

#[test]
fn neighbours_that_come_back_on_old_keys_cost_no_run() {
    let mut lost = Vec::new();
    for length_m in [1_100.0, 2_200.0, 4_400.0] {
        let scenario = canyon(30, length_m, 1);
        let layout = scenario.layout().unwrap().unwrap();
        let mut stations = Vec::from_iter((0..).zip(&layout.fence().stations));
        stations.sort_by_key(|it| layout.rank(it.0));
        let old = Sim::new(&player::setup(&scenario, Arc::new(Census), 2).unwrap());
        for count in 1..=4 {
            let mut sim = fleet(&scenario);
            for id in stations[..count].iter().map(|it| it.1.id) {
                sim[id].keys = old[id].keys.clone();
                sim.restart(id).unwrap();
            }
            let run = sim.play_run(&mut ());
            if (0..30).all(|id| decision(&sim, id, run).is_none()) {
                lost.push((length_m, count));
            }
        }
    }
    assert_eq!(lost, []);
}

#[test]
fn a_quorum_commits_beyond_links_that_work_only_away_from_the_centre() {
    let scenario = in_the_west();
    let is_west = |id| east_m(&scenario, id) < 2_200.0;
    let mut sim = fleet_with_voters(&scenario, |&id| is_west(id));
    counted(&mut sim, &scenario.rovers());
    impair(&mut sim, &scenario, |from, to| {
        f64::from(is_west(from) && !is_west(to))
    });
    let has_committed = (0..8).all(|_| all_commit(&mut sim, &scenario));
    assert!(has_committed, "a run is lost");
}

fn lose_stores(sim: &mut Sim, rovers: Range<StationId>) {
    for id in rovers {
        sim.crash(id);
        sim[id].store = MemoryStore::default();
        sim.restart(id).unwrap();
    }
}

fn play_without_relays(sim: &mut Sim, scenario: &Scenario, runs: usize) {
    relays(scenario).iter().for_each(|&id| sim.crash(id));
    (0..runs).for_each(|_| _ = sim.play_run(&mut ()));
    (relays(scenario).iter()).for_each(|&id| sim.restart(id).unwrap());
}

#[test]
fn a_fleet_that_has_lost_most_stores_goes_on_however_many_runs_then_fail() {
    let scenario = canyon(24, 1_000.0, 1);
    for failed in [1, 2, 70] {
        let mut sim = fleet(&scenario);
        counted(&mut sim, &scenario.rovers());
        sim.crash(0);
        lose_stores(&mut sim, 8..24);
        play_without_relays(&mut sim, &scenario, failed);
        let run = sim.play_run(&mut ());
        assert!(decision(&sim, 1, run).is_some(), "after {failed}");
    }
}

#[test]
fn a_run_that_is_saved_and_aborted_after_a_long_outage_costs_the_next_no_member() {
    all_are_counted_after(130, &[None, Some(0)]);
    all_are_counted_after(50, &[Some(20)]);
    all_are_counted_after(100, &[Some(20)]);
}

#[test]
fn nor_does_one_after_a_longer_outage_that_a_long_power_cut_follows() {
    all_are_counted_after(130, &[Some(20)]);
}

/// The run after the `outage` is saved and not committed. The power may then be off for some runs.
fn all_are_counted_after(outage: u64, power_cuts: &[Option<u64>]) {
    for &dark_runs in power_cuts {
        for mut sim in [fleet(&canyon(6, 500.0, 1)), fleets::fleet(6, "census")] {
            let alone = Vec::from_iter(fleets::rovers(&sim).map(|id| vec![id]));
            fleets::play(&mut sim);
            fleets::restart_all(&mut sim);
            (0..2).for_each(|_| _ = fleets::play(&mut sim));
            sim.medium().set_cuts(&alone);
            (0..outage).for_each(|_| _ = sim.play_run(&mut ()));
            if dark_runs > Some(0) {
                sim.medium().set_cuts(&[]);
                while !(0..6).all(|id| sim[id].node.proposal_digest().is_some()) {
                    sim.step(&mut ());
                }
                // They save it as the next block begins.
                sim.step(&mut ());
            } else {
                fleets::abort_after_the_proposal(&mut sim);
            }
            if let Some(runs) = dark_runs {
                fleets::rovers(&sim).for_each(|id| sim.crash(id));
                (0..runs).for_each(|_| _ = sim.play_run(&mut ()));
                fleets::restart_all(&mut sim);
            }
            let result = fleets::play(&mut sim);
            assert_eq!(result["follows"], outage + 3);
            assert_eq!(result["count"], 6, "rovers sit out");
        }
    }
}
