//! Camps, depots and retired rovers in a fence's cells.

use std::collections::BTreeMap;
use std::sync::Arc;

use quiet_mesh_core::{Census, PhaseKind, Place, Role, Slot};
use quiet_mesh_scenario::generate::{self, CanyonRecipe};
use quiet_mesh_scenario::{FenceLayout, Post, RadioProfile, Scenario};
use quiet_mesh_sim::{Sim, on_frames, player};

use crate::fence::{canyon, canyon_in, counted, fleet, play_until, without_spares};

/// The places on the floor that the fewest cells serve, each out of range of the others.
fn worst_spots(scenario: &Scenario) -> Vec<Place> {
    let map = scenario.fence_map().unwrap().unwrap();
    let cells = |place: &Place| {
        let listeners = map.listeners_for(*place).into_iter();
        (listeners.filter_map(|it| map.speaking_range(it, *place, |_| true))).count()
    };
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

fn post_the_holes(scenario: &mut Scenario) {
    let map = scenario.fence_map().unwrap().unwrap();
    let listeners = map.fence().relays.iter().filter(|it| it.listens());
    scenario.posts = Post::numbered(listeners.map(|it| it.place));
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
        let mut scenario = canyon(rovers, 1_500.0, 1);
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
fn a_fleet_in_one_depot_commits_and_each_of_its_polls_gives_one_frame() {
    let mut scenario = without_spares(canyon_in(FenceLayout::Floor, 300, 1_500.0, 1));
    scenario.class.max_degree = 299;
    pitch_camps(&mut scenario, 300);
    post_the_holes(&mut scenario);
    let mut sim = fleet(&scenario);
    counted(&mut sim, &scenario.rovers());
    let polls = |sim: &mut Sim| {
        let mut frames = BTreeMap::<_, usize>::new();
        let heard = overheard(sim).into_iter();
        for (_, slot, post) in heard.filter(|it| it.0 == PhaseKind::Votes) {
            let first = sim.fleet().timing().block_at(slot).unwrap().first_slot;
            *frames.entry(((slot - first) / 2, post)).or_default() += 1;
        }
        frames
    };
    let depot = polls(&mut sim);
    scenario.rovers().into_iter().for_each(|id| sim.crash(id));
    assert!(depot.len() > 300 && depot == polls(&mut sim));
}

#[test]
fn a_fleet_in_one_depot_commits_with_spares_too() {
    let mut scenario = canyon_in(FenceLayout::Floor, 300, 1_500.0, 1);
    scenario.class.max_degree = 299;
    pitch_camps(&mut scenario, 300);
    counted(&mut fleet(&scenario), &scenario.rovers());
}

#[test]
fn a_bare_quorum_in_full_camps_with_few_cells_commits_with_everyone() {
    let mut scenario = canyon_in(FenceLayout::Floor, 200, 7_500.0, 1);
    pitch_camps(&mut scenario, 40);
    let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
    let (up, down) = rovers.split_at(sim.fleet().quorum());
    down.iter().for_each(|&id| sim.crash(id));
    for _ in 0..5 {
        counted(&mut sim, up);
    }
}

#[test]
fn a_camp_is_counted_although_any_listener_dies_with_its_entries() {
    let scenario = canyon(24, 1_000.0, 24);
    let map = scenario.fence_map().unwrap().unwrap();
    let camp = scenario.stations[0].place;
    for listener in map.listeners_for(camp) {
        let (mut sim, id) = (fleet(&scenario), map.fence().relays[listener].id);
        play_until(&mut sim, PhaseKind::Parcels);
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
        heard.retain(|it| it.0 == PhaseKind::Entries);
        heard
    };
    let (empty, camp) = (contests(true, false), contests(true, true));
    assert!(empty != contests(false, false));
    let change = camp.len() as f64 / empty.len() as f64 - 1.0;
    assert!(change.abs() < 0.004, "{change}");
}

#[test]
fn a_fleet_in_one_camp_commits_by_any_one_cell_that_is_left_after_the_entries() {
    let mut scenario = canyon(40, 1_500.0, 1);
    let (map, mut played) = (scenario.fence_map().unwrap().unwrap(), 0);
    for camp in Vec::from_iter(scenario.stations[..40].iter().map(|it| it.place)) {
        (scenario.stations[..40].iter_mut()).for_each(|it| it.place = camp);
        let listeners = map.listeners_for(camp);
        let is_open = |listener: &&usize, dead: [usize; 2]| {
            let range = map.speaking_range(**listener, camp, |it| !dead.contains(&it));
            !dead.contains(listener) && range.is_some()
        };
        let pairs = (listeners.iter()).flat_map(|&a| listeners.iter().map(move |&b| [a, b]));
        let leaves_one = |&dead: &_| listeners.iter().filter(|it| is_open(it, dead)).count() == 1;
        for dead in pairs.filter(|it| it[0] < it[1]).filter(leaves_one) {
            let mut sim = fleet(&scenario);
            play_until(&mut sim, PhaseKind::Spread);
            (dead.iter()).for_each(|&it| sim.crash(map.fence().relays[it].id));
            counted(&mut sim, &scenario.rovers());
            played += 1;
        }
    }
    assert!(played > 10);
}

/// Its steps of power are 4 dB, so in the usual rows a cover seldom stands in for the one beside it.
#[test]
fn on_802_15_4_a_rover_has_a_cell_with_any_one_relay_down() {
    let mut scenario = CanyonRecipe::new(96).generate(1).unwrap().scenario;
    scenario.class.radio = RadioProfile::named("802.15.4").unwrap().radio;
    scenario.lay_fence(FenceLayout::Sides).unwrap();
    generate::scatter(&mut scenario, 1, 1);
    let map = scenario.fence_map().unwrap().unwrap();
    for rover in &scenario.stations[..96] {
        assert!(map.is_served(rover.place, |_| true));
        let is_served = |down| map.is_served(rover.place, |it| it != down);
        assert!((0..map.shape().relays).all(is_served), "no cell is whole");
    }
}
