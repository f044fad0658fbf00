//! A fence sounds the same with its rovers as with none, slot by slot.

use quiet_mesh_core::PhaseKind::{Canvass, Entries, Gather, Votes};
use quiet_mesh_core::{PhaseKind, Role, Run, StationId, Timing};
use quiet_mesh_scenario::FaultKind::{Crash, Outage, Pause};
use quiet_mesh_scenario::{Fault, FaultKind, Scenario};
use serde_json::Value;

use crate::common::taps::{Recording, dense_posts, difference};
use crate::common::{self, Scratch};
use crate::workbench::Workbench;

const RUNS: Run = 4;

fn canyon(rovers: usize, spares: usize) -> Scenario {
    let line = format!(
        "canyon --stations {rovers} --length 1000 --camps 1 --runs {RUNS} --spares {spares}"
    );
    let mut scenario = Scenario::load(Workbench::generate(&line).join("mesh")).unwrap();
    scenario.posts = dense_posts(&scenario);
    scenario.inputs.clear();
    scenario
}

/// From the first block of a phase in `run`, until the next run.
fn fault(of: &Scenario, run: Run, phase: PhaseKind, kind: FaultKind, ids: &[StationId]) -> Fault {
    let timing = Timing::of(&of.class);
    let mut blocks = (0..timing.blocks_per_run()).map(|it| timing.block(it));
    let slot = blocks.find(|it| it.kind == phase).unwrap().first_slot + 1;
    Fault {
        at: run as f64 + timing.ns_at(slot) as f64 / 1e9 / timing.deadline_seconds(),
        until: Some(run as f64 + 1.0),
        kind,
        stations: ids.to_vec(),
    }
}

/// The same fence with the same faults. A roster needs one rover, and that one is dead.
fn deserted(scenario: &Scenario) -> Scenario {
    let (mut deserted, rovers) = (scenario.clone(), scenario.rovers());
    for &id in &rovers[1..] {
        deserted.stations[usize::from(id)].role = Role::Retired;
    }
    (deserted.faults).retain(|it| !rovers.contains(&it.stations[0]));
    deserted.faults.push(Fault {
        at: 0.0,
        until: None,
        kind: Crash,
        stations: vec![rovers[0]],
    });
    deserted
}

fn play(scenario: &Scenario) -> (Value, Vec<Recording>) {
    let (dir, timing) = (Scratch::new(), Timing::of(&scenario.class));
    scenario.save(dir.join("mesh")).unwrap();
    let summary = common::json(
        &dir,
        "cluster mesh --seed 1 --tap csv --snaplen 6 --out played",
    );
    let tap = |run| Recording::read(&dir.join(format!("played/tap/run-{run}.csv")), &timing);
    (summary, (0..RUNS).map(tap).collect())
}

#[test]
fn a_depot_retired_rovers_restarts_and_a_lost_attempt_change_nothing_that_a_post_hears() {
    hides_a_depot(0);
}

#[test]
fn nor_do_they_on_a_fence_with_spares() {
    hides_a_depot(2);
}

fn hides_a_depot(spares: usize) {
    let mut scenario = canyon(150, spares);
    let map = scenario.fence_map().unwrap().unwrap();
    let [root, next] = [0, 1].map(|rank| map.fence().relays[map.by_rank()[rank]].id);
    let mut depot = map.place(map.by_rank()[0]);
    depot.y_m += 20.0;
    (scenario.stations[..140].iter_mut()).for_each(|it| it.place = depot);
    let most = Vec::from_iter(0..90);
    scenario.faults = vec![
        fault(&scenario, 1, Gather, Crash, &[root]),
        fault(&scenario, 2, Entries, Crash, &[next]),
        fault(&scenario, 2, Entries, Pause, &[0, 140]),
        fault(&scenario, 2, Votes, Crash, &[1, 141]),
        fault(&scenario, 3, Canvass, Crash, &most),
    ];
    let [(summary, with), (_, without)] = [&scenario, &deserted(&scenario)].map(play);
    assert_eq!(difference(&with, &without), None);
    assert_eq!(summary["committed_runs"], RUNS - 1);

    // The control for the rate: every frame is where it may be, but a crowd has spoilt a fifth.
    let mut thinned = with;
    let counts = thinned.iter_mut().flat_map(|it| it.contests.values_mut());
    counts.for_each(|count| *count -= *count / 5);
    assert!(difference(&thinned, &without).is_some());
}

/// Each run takes the power of other stations, as the entries or the votes begin.
#[test]
fn relays_that_lose_power_change_nothing_that_a_post_hears_of_the_rovers_unless_they_lack_spares() {
    let [bare, spared] = [0, 2].map(|spares| {
        let mut scenario = canyon(30, spares);
        let map = scenario.fence_map().unwrap().unwrap();
        let (relays, mut faults) = (0..map.shape().relays, Vec::new());
        for (run, phase) in (0..RUNS).zip([Entries, Votes].into_iter().cycle()) {
            let mut struck = Vec::new();
            for relay in relays.clone().skip(run as usize).step_by(7) {
                struck.push(map.fence().relays[relay].id);
                struck.extend(map.spares().of(relay).get(run as usize));
            }
            faults.push(fault(&scenario, run, phase, Outage, &struck));
        }
        scenario.faults = faults;
        let [(summary, with), (_, without)] = [&scenario, &deserted(&scenario)].map(play);
        assert_eq!(summary["committed_runs"], RUNS);
        difference(&with, &without)
    });
    assert!(bare.is_some());
    assert_eq!(spared, None);
}

#[test]
fn the_comparison_finds_the_rovers_on_rough_ground() {
    let mut scenario = canyon(20, 0);
    scenario.impairments.shadowing = 0.05;
    let [with, without] = [&scenario, &deserted(&scenario)].map(|it| play(it).1);
    assert!(difference(&with, &without).is_some());
}
