//! Fences laid on awkward grounds, judged by the gate's own rule.

use std::collections::BTreeSet;
use std::f64::consts::TAU;

use quiet_mesh_core::{Class, FenceMap, Ground, GroundPoint, Place, Role};
use quiet_mesh_scenario::generate::{self, CanyonRecipe};
use quiet_mesh_scenario::{FenceLayout, Map, Scenario, Station};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::winding;

fn at(x_m: f64, y_m: f64) -> Place {
    Place { x_m, y_m }
}

fn line(points: impl IntoIterator<Item = (f64, f64)>) -> Vec<GroundPoint> {
    let point = |(x_m, y_m)| GroundPoint {
        place: at(x_m, y_m),
        width_m: 100.0,
    };
    points.into_iter().map(point).collect()
}

fn on(lines: Vec<Vec<GroundPoint>>) -> Scenario {
    let mut scenario = Scenario::new(Class::new(1, 1, 1, 1), 250.0, [lines[0][0].place]);
    scenario.set_ground(Some(Ground { lines }));
    scenario
}

fn fenced(mut scenario: Scenario, layout: FenceLayout) -> Scenario {
    scenario.lay_fence(layout).unwrap();
    scenario
}

fn may_speak(map: &FenceMap, fix: Place) -> bool {
    let mut listeners = map.listeners_for(fix).into_iter();
    listeners.any(|it| map.speaking_range(it, fix, |_| true).is_some())
}

/// The share of fixes, each as far out as allowed, from which the gate stays shut.
fn shut_share(scenario: &Scenario) -> f64 {
    let (map, rng) = (
        scenario.fence_map().unwrap().unwrap(),
        &mut StdRng::seed_from_u64(7),
    );
    let places = scenario.draw_from_floor(20_000, rng);
    let is_shut = |place: &&Place| {
        let (north, east) = rng.random_range(0.0..TAU).sin_cos();
        !may_speak(&map, at(place.x_m + 5.0 * east, place.y_m + 5.0 * north))
    };
    places.iter().filter(is_shut).count() as f64 / 20_000.0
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
    let mut camp = on(vec![line([(0.0, 0.0), (2e3, 0.0)])]);
    camp.areas = vec![vec![at(800.0, 0.0), at(700.0, 700.0), at(1400.0, 500.0)]];
    let grounds = [
        vec![line(ring.map(|(y, x)| (600.0 * x, 600.0 * y)))],
        vec![line([(1200.0, 0.0), (0.0, 0.0), (1150.0, 350.0)])],
        vec![
            line([(0.0, 0.0), (900.0, 0.0)]),
            line([(2e3, 500.0), (2e3, 1500.0)]),
        ],
        vec![line([(0.0, 0.0), (3.0, 0.0)])],
    ];
    let grounds = recipes.iter().map(|it| it.ground().lines).chain(grounds);
    for (nth, bare) in grounds.map(on).chain([camp]).enumerate() {
        for layout in [FenceLayout::Sides, FenceLayout::Floor] {
            let scenario = fenced(bare.clone(), layout);
            let map = scenario.fence_map().unwrap().unwrap();
            assert_eq!(scenario.unserved(&map), [], "ground {nth}, {layout:?}");
            assert_eq!(shut_share(&scenario), 0.0, "ground {nth}, {layout:?}");
        }
    }
}

#[test]
fn no_one_relay_joins_two_parts_of_a_fence() {
    for length_m in [900.0, 1200.0, 1350.0, 1500.0] {
        let stretch = |from_m: f64| line([(from_m, 0.0), (from_m + length_m, 0.0)]);
        let bare = on(vec![stretch(0.0), stretch(length_m + 1e3)]);
        for layout in [FenceLayout::Sides, FenceLayout::Floor] {
            let map = fenced(bare.clone(), layout).fence_map().unwrap().unwrap();
            assert_eq!(map.upkeep(&[]).weak, [], "{length_m} m, {layout:?}");
        }
    }
}

