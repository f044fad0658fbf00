//! Every generator keeps what its documentation says, at any size.

use clap::ValueEnum;
use quiet_mesh_core::{Change, Place};
use quiet_mesh_scenario::generate::{self, Joint, PostLayout};
use quiet_mesh_scenario::{Measures, Move, Scenario};

use crate::winding;

fn assert_inside_class(scenario: &Scenario, what: &str) {
    assert_eq!(scenario.class.validate(), Ok(()), "{what}");
    assert_eq!(scenario.class.stations, scenario.stations.len(), "{what}");
    assert_eq!(scenario.class_warnings(), [""; 0], "{what}");
}

#[test]
fn meshes_of_every_size_lie_inside_their_class() {
    for stations in (1..=70).chain([101, 257, 533, 800]) {
        for seed in 0..6 {
            let canyon = generate::canyon(stations, seed).scenario;
            assert_inside_class(&canyon, &format!("canyon of {stations}, seed {seed}"));
            let basin = generate::basin(stations, seed);
            assert_inside_class(&basin, &format!("basin of {stations}, seed {seed}"));
        }
        assert_inside_class(&generate::ladder(stations, 1), "a ladder");
        for size in [2, 6, 40] {
            for joint in [Joint::Links(1), Joint::Links(4), Joint::SharedStation] {
                let what = format!("{stations} in cliques of {size} with {joint:?}");
                assert_inside_class(&generate::cliques(stations, size, joint, 1), &what);
            }
        }
    }
}

#[test]
fn the_largest_meshes_lie_inside_their_class() {
    assert_inside_class(&generate::canyon(10_000, 1).scenario, "canyon");
    assert_inside_class(&generate::basin(10_000, 1), "basin");
    assert_inside_class(&generate::ladder(10_000, 1), "ladder");
}

#[test]
fn shapes_have_the_depth_and_cut_that_they_are_built_for() {
    let shape = |scenario: Scenario| {
        let it = Measures::of(&scenario);
        (it.diameter, it.min_degree, it.min_cut)
    };
    assert_eq!(shape(generate::ladder(800, 1)), (397, 5, 4));
    for (stations, size, joint, expected) in [
        (800, 8, Joint::Links(1), (199, 7, 1)),
        (800, 40, Joint::Links(4), (39, 39, 4)),
        (781, 40, Joint::SharedStation, (20, 39, 32)),
    ] {
        assert_eq!(shape(generate::cliques(stations, size, joint, 1)), expected);
    }
}

#[test]
fn a_canyon_is_sparse_at_its_chokepoints_and_dense_at_its_camps() {
    for seed in 0..40 {
        let canyon = generate::canyon(800, seed);
        assert_inside_class(&canyon.scenario, &format!("seed {seed}"));
        let near = |x_m: f64| {
            let places = canyon.scenario.positions().into_iter();
            places.filter(|it| (it.x_m - x_m).abs() < 350.0).count()
        };
        assert_eq!((canyon.chokepoints.len(), canyon.camps.len()), (3, 3));
        assert!(canyon.chokepoints.iter().all(|it| near(it.x_m) <= 11));
        assert!(canyon.camps.iter().all(|it| near(it.x_m) >= 40));
        assert!((125..150).contains(&Measures::of(&canyon.scenario).diameter));
    }
    let [one, same, other] = [7, 7, 8].map(|seed| generate::canyon(80, seed).scenario);
    assert!(one == same && one != other);
}

#[test]
fn only_spaced_posts_share_no_station() {
    let forked = winding(900, |it| it.branches = 2);
    for (mut scenario, least) in [
        (generate::canyon(800, 1).scenario, 50),
        (forked.generate(1).unwrap().scenario, 45),
        (generate::basin(800, 1), 9),
    ] {
        for &layout in PostLayout::value_variants() {
            scenario.posts = generate::posts(&scenario, layout, None, 50, 1);
            assert!((least..=50).contains(&scenario.posts.len()), "{layout:?}");
            let earshots = scenario.mesh().earshots();
            assert!(earshots.iter().all(|earshot| !earshot.is_empty()));
            let mut heard = earshots.concat();
            heard.sort_unstable();
            let shared = heard.windows(2).any(|pair| pair[0] == pair[1]);
            assert_eq!(shared, layout != PostLayout::Spaced, "{layout:?}");
        }
    }
}

#[test]
fn events_keep_to_their_shares_and_allowances() {
    let mut scenario = generate::canyon(800, 1).scenario;
    scenario.runs = 4;
    let faults = generate::faults(&scenario, 0.05, 1..3, 1);
    assert_eq!(faults.len(), 80);
    for fault in faults {
        let until = fault.until.unwrap();
        assert!(1.0 < fault.at && fault.at < until && until < fault.at.floor() + 1.0);
    }
    let moves = generate::moves(&scenario, 0.1, 30.0, 1);
    assert!((230..=240).contains(&moves.len()));
    let start = scenario.positions();
    let driven_m = |it: &Move| it.place.distance(start[usize::from(it.station)]);
    assert!(moves.iter().all(|it| driven_m(it) <= 30.0));

    let inputs = generate::inputs(&scenario, 1);
    let mut added = Vec::from_iter(inputs.iter().map(|input| match input.change {
        Change::Add(add) => add,
        _ => panic!("the census has no reading"),
    }));
    added.sort_unstable();
    assert!(added[added.len() - 1] > 50 * added[added.len() / 2]);
}

#[test]
fn a_warning_names_each_broken_bound() {
    let mut beads = generate::cliques(80, 8, Joint::Links(1), 1);
    beads.class = quiet_mesh_core::Class::new(80, 18, 8, 7);
    let warnings = beads.class_warnings();
    let bounds = [
        "max_diameter of 18",
        "min_degree of 8",
        "max_degree of 7",
        "min_cut of 4",
    ];
    assert_eq!(warnings.len(), bounds.len());
    for (warning, bound) in warnings.iter().zip(bounds) {
        assert!(warning.ends_with(bound), "{warning}");
    }

    let mut canyon = generate::canyon(80, 1).scenario;
    canyon.runs = 3;
    canyon.moves = vec![Move::new(1, 0, Place { x_m: 0.0, y_m: 1e3 })];
    let split = |warning: &String| warning.starts_with("in run 1, the mesh is split");
    assert!(canyon.class_warnings().iter().any(split));
}
