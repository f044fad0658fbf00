//! Camps, depots and retired rovers in a fence's cells.

use std::sync::Arc;

use quiet_mesh_core::fence::decibels;
use quiet_mesh_core::{Census, PhaseKind, Place, Role, Slot, StationId};
use quiet_mesh_scenario::{Post, Scenario};
use quiet_mesh_sim::{Sim, on_frames, player};

use crate::fence::{canyon, counted, fleet, play_until};

/// Each listener, its place, and how far it invites, with these stations `down`.
pub fn invitations(scenario: &Scenario, down: &[StationId]) -> Vec<(StationId, Place, f64)> {
    let fence = scenario.fence().unwrap();
    let is_up = |it: u16| !down.contains(&fence.stations[usize::from(it)].id);
    let listeners = (0..).zip(&fence.stations).filter(|it| is_up(it.0));
    Vec::from_iter(listeners.filter_map(|(index, station)| {
        let open = fence.listeners(station.colour?);
        let answer = |it| {
            fence
                .answer_on_flat_ground(it, index, &open)
                .filter(|_| is_up(it))
        };
        let opening = fence.cell(index, &open, answer).open(u32::MAX).ok()?;
        Some((station.id, station.place(), opening.invitation_m))
    }))
}

pub fn inviting(invitations: &[(StationId, Place, f64)], place: Place) -> Vec<StationId> {
    let near = invitations.iter().filter(|it| it.1.distance(place) < it.2);
    near.map(|it| it.0).collect()
}

/// West of the fence's end.
pub fn place_with_one_cell(scenario: &Scenario) -> Place {
    let all = invitations(scenario, &[]);
    let mut place = (all
        .iter()
        .map(|it| it.1)
        .min_by(|a, b| a.x_m.total_cmp(&b.x_m)))
    .unwrap();
    while inviting(&all, place).len() > 1 {
        place.x_m -= 20.0;
    }
    assert_eq!(inviting(&all, place).len(), 1);
    place
}

/// The places on the floor that the fewest cells serve, each out of range of the others.
fn worst_spots(scenario: &Scenario) -> Vec<Place> {
    let invitations = invitations(scenario, &[]);
    let cells = |place: &Place| inviting(&invitations, *place).len();
    let rovers = scenario.rovers().into_iter();
    let mut places = Vec::from_iter(rovers.map(|id| scenario.stations[usize::from(id)].place));
    places.retain(|it| cells(it) > 0);
    places.sort_by_cached_key(cells);
    places.into_iter().fold(Vec::new(), |mut spots, place| {
        let is_apart = spots.iter().all(|it: &Place| it.distance(place) > 600.0);
        spots.extend(is_apart.then_some(place));
        spots
    })
}

fn pitch_camps(scenario: &mut Scenario, camp: usize) {
    let spots = worst_spots(scenario);
    for id in scenario.rovers().into_iter().map(usize::from) {
        scenario.stations[id].place = spots[id / camp];
    }
}

/// Only posts that are much deafer than rovers find any. These hear as far as the widest cell of rover 0.
pub fn post_the_holes(scenario: &mut Scenario) {
    let (cells, camp) = (invitations(scenario, &[]), scenario.stations[0].place);
    scenario.posts = Post::numbered(cells.iter().map(|it| it.1));
    let own = cells.iter().filter(|it| it.1.distance(camp) < it.2);
    scenario.impairments.deaf_db =
        decibels(scenario.range_m / own.fold(0.0, |most, it| it.2.max(most)));
}

/// The frames that each post heard in each slot of a run's cells.
fn overheard(sim: &mut Sim) -> Vec<(PhaseKind, Slot, u16)> {
    let (timing, mut heard) = (sim.fleet().timing().clone(), Vec::new());
    sim.play_run(&mut on_frames(|it, _| {
        let kind = timing.block_at(it.slot).unwrap().kind;
        heard.extend(it.posts.iter().map(|&post| (kind, it.slot, post)));
    }));
    heard.retain(|it| it.0.opens_cells());
    heard
}

/// Plays with no rover up, so that only the roster could make a difference.
#[test]
fn the_cells_sound_the_same_however_many_rovers_are_retired() {
    let sound = |rovers: usize, retired: usize| {
        let mut scenario = canyon(rovers, 1_000.0, 1);
        post_the_holes(&mut scenario);
        (scenario.stations.iter_mut().take(retired)).for_each(|it| it.role = Role::Retired);
        let mut sim = Sim::new(&player::setup(&scenario, Arc::new(Census), 1).unwrap());
        scenario.rovers().into_iter().for_each(|id| sim.crash(id));
        overheard(&mut sim)
    };
    assert!(sound(40, 0) == sound(40, 20));
    assert!(sound(40, 0) != sound(20, 0), "the control: another class");
}

#[test]
fn a_fleet_in_one_depot_commits_and_its_cells_sound_as_empty_ones_do() {
    let mut scenario = canyon(300, 1_000.0, 1);
    scenario.class.max_degree = 299;
    pitch_camps(&mut scenario, 300);
    post_the_holes(&mut scenario);
    let depot = scenario.stations[0].place;
    scenario.posts.retain(|it| it.place.distance(depot) < 200.0);
    let mut sim = fleet(&scenario);
    counted(&mut sim, &scenario.rovers());
    let frames = |sim: &mut Sim| {
        let heard = (0..20).flat_map(|_| overheard(sim));
        heard.filter(|it| it.0.opens_cells()).count() as f64
    };
    let depot = frames(&mut sim);
    scenario.rovers().into_iter().for_each(|id| sim.crash(id));
    let deviations = (depot - frames(&mut sim)) / (2.0 * depot).sqrt();
    assert!(
        depot > 4_000.0 && deviations.abs() < 3.0,
        "{depot}, {deviations}"
    );
}

