//! Fences laid on awkward grounds, judged by the rule itself.

use std::f64::consts::TAU;

use quiet_mesh_core::{Class, Ground, Role, Timing};
use quiet_mesh_scenario::generate::{self, CanyonRecipe};
use quiet_mesh_scenario::geometry::shifted;
use quiet_mesh_scenario::placer::Trial;
use quiet_mesh_scenario::{FenceRule, Link, RadioProfile, Scenario, Station};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{at, ground, rectangle, straight, winding};

fn on(ground: Ground) -> Scenario {
    let mut scenario = Scenario::new(Class::new(1, 1, 1, 1), 250.0, [ground.lines[0][0].place]);
    scenario.set_ground(Some(ground));
    scenario
}

fn fenced(mut scenario: Scenario) -> Scenario {
    scenario.lay_fence().unwrap();
    scenario
}

/// The share of rovers all over the floor that no listener would invite.
fn shut_share(scenario: &Scenario) -> f64 {
    let mut crowded = scenario.clone();
    let places = scenario.draw_from_floor(10_000, &mut StdRng::seed_from_u64(7));
    (crowded.stations).extend(places.into_iter().map(|it| Station::new(it, Role::Rover)));
    let is_new = |&id: &u16| usize::from(id) >= scenario.stations.len();
    crowded.strays().into_iter().filter(is_new).count() as f64 / 1e4
}

fn assert_sturdy(built: &Scenario) {
    let trial = Trial {
        seed: 77,
        layings: 40,
        ..Trial::of_standing(&built.fence().unwrap(), 0.05)
    };
    let found = built.terrain().try_fence(&built.fence().unwrap(), &trial);
    let is_sturdy = found.joined_share > 0.99 && found.break_chance < 0.01;
    assert!(is_sturdy, "the fence is frail: {found:?}");
}

#[test]
fn all_of_any_floor_is_served() {
    let recipes = [
        winding(120, |it| it.hairpins = true),
        winding(120, |it| it.branches = 2),
        winding(120, |it| it.floor_m = 10.0),
        winding(120, |it| it.floor_m = 400.0),
    ];
    let ring = (0..=40).map(|it| (TAU * f64::from(it) / 40.0).sin_cos());
    let mut camp = on(straight(0.0, 2e3));
    let corners = [[800.0, 0.0], [700.0, 700.0], [1400.0, 500.0]];
    camp.areas = vec![corners.map(at).into()];
    let grounds = [
        ground(&[&Vec::from_iter(ring.map(|(y, x)| [600.0 * x, 600.0 * y]))]),
        ground(&[&[[1200.0, 0.0], [0.0, 0.0], [1150.0, 350.0]]]),
        ground(&[&[[0.0, 0.0], [900.0, 0.0]], &[[2e3, 500.0], [2e3, 1500.0]]]),
        straight(0.0, 3.0),
    ];
    let grounds = recipes.iter().map(|it| it.ground()).chain(grounds);
    for (nth, bare) in grounds.map(on).chain([camp]).enumerate() {
        let scenario = fenced(bare);
        let unserved = scenario.terrain().unserved(&scenario.fence().unwrap());
        assert_eq!(
            [unserved.area_m2(), shut_share(&scenario)],
            [0.0; 2],
            "ground {nth}"
        );
    }
}

#[test]
fn no_one_relay_joins_two_parts_of_a_fence() {
    for length_m in [900.0, 1200.0, 1350.0, 1500.0] {
        let stretch = |from_m: f64| [[from_m, 0.0], [from_m + length_m, 0.0]];
        let whole = fenced(on(ground(&[&stretch(0.0), &stretch(length_m + 1e3)])));
        for id in whole.ids_of(Role::Relay) {
            let mut scenario = whole.clone();
            scenario.stations[usize::from(id)].role = Role::Retired;
            scenario.layout().unwrap();
        }
        let mut parted = whole;
        let between = length_m - 500.0..length_m + 1_500.0;
        (parted.stations).retain(|it| !between.contains(&it.place.x_m));
        let refusal = parted.fit_fence().unwrap_err().to_string();
        assert!(refusal.contains("no chain"), "{refusal}");
    }
}

#[test]
fn thirty_kilometres_keep_their_budget() {
    let scenario = fenced(on(winding(800, |it| it.ground_seed = 31).ground()));
    let walk = scenario.walking_order();
    assert!(walk.len() <= 200, "{}", walk.len());
    assert_sturdy(&scenario);
    let legs_m = walk
        .windows(2)
        .map(|it| it[0].1.place.distance(it[1].1.place));
    assert!(legs_m.sum::<f64>() < 70e3);
}