#[test]
fn the_exact_check_finds_what_sampling_finds() {
    let whole = fenced(on(vec![line([(0.0, 0.0), (2e3, 0.0)])]), FenceLayout::Floor);
    let mut with_gaps = 0;
    for id in whole.ids_of(Role::Relay) {
        let mut scenario = whole.clone();
        scenario.stations[usize::from(id)].role = Role::Retired;
        let map = scenario.fence_map().unwrap().unwrap();
        let unserved_m2: f64 = scenario.unserved(&map).iter().map(|it| it.area_m2).sum();
        let shut_m2 = shut_share(&scenario) * scenario.floor_m2();
        assert!(unserved_m2 >= 0.7 * shut_m2, "without relay {id}");
        with_gaps += usize::from(shut_m2 > 0.0);
    }
    assert!(with_gaps > 0);
}

#[test]
fn thirty_kilometres_keep_their_budget() {
    let recipe = winding(800, |it| it.ground_seed = 31);
    for (layout, relay_range_m, most, served) in [
        (FenceLayout::Sides, 250.0, 517, 0.993),
        (FenceLayout::Floor, 250.0, 406, 0.965),
        (FenceLayout::Floor, 500.0, 300, 0.985),
    ] {
        let mut scenario = on(recipe.ground().lines);
        scenario.relays.relay_range_m = Some(relay_range_m);
        let scenario = fenced(scenario, layout);
        let map = scenario.fence_map().unwrap().unwrap();
        assert!(map.shape().relays <= most, "{:?}", map.shape());
        let [none, some, most] = [0.0, 0.05, 0.5].map(|it| scenario.resilience(&map, it, 2_000));
        assert_eq!(
            (none.served_share, none.break_chance, most.break_chance),
            (1.0, 0.0, 1.0)
        );
        assert!((served..1.0).contains(&some.served_share), "{some:?}");
        let walk = scenario.walking_order();
        assert!(
            walk.windows(2)
                .all(|it| it[0].1.place.distance(it[1].1.place) < 3.0 * relay_range_m)
        );
    }
}

#[test]
fn a_line_in_pieces_gets_the_fence_of_the_whole() {
    let piece = |nth: i32| {
        let mut ends = [0, 1].map(|end| (f64::from(nth + end) * 300.0, 0.0));
        ends.rotate_left(nth as usize % 2);
        line(ends)
    };
    for layout in [FenceLayout::Sides, FenceLayout::Floor] {
        let whole = fenced(on(vec![line([(0.0, 0.0), (3e3, 0.0)])]), layout);
        let pieces = fenced(on([0, 7, 2, 9, 4, 1, 6, 3, 8, 5].map(piece).into()), layout);
        assert_eq!(whole.fence(), pieces.fence());
    }
}

#[test]
fn the_fleet_s_own_relays_are_laid_again() {
    let stretch = |from_m: f64, to_m: f64| {
        Some(Ground {
            lines: vec![line([(from_m, 0.0), (to_m, 0.0)])],
        })
    };
    let old = fenced(on(stretch(0.0, 3e3).unwrap().lines), FenceLayout::Sides);
    let extended = |from_m, to_m| {
        let mut scenario = old.clone();
        scenario.ground = stretch(from_m, to_m);
        scenario.extend_fence().unwrap();
        assert_eq!(shut_share(&scenario), 0.0);
        scenario
    };
    assert_eq!(extended(0.0, 3e3), old);

    let moved = extended(20e3, 22e3);
    assert_eq!(moved.stations.len(), old.stations.len());
    assert!(moved.walking_order().iter().all(|it| it.1.place.x_m > 19e3));
    assert!(!moved.ids_of(Role::Retired).is_empty());

    let longer = extended(0.0, 5e3);
    assert_eq!(longer.stations[..old.stations.len()], old.stations);
    let afresh = fenced(on(stretch(0.0, 5e3).unwrap().lines), FenceLayout::Sides);
    assert!(longer.stations.len() <= afresh.stations.len() + 6);
}

