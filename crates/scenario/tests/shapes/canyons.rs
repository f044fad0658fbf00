//! Canyons have the shape that their recipe asks for, and a ground can be found from their rovers.

use quiet_mesh_scenario::generate::{self, CanyonRecipe};
use quiet_mesh_scenario::{Floor, Measures, Scenario};

use crate::winding;

fn farthest_off_floor_m(scenario: &Scenario, run: u64) -> f64 {
    let ground = scenario.ground.as_ref().unwrap();
    let places = scenario.mesh_at(run).stations.into_iter();
    places.map(|it| ground.distance_m(it)).fold(0.0, f64::max)
}

fn branching(stations: usize, floor_m: f64, branches: usize, seed: u64) -> CanyonRecipe {
    winding(stations, |it| {
        (it.floor_m, it.branches, it.ground_seed) = (floor_m, branches, seed)
    })
}

#[test]
fn every_floor_holds_a_whole_mesh_and_seeds_share_it() {
    for (floor_m, branches) in [(50.0, 0), (100.0, 1), (240.0, 3), (400.0, 2)] {
        for stations in [60, 200, 800] {
            let recipe = branching(stations, floor_m, branches, stations as u64);
            let [a, b] = [1, 2].map(|seed| recipe.generate(seed).unwrap().scenario);
            assert!(a.site() == b.site() && a.positions() != b.positions());
            assert_eq!(a.ground.as_ref().unwrap().lines.len(), branches + 1);
            for scenario in [a, b] {
                let mesh = Measures::of(&scenario);
                assert!(
                    mesh.parts == 1 && mesh.min_degree >= 5 && mesh.min_cut >= 4,
                    "{recipe:?}: {mesh}"
                );
                assert!(farthest_off_floor_m(&scenario, 0) < 1.0);
            }
        }
    }
}

#[test]
fn density_and_depth_differ_within_one_class() {
    let made = |degree, depth| {
        let mut recipe = winding(800, |it| it.length_m = 12_000.0);
        (recipe.degree, recipe.depth) = (degree, depth);
        let scenario = recipe.generate(1).unwrap().scenario;
        assert_eq!(scenario.class.stations, 800);
        Measures::of(&scenario)
    };
    assert_eq!(made(Some(6), None).median_degree, 6);
    assert!((28..=31).contains(&made(Some(30), None).median_degree));
    assert!(made(Some(30), None).diameter < 55);
    assert!((230..260).contains(&made(Some(30), Some(250)).diameter));
    assert!(winding(800, |it| it.degree = Some(30)).generate(1).is_err());
}

#[test]
fn one_relay_holds_a_pass_and_a_camp_spreads() {
    for seed in 0..6 {
        let recipe = CanyonRecipe {
            pass: true,
            camp_spread_m: 500.0,
            floor_m: 100.0 + 60.0 * seed as f64,
            ground_seed: seed,
            ..winding(400, |_| ())
        };
        let canyon = recipe.generate(seed).unwrap();
        let mut scenario = canyon.scenario;
        assert_eq!(Measures::of(&scenario).parts, 1);
        assert!((450.0..501.0).contains(&farthest_off_floor_m(&scenario, 0)));
        scenario
            .stations
            .retain(|it| it.place.distance(canyon.pass.unwrap()) > 1.0);
        let without = Measures::of(&scenario);
        assert!(without.rovers == 399 && without.parts == 2 && without.stranded.len() > 50);
    }
}

#[test]
fn rovers_that_drive_stay_on_the_floor_and_in_their_class() {
    let recipe = winding(300, |it| it.branches = 1);
    let mut scenario = recipe.generate(1).unwrap().scenario;
    scenario.runs = 9;
    scenario.moves = generate::moves(&scenario, 1.0, 300.0, 1);
    assert_eq!(scenario.class_warnings(), [""; 0]);
    let mut driven_m = Vec::new();
    for run in 1..scenario.runs {
        let [before, after] = [run - 1, run].map(|run| scenario.mesh_at(run).stations);
        assert!(farthest_off_floor_m(&scenario, run) < 1.0);
        driven_m.extend(before.iter().zip(after).map(|(from, to)| from.distance(to)));
    }
    driven_m.sort_by(f64::total_cmp);
    let [tenth, median, most] =
        [0.1, 0.5, 0.9999].map(|share| driven_m[(share * driven_m.len() as f64) as usize]);
    assert!(
        tenth > 0.0 && median > 80.0 && most <= 300.0,
        "{tenth} {median} {most}"
    );
}

#[test]
fn a_proposed_ground_follows_the_true_one() {
    let floors = [(50.0, 0), (100.0, 0), (100.0, 3), (240.0, 1), (400.0, 2)];
    for (seed, (floor_m, branches)) in (0..).zip(floors) {
        let recipe = branching(800, floor_m, branches, seed);
        let scenario = recipe.generate(seed).unwrap().scenario;
        let ground = scenario.proposed_ground().unwrap();
        let floor = Floor::of(&recipe.ground());
        let centre = (0..300).map(|step| floor.place(100.0 * f64::from(step), 0.0));
        let missed = centre.filter(|&it| ground.distance_m(it) > 0.0).count();
        let (width, length) = (ground.widest_m() / floor_m, ground.length_m() / 30e3);
        assert_eq!(ground.lines.len(), branches + 1);
        assert!((0.75..1.3).contains(&width), "{width}");
        assert!((0.97..1.08).contains(&length), "{length}");
        assert!(missed < 6, "{missed}");
    }
}

#[test]
fn a_proposed_ground_follows_a_ring() {
    let mut scenario = generate::basin(200, 1);
    let radius_m = 5.0 * scenario.range_m;
    for (nth, it) in (0..).zip(&mut scenario.stations) {
        let (north, east) = (f64::from(nth) / 200.0 * std::f64::consts::TAU).sin_cos();
        (it.place.x_m, it.place.y_m) = (radius_m * east, radius_m * north);
    }
    let ground = scenario.proposed_ground().unwrap();
    let mut offsets_m = (scenario.stations.iter()).map(|it| ground.distance_m(it.place));
    assert!(offsets_m.all(|it| it == 0.0), "it has a gap");
}

#[test]
fn open_country_and_small_groups_get_no_ground() {
    for (seed, stations) in (0..).zip((1..300).step_by(3).chain([800, 3_000])) {
        let ground = generate::basin(stations, seed).proposed_ground();
        assert_eq!(ground, None, "{stations}");
    }
    assert!(generate::ladder(100, 1).proposed_ground().is_some());
}

#[test]
fn only_reliable_moves_keep_the_short_links_together() {
    let mut scenario = winding(300, |_| ()).generate(2).unwrap().scenario;
    (scenario.runs, scenario.longest_link) = (12, 0.8);
    let mut narrowest_cut = |moves: fn(&Scenario, f64, f64, u64) -> Vec<_>| {
        scenario.moves = moves(&scenario, 1.0, 300.0, 1);
        let cut = |run| {
            let places = scenario.mesh_at(run).stations;
            Measures::of(&Scenario::new(scenario.class.clone(), 200.0, places)).min_cut
        };
        (cut(0), (1..scenario.runs).map(cut).min().unwrap())
    };
    let (at_first, reliable) = narrowest_cut(generate::reliable_moves);
    assert!(reliable >= at_first.min(4));
    assert!(narrowest_cut(generate::moves).1 < reliable);
}