#[test]
fn a_fence_that_was_laid_before_the_thin_one_keeps_its_reach_and_its_aim() {
    let (new, folder) = (fenced(on(straight(0.0, 2e3))), tempfile::tempdir().unwrap());
    new.save(&folder).unwrap();
    let choices = || {
        let it = Scenario::load(&folder).unwrap();
        (it.relay_range_m().round(), it.aim().down_share)
    };
    assert_eq!(choices(), (1_945.0, 0.1));
    let path = folder.path().join("scenario.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.replace("thin = true\n", "")).unwrap();
    assert_eq!(choices(), (1_500.0, 0.14));
}

#[test]
fn the_default_fence_keeps_an_lr2021_within_20_dbm() {
    let mut scenario = on(straight(0.0, 2e3));
    scenario.class.radio = RadioProfile::named("lr2021").unwrap().radio;
    let kit = scenario.kit().unwrap();
    assert!(
        kit.design.reach_m > 1_900.0 && kit.output_dbm <= 20.0,
        "{kit:?}"
    );
}

#[test]
fn a_fence_is_the_same_on_any_number_of_cores() {
    let scenario = on(straight(0.0, 2e3));
    let [one, five] = [1, 5].map(|threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
        let lay = || scenario.terrain().lay(scenario.design(), &scenario.aim());
        pool.unwrap().install(lay).unwrap().fence
    });
    assert_eq!(one, five);
}

#[test]
fn a_line_in_pieces_gets_the_fence_of_the_whole() {
    let piece = |nth: i32| {
        let mut ends = [0, 1].map(|end| [f64::from(nth + end) * 300.0, 0.0]);
        ends.rotate_left(nth as usize % 2);
        ends
    };
    let pieces = [0, 7, 2, 9, 4, 1, 6, 3, 8, 5].map(piece);
    let pieces = fenced(on(ground(&pieces.each_ref().map(|it| &it[..]))));
    assert_eq!(fenced(on(straight(0.0, 3e3))).fence(), pieces.fence());
}

#[test]
fn the_fleet_s_own_relays_are_laid_again() {
    let old = fenced(on(straight(0.0, 3e3)));
    let extended = |from_m, to_m| {
        let mut scenario = old.clone();
        scenario.ground = Some(straight(from_m, to_m));
        scenario.extend_fence().unwrap();
        assert_eq!(shut_share(&scenario), 0.0);
        scenario
    };
    assert_eq!(extended(0.0, 3e3), old);

    let moved = extended(20e3, 21e3);
    assert_eq!(moved.stations.len(), old.stations.len());
    assert!(moved.walking_order().iter().all(|it| it.1.place.x_m > 18e3));
    assert!(!moved.ids_of(Role::Retired).is_empty());

    for to_m in [5e3, 12e3] {
        let longer = extended(0.0, to_m);
        assert_eq!(longer.stations[..old.stations.len()], old.stations);
        let afresh = fenced(on(straight(0.0, to_m)));
        assert!(
            longer.stations.len() <= afresh.stations.len() + 15,
            "{}",
            longer.stations.len()
        );
    }
}

#[test]
fn a_roster_with_only_roles_is_a_fence() {
    let mut laid = generate::ladder(40, 1);
    laid.set_ground(Some(CanyonRecipe::new(140).ground()));
    laid.lay_fence().unwrap();
    let folder = tempfile::tempdir().unwrap();
    let mut by_hand = laid.clone();
    let bare = |it: &Station| Station::new(it.place, it.role);
    by_hand.stations = laid.stations.iter().map(bare).collect();
    by_hand.save(&folder).unwrap();
    let loaded = Scenario::load(&folder).unwrap();
    assert_eq!(shut_share(&loaded), 0.0);

    // A list of the rovers' links leaves the relays theirs.
    let hearers = loaded.mesh().hearers();
    assert!(loaded.links.is_some() && hearers[40..].iter().all(|it| it.len() >= 2));
    let has_relay = |row: &Vec<u16>| row.iter().any(|&it| it >= 40);
    assert!(hearers[..40].iter().all(has_relay));
}

#[test]
fn a_list_of_two_way_links_leaves_relays_their_longer_paths_to_rovers() {
    let mut scenario = generate::fenced_canyon(40, 3_000.0, 0);
    let (loss, one_way, by_distance) = (0.0, false, scenario.mesh());
    let link = |(a, b, _)| Link {
        a,
        b,
        loss,
        one_way,
    };
    scenario.links = Some(by_distance.two_way_links().into_iter().map(link).collect());
    assert!(scenario.mesh().hearers() == by_distance.hearers());

    // A list that has one such path is taken to have them all.
    let apart_m = |id: u16| scenario.station(id).place.distance(by_distance.stations[0]);
    let relay = (40..).find(|&id| apart_m(id) > 500.0).unwrap();
    scenario.links.as_mut().unwrap().push(link((relay, 0, 0.0)));
    let paths = |hearers: Vec<Vec<u16>>| hearers.concat().len();
    assert!(paths(scenario.mesh().hearers()) < paths(by_distance.hearers()));
}