#[test]
fn a_roster_with_only_roles_is_a_fence() {
    let mut laid = generate::ladder(40, 1);
    laid.set_ground(Some(CanyonRecipe::new(140).ground()));
    laid.lay_fence(FenceLayout::Sides).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let mut by_hand = laid.clone();
    by_hand.stations = (laid
        .stations
        .iter()
        .map(|it| Station::new(it.place, it.role)))
    .collect();
    by_hand.save(&folder).unwrap();
    let loaded = Scenario::load(&folder).unwrap();
    assert_eq!((loaded.fence(), &loaded.class), (laid.fence(), &laid.class));

    // A list of the rovers' links leaves the relays theirs.
    let hearers = loaded.mesh().hearers();
    assert!(loaded.links.is_some() && hearers[40..].iter().all(|it| it.len() >= 2));
    assert!(
        hearers[..40]
            .iter()
            .all(|row| row.iter().any(|&it| it >= 40))
    );
}

#[test]
fn a_fence_built_within_its_tolerance_needs_nothing_more() {
    let recipe = winding(400, |_| ());
    let mut built = fenced(on(recipe.ground().lines), FenceLayout::Sides);
    let (off_m, rng) = (built.tolerance_m(), &mut StdRng::seed_from_u64(3));
    for Station { place, .. } in &mut built.stations {
        let (north, east) = rng.random_range(0.0..TAU).sin_cos();
        *place = at(place.x_m + off_m * east, place.y_m + off_m * north);
    }
    assert_eq!(built.missing_relays().unwrap(), []);
    let map = built.fence_map().unwrap().unwrap();
    assert!(built.resilience(&map, 0.05, 2_000).break_chance < 0.02);
}

/// 5.6 km of `sides` that is laid for one error of the survey, and surveyed to 5 m where it was built.
fn roughly_surveyed(laid_for_m: f64, seed: u64) -> Scenario {
    let mut bare = on(winding(150, |_| ()).ground().lines);
    bare.relays.survey_error_m = Some(laid_for_m);
    built(fenced(bare, FenceLayout::Sides), seed)
}

/// A fence with each relay at the edge of its tolerance, surveyed to 5 m, and with the relays that it then lacks.
fn built(mut built: Scenario, seed: u64) -> Scenario {
    let (off_m, rng) = (built.tolerance_m(), &mut StdRng::seed_from_u64(seed));
    for Station { place, .. } in &mut built.stations {
        let (north, east) = rng.random_range(0.0..TAU).sin_cos();
        *place = at(place.x_m + off_m * east, place.y_m + off_m * north);
    }
    built.relays.survey_error_m = Some(5.0);
    for stop in built.missing_relays().unwrap() {
        let mut relay = built.stations[1].clone();
        (relay.place, relay.duty) = (stop.place, Some(stop.duty));
        built.stations.push(relay);
    }
    built
}

fn assert_sturdy(built: &Scenario) {
    let found = built.resilience(&built.fence_map().unwrap().unwrap(), 0.05, 2_000);
    let is_sturdy = found.served_share > 0.99 && found.break_chance < 0.01;
    assert!(is_sturdy, "the fence is frail: {found:?}");
}

#[test]
fn a_crew_is_asked_for_a_guard_where_a_survey_leaves_one_relay_to_join_two_parts() {
    for seed in 0..16 {
        let map = roughly_surveyed(0.0, seed).fence_map().unwrap().unwrap();
        assert_eq!(map.upkeep(&[]).weak, [], "seed {seed}");
    }
}

#[test]
fn a_fence_that_is_laid_for_a_rough_survey_is_sturdy_as_built() {
    assert_sturdy(&roughly_surveyed(5.0, 0));
}

/// The control of `assert_sturdy`, and the reason that `plan` allows for a survey's error.
#[test]
#[should_panic(expected = "the fence is frail")]
fn a_fence_that_is_laid_for_an_exact_survey_is_frail_after_a_rough_one() {
    assert_sturdy(&roughly_surveyed(0.0, 0));
}