#[test]
fn a_bare_quorum_in_full_camps_with_few_cells_commits_with_everyone() {
    let mut scenario = canyon(200, 7_500.0, 1);
    pitch_camps(&mut scenario, 40);
    let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
    let (up, down) = rovers.split_at(sim.fleet().quorum());
    down.iter().for_each(|&id| sim.crash(id));
    for _ in 0..5 {
        counted(&mut sim, up);
    }
}

#[test]
#[should_panic(expected = "full camps")]
fn known_issue_so_do_99_in_100_of_twenty_such_camps_on_lora() {
    let mut scenario = canyon(800, 30_000.0, 1);
    let radio = quiet_mesh_scenario::RadioProfile::named("sx1262-sf5");
    scenario.class.radio = radio.unwrap().radio;
    scenario.lay_fence().unwrap();
    pitch_camps(&mut scenario, 40);
    let mut sim = fleet(&scenario);
    crate::roots::impair(&mut sim, &scenario, |_, _| 0.1);
    (0..3).for_each(|_| crate::centre::counts(&mut sim, &scenario.rovers(), "full camps"));
}

/// It stays in a quarter of the contests. Without that it would have about a third of the frames.
#[test]
fn a_camp_with_two_cells_gives_way_to_one_that_has_only_one_of_them() {
    let mut scenario = canyon(80, 2_000.0, 1);
    let (all, poor) = (invitations(&scenario, &[]), place_with_one_cell(&scenario));
    let shared = inviting(&all, poor)[0];
    let has_more =
        |it: &Place| inviting(&all, *it).len() > 1 && inviting(&all, *it).contains(&shared);
    let rich = (scenario.stations.iter().map(|it| it.place))
        .find(has_more)
        .unwrap();
    (0..80).for_each(|id| scenario.stations[id].place = [poor, rich][id / 40]);
    let (mut sim, mut frames) = (fleet(&scenario), [0; 2]);
    let timing = sim.fleet().timing().clone();
    let mut count = on_frames(|it, _| {
        let block = timing.block_at(it.slot).unwrap();
        let is_early = block.kind == PhaseKind::Contest && (3..10).contains(&block.in_phase);
        if is_early && it.speaker < 80 && it.listeners.contains(&shared) {
            frames[usize::from(it.speaker) / 40] += 1;
        }
    });
    (0..20).for_each(|_| _ = sim.play_run(&mut count));
    drop(count);
    assert!(frames[0] > 4 * frames[1] && frames[1] > 0, "{frames:?}");
}

#[test]
fn a_camp_is_counted_although_any_listener_dies_with_its_entries() {
    let scenario = canyon(24, 1_000.0, 24);
    for id in inviting(&invitations(&scenario, &[]), scenario.stations[0].place) {
        let mut sim = fleet(&scenario);
        play_until(&mut sim, PhaseKind::Blobs);
        sim.crash(id);
        counted(&mut sim, &scenario.rovers());
    }
}

/// The listener's new draws must reach the rovers, or nobody would be heard at the promised rate.
#[test]
fn a_restarted_listener_draws_anew_and_the_rovers_follow() {
    let mut scenario = canyon(40, 1_000.0, 40);
    post_the_holes(&mut scenario);
    let contests = |restarts: bool, has_rovers: bool| {
        let mut sim = fleet(&scenario);
        for id in scenario
            .ids_of(Role::Relay)
            .into_iter()
            .filter(|_| restarts)
        {
            sim.restart(id).unwrap();
        }
        (scenario.rovers().into_iter().filter(|_| !has_rovers)).for_each(|id| sim.crash(id));
        let mut heard = Vec::from_iter((0..100).flat_map(|_| overheard(&mut sim)));
        heard.retain(|it| it.0 == PhaseKind::Contest);
        heard
    };
    let (empty, camp) = (contests(true, false), contests(true, true));
    assert!(empty != contests(false, false));
    let change = camp.len() as f64 / empty.len() as f64 - 1.0;
    // Each slot is drawn alone, so this is three deviations.
    assert!(change.abs() < 3.0 / (empty.len() as f64).sqrt(), "{change}");
}

#[test]
fn a_fleet_in_one_camp_commits_by_any_one_cell_that_is_left_after_the_entries() {
    let mut scenario = canyon(40, 1_000.0, 1);
    let (all, mut played) = (invitations(&scenario, &[]), 0);
    for camp in Vec::from_iter(scenario.stations[..40].iter().map(|it| it.place)) {
        (scenario.stations[..40].iter_mut()).for_each(|it| it.place = camp);
        let leaves_one = |&dead: &_| !inviting(&invitations(&scenario, &[dead]), camp).is_empty();
        for dead in inviting(&all, camp).into_iter().filter(leaves_one) {
            let mut sim = fleet(&scenario);
            play_until(&mut sim, PhaseKind::Spread);
            sim.crash(dead);
            counted(&mut sim, &scenario.rovers());
            played += 1;
        }
    }
    assert!(played > 10);
}