/// A fence with each relay at the edge of its tolerance.
fn built(mut built: Scenario, seed: u64) -> Scenario {
    let (off_m, rng) = (built.tolerance_m(), &mut StdRng::seed_from_u64(seed));
    for Station { place, .. } in &mut built.stations {
        *place = shifted(*place, off_m, rng.random_range(0.0..TAU));
    }
    built
}

/// The same with the relays that its crew is asked for.
fn completed(mut built: Scenario) -> Scenario {
    for stop in built.missing_relays().unwrap() {
        let mut relay = Station::new(stop.place, Role::Relay);
        (relay.duty, relay.colour) = (Some(stop.duty()), stop.colour);
        built.stations.push(relay);
    }
    built
}

#[test]
fn a_fence_built_within_its_tolerance_needs_nothing_more() {
    let laid = generate::fenced_canyon(1, 7_500.0, 0);
    for seed in 0..8 {
        let built = built(laid.clone(), seed);
        assert_eq!(built.missing_relays().unwrap(), []);
    }
    assert_sturdy(&built(laid, 0));
}

#[test]
fn a_fence_is_sturdy_as_built_whatever_it_was_laid_for() {
    let changes: [fn(&mut Scenario); 5] = [
        |it| it.relays.survey_error_m = Some(15.0),
        |it| it.relays.rule = Some(FenceRule::Plain),
        |it| it.relays.deaf_db = Some(5.0),
        |it| it.impairments.power_step_db = 2.0,
        |it| it.set_ground(Some(winding(80, |it| it.floor_m = 200.0).ground())),
    ];
    for change in changes {
        let mut bare = on(winding(80, |_| ()).ground());
        change(&mut bare);
        assert_sturdy(&completed(built(fenced(bare), 0)));
    }
}

fn without_every_other() -> Scenario {
    let mut scenario = fenced(on(straight(0.0, 3e3)));
    (scenario.stations.iter_mut().skip(1).step_by(2)).for_each(|it| it.role = Role::Retired);
    scenario
}

/// The control of `assert_sturdy`.
#[test]
#[should_panic(expected = "the fence is frail")]
fn a_fence_that_has_lost_every_fourth_relay_can_be_frail() {
    let whole = fenced(on(straight(0.0, 3e3)));
    for first in 1..=4 {
        let mut built = whole.clone();
        (built.stations.iter_mut().skip(first).step_by(4)).for_each(|it| it.role = Role::Retired);
        assert_sturdy(&built);
    }
}

#[test]
fn a_crew_is_asked_for_the_relays_that_make_a_fence_sturdy_again() {
    assert_sturdy(&completed(without_every_other()));
}

#[test]
fn relays_leave_ground_that_turns_out_to_be_out_of_reach() {
    let mut scenario = fenced(on(straight(0.0, 3e3)));
    let places = scenario.stations.iter().map(|it| it.place);
    let guard =
        (places.filter(|it| it.y_m > 200.0)).min_by_key(|it| (it.x_m - 1500.0).abs() as u64);
    let [west, east] = [-500.0, 500.0].map(|it| guard.unwrap().x_m + it);
    scenario.keep_out = vec![rectangle([west, 130.0], [east, 1500.0])];
    let is_inside = |it: &Station| {
        it.is_in_fence()
            && (west..east).contains(&it.place.x_m)
            && (130.0..1500.0).contains(&it.place.y_m)
    };
    assert!(scenario.stations.iter().any(is_inside));
    scenario.extend_fence().unwrap();
    assert!(!scenario.stations.iter().any(is_inside));
    assert_eq!(shut_share(&scenario), 0.0);

    scenario.keep_out = vec![rectangle([400.0, -9e4], [2.6e3, 9e4])];
    let refusal = scenario.extend_fence().unwrap_err().to_string();
    assert!(refusal.contains("cut off the fence"), "{refusal}");
}

#[test]
fn retired_relays_lengthen_no_run() {
    let mut scenario = generate::fenced_canyon(200, 7_500.0, 0);
    let air = Timing::of(&scenario.class).air_seconds();
    (scenario.stations).extend(vec![Station::new(at([0.0, 9e3]), Role::Relay); 1_700]);
    scenario.lay_fence().unwrap();
    assert!(Timing::of(&scenario.class).air_seconds() < 1.02 * air);
}
