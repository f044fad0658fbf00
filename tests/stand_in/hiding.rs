//! A fence sounds the same with its rovers as with none, slot by slot.

use quiet_mesh_core::PhaseKind::{
    Acknowledgements, Blobs, Contest, Count, Gather, Invitations, Verdicts,
};
use quiet_mesh_core::{PhaseKind, Role, Run, StationId, Timing};
use quiet_mesh_scenario::FaultKind::{Crash, Outage, Pause};
use quiet_mesh_scenario::{Fault, FaultKind, FenceDuty, Scenario};
use serde_json::Value;

use crate::common::taps::{Recording, dense_posts, difference};
use crate::common::{self, Scratch};
use crate::workbench::Workbench;

const RUNS: Run = 4;

fn canyon(rovers: usize, design: &str) -> Scenario {
    let line = format!("canyon --stations {rovers} --length 1000 --camps 1 --runs {RUNS} {design}");
    let mut scenario = Scenario::load(Workbench::generate(line.trim()).join("mesh")).unwrap();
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

/// Both recordings, and the runs that committed with the rovers.
fn compare(scenario: &Scenario) -> (Value, [Vec<Recording>; 2]) {
    let [(summary, with), (_, without)] = [scenario, &deserted(scenario)].map(play);
    (summary["committed_runs"].clone(), [with, without])
}

#[test]
fn a_depot_retired_rovers_and_restarts_change_nothing_that_a_post_hears() {
    hides_a_depot("");
}

#[test]
fn nor_do_they_under_the_plain_rule() {
    let [mut thinned, without] = hides_a_depot("--rule plain");
    // The control for the rate: every frame is where it may be, but a crowd has spoilt a fifth.
    let counts = thinned.iter_mut().flat_map(|it| it.contests.values_mut());
    counts.for_each(|count| *count -= *count / 5);
    assert!(difference(&thinned, &without).is_some());
}

fn hides_a_depot(design: &str) -> [Vec<Recording>; 2] {
    let mut scenario = canyon(150, design);
    let layout = scenario.layout().unwrap().unwrap();
    let mut listeners = Vec::from_iter(
        (0..)
            .zip(&layout.fence().stations)
            .filter(|it| it.1.colour.is_some()),
    );
    listeners.sort_by_key(|it| layout.rank(it.0));
    let [root, next, third] = [0, 1, 2].map(|nth| listeners[nth].1.id);
    let mut depot = listeners[0].1.place();
    depot.y_m += 20.0;
    (scenario.stations[..140].iter_mut()).for_each(|it| it.place = depot);
    let (most, relays) = (Vec::from_iter(0..90), scenario.ids_of(Role::Relay));
    scenario.faults = vec![
        fault(&scenario, 1, Gather, Crash, &[root]),
        fault(&scenario, 2, Contest, Crash, &[third]),
        fault(&scenario, 2, Contest, Pause, &[0, 140]),
        fault(&scenario, 2, Blobs, Crash, &[1, 141]),
        fault(&scenario, 3, Verdicts, Pause, &[third]),
        fault(&scenario, 3, Acknowledgements, Crash, &[next]),
        fault(&scenario, 3, Invitations, Pause, &[root]),
        fault(&scenario, 3, Count, Crash, &most),
        fault(&scenario, 3, Count, Crash, &relays[relays.len() / 2..]),
    ];
    let (committed, [with, without]) = compare(&scenario);
    assert_eq!(difference(&with, &without), None);
    assert_eq!(committed, RUNS - 1);
    [with, without]
}

/// Posts so deaf that they hear into every cell. Listeners fail in each run, as the contests or the blobs begin.
fn deaf_posts_find_rovers(
    kind: FaultKind,
    struck: impl Fn(&[StationId], usize) -> &[StationId],
) -> Option<String> {
    let mut scenario = canyon(30, "");
    scenario.impairments.deaf_db = 7.5;
    let stations = (0..).zip(&scenario.stations);
    let listeners = Vec::from_iter(
        stations
            .filter(|it| it.1.duty == Some(FenceDuty::Listener))
            .map(|it| it.0),
    );
    let phases = (0..RUNS).zip([Contest, Blobs].into_iter().cycle());
    scenario.faults = phases
        .map(|(run, phase)| {
            fault(
                &scenario,
                run,
                phase,
                kind,
                struck(&listeners, run as usize),
            )
        })
        .collect();
    let [with, without] = compare(&scenario)
        .1
        .map(|it| Vec::from_iter(it.into_iter().map(Recording::singly)));
    assert!(with.iter().all(|it| it.contests.len() > 50));
    difference(&with, &without)
}

#[test]
fn listeners_that_lose_power_in_pairs_show_no_single_post_the_rovers() {
    assert_eq!(
        deaf_posts_find_rovers(Outage, |all, run| &all[run..run + 2]),
        None
    );
}

#[test]
fn nor_do_all_of_them_if_they_only_crash() {
    assert_eq!(deaf_posts_find_rovers(Crash, |all, _| all), None);
    assert!(deaf_posts_find_rovers(Outage, |all, _| all).is_some());
}

/// Each run takes the power of other stations, as the contests or the blobs begin.
#[test]
fn relays_that_lose_power_change_nothing_that_posts_hear_of_the_rovers_unless_the_fence_has_no_margin()
 {
    let [bare, plain, muffled] = ["--rule plain --k 0", "--rule plain", ""].map(|design| {
        let mut scenario = canyon(30, design);
        let relays = scenario.ids_of(Role::Relay);
        for (run, phase) in (0..RUNS).zip([Contest, Blobs].into_iter().cycle()) {
            let struck = relays.iter().skip(run as usize).step_by(7).copied();
            let outage = fault(&scenario, run, phase, Outage, &Vec::from_iter(struck));
            scenario.faults.push(outage);
        }
        let (committed, [with, without]) = compare(&scenario);
        assert_eq!(committed, RUNS);
        difference(&with, &without)
    });
    assert!(bare.is_some());
    assert_eq!([plain, muffled], [None, None]);
}