/// 7.5 km of canyon whose fence is to be surveyed as usual.
fn to_be_surveyed(change: impl FnOnce(&mut CanyonRecipe)) -> Scenario {
    let mut recipe = winding(200, change);
    recipe.ground_seed = 41;
    let mut bare = on(recipe.ground().lines);
    bare.allow_for_survey();
    bare
}

#[test]
fn a_rough_survey_proves_the_links_of_a_wide_floor_s_rows() {
    let laid = fenced(to_be_surveyed(|it| it.floor_m = 200.0), FenceLayout::Sides);
    (0..4).for_each(|seed| assert_sturdy(&built(laid.clone(), seed)));
}

#[test]
fn a_fence_with_coarse_steps_of_power_and_a_rough_survey_is_sturdy() {
    let mut bare = to_be_surveyed(|_| ());
    bare.impairments.power_step_db = 4.0;
    assert_sturdy(&built(fenced(bare, FenceLayout::Sides), 0));
}

#[test]
fn a_fence_down_the_middle_bears_two_in_a_hundred_down_with_a_rough_survey() {
    let built = built(fenced(to_be_surveyed(|_| ()), FenceLayout::Floor), 0);
    let found = built.resilience(&built.fence_map().unwrap().unwrap(), 0.02, 2_000);
    assert!(found.served_share > 0.99, "the fence is frail: {found:?}");
}

#[test]
fn a_crew_is_asked_for_the_relays_that_make_a_fence_sturdy_again() {
    let laid = fenced(to_be_surveyed(|it| it.hairpins = true), FenceLayout::Sides);
    // Few draws leave it frail, and this is one.
    assert_sturdy(&built(laid, 50));
}

#[test]
fn relays_leave_ground_that_turns_out_to_be_out_of_reach() {
    let mut scenario = fenced(on(vec![line([(0.0, 0.0), (3e3, 0.0)])]), FenceLayout::Sides);
    scenario.keep_out = vec![vec![
        at(1e3, 130.0),
        at(2e3, 130.0),
        at(2e3, 900.0),
        at(1e3, 900.0),
    ]];
    let is_inside = |it: &Station| {
        it.is_in_fence() && (1e3..2e3).contains(&it.place.x_m) && it.place.y_m > 130.0
    };
    assert!(scenario.stations.iter().any(is_inside));
    scenario.extend_fence().unwrap();
    assert!(!scenario.stations.iter().any(is_inside));
    assert_eq!(shut_share(&scenario), 0.0);

    scenario.keep_out = vec![vec![
        at(1e3, -900.0),
        at(1.5e3, -900.0),
        at(1.5e3, 900.0),
        at(1e3, 900.0),
    ]];
    let refusal = scenario.extend_fence().unwrap_err().to_string();
    assert!(refusal.contains("cut off the fence"), "{refusal}");
}

fn with_spares() -> Scenario {
    let mut scenario = CanyonRecipe::new(200).generate(1).unwrap().scenario;
    scenario.lay_fence(FenceLayout::Sides).unwrap();
    scenario.staff_spares().unwrap();
    scenario
}

#[test]
fn no_spare_hides_its_relay_on_the_map() {
    let scenario = with_spares();
    let svg = Map::of(&scenario).svg();
    let centre = |id: u16| {
        let mark = format!(r#"data-station="{id}""#);
        let pin = svg.split('<').find(|it| it.contains(&mark)).unwrap();
        Vec::from_iter(["cx=", "cy="].map(|key| pin.split(' ').find(|it| it.starts_with(key))))
    };
    for (relay, stop) in scenario.walking_order() {
        let mast = scenario.spares_at(stop.place).chain([relay]);
        assert_eq!(BTreeSet::from_iter(mast.map(centre)).len(), 3);
    }
}

#[test]
#[should_panic(expected = "a run is sized for the retired")]
fn known_issue_retired_spares_lengthen_a_run() {
    let mut scenario = with_spares();
    scenario.relays.spares = Some(0);
    scenario.staff_spares().unwrap();
    let rovers = scenario.class.rovers();
    assert!(rovers == 200, "a run is sized for the retired: {rovers}");
}
