//! The fence's placer, judged by the core's rule on draws that it has not seen.

use std::sync::LazyLock;

use quiet_mesh_core::fence::{Design, Fence, Station};
use quiet_mesh_core::{Ground, Place};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_scenario::generate::class;
use quiet_mesh_scenario::placer::{Aim, Disaster, Laid, Terrain, Trial};
use rand::prelude::*;

use crate::{ground, rectangle, straight};

const FIVE_DOWN: Trial = Trial {
    down_share: 0.05,
    disaster: None,
    laid_within_m: 5.0,
    layings: 60,
    seed: 7,
};

fn lay(terrain: &Terrain) -> Laid {
    terrain.lay(Design::default(), &Aim::default()).unwrap()
}

fn keeping(fence: &Fence, keep: impl Fn(Place, Option<u8>) -> bool) -> Fence {
    let mut fence = fence.clone();
    fence.stations.retain(|it| keep(it.place(), it.colour));
    fence
}

fn open(ground: &Ground) -> Terrain {
    Terrain::new(Some(ground), &[], &[])
}

fn winding() -> Terrain {
    open(&crate::winding(160, |_| ()).ground())
}

/// The usual design or aim, after a change.
fn usual<T: Default>(change: impl FnOnce(&mut T)) -> T {
    let mut it = T::default();
    change(&mut it);
    it
}

/// Six kilometres.
pub static WINDING: LazyLock<Laid> =
    LazyLock::new(|| winding().lay(Design::default(), &thinnest()).unwrap());

/// Twelve colours, and no bad batch, need the fewest guards.
fn thinnest() -> Aim {
    Aim {
        colours: 12..=32,
        ..Aim::bearing(0.05)
    }
}

#[test]
fn a_winding_floor_is_served_by_seven_stations_a_kilometre_and_its_ends() {
    let (terrain, fence) = (winding(), &WINDING.fence);
    assert!(WINDING.meets_aim);
    assert!(fence.stations.len() <= 42 + 14, "{}", fence.stations.len());
    assert_eq!(fence.colours(), 12);
    let verdict = terrain.try_fence(fence, &FIVE_DOWN);
    assert!(verdict.joined_share > 0.989, "{verdict:?}");

    let thinned = keeping(fence, |_, colour| colour.is_some_and(|it| it % 2 == 0));
    assert!(terrain.try_fence(&thinned, &FIVE_DOWN).served_share < 0.9);
}

/// Three stations that must all fail give 1.9, as a relay and its two spares did.
#[test]
fn lost_power_seldom_bares_a_post_on_a_narrow_floor_a_wide_one_or_a_basin() {
    let area = |corner| Terrain::new(None, &[rectangle([0.0; 2], corner)], &[]);
    for terrain in [area([2_500.0, 300.0]), area([800.0; 2])] {
        let exposure = terrain.exposure(&lay(&terrain).fence, 1.0);
        assert!(
            exposure.bared < 0.1 && exposure.alone < 0.002,
            "{exposure:?}"
        );
    }
    assert!(winding().exposure(&WINDING.fence, 1.0).bared < 0.1);
}

#[test]
fn a_single_deaf_post_hears_rovers_alone_only_once_callers_are_gone_too() {
    let fence = lay(&winding()).fence;
    let sparse = winding()
        .lay(Design::default(), &Aim::bearing(0.01))
        .unwrap();
    for fence in [&fence, &WINDING.fence, &sparse.fence] {
        let [deaf, deafer] = [0.9, 0.8].map(|it| winding().exposure(fence, it));
        // A cell in which two deaths are enough would add 0.75.
        assert!(
            deaf.alone < 0.02 && deafer.alone < 0.75,
            "{deaf:?}, {deafer:?}"
        );
    }
    let mut control = WINDING.fence.clone();
    control.design.callers = 0;
    assert!(winding().exposure(&control, 0.8).alone > 0.75);
}

#[test]
fn the_floor_that_is_named_as_unserved_is_the_floor_that_trials_miss() {
    let terrain = open(&straight(0.0, 2_000.0));
    let whole = lay(&terrain).fence;
    let all_up = Trial {
        down_share: 0.0,
        laid_within_m: 0.0,
        ..FIVE_DOWN
    };
    assert_eq!(terrain.unserved(&whole).area_m2(), 0.0);
    assert_eq!(terrain.try_fence(&whole, &all_up).served_share, 1.0);

    let gapped = keeping(&whole, |place, _| !(600.0..1_400.0).contains(&place.x_m));
    let named = terrain.unserved(&gapped).area_m2() / 208_000.0;
    let missed = 1.0 - terrain.try_fence(&gapped, &all_up).served_share;
    assert!(
        named > 0.1 && (named - missed).abs() < 0.01,
        "{named} against {missed}"
    );
}

#[test]
fn the_same_ground_gets_the_same_fence() {
    let terrain = open(&ground(&[&[[0.0, 0.0], [300.0, 40.0]]]));
    let laid = lay(&terrain);
    assert!(laid.meets_aim);
    assert_eq!(laid.fence, lay(&terrain).fence);
}

#[test]
fn guards_carry_the_network_past_a_rockfall_or_a_flood() {
    let breaks = |fence: &Fence, disaster| {
        let trial = Trial {
            disaster: Some(disaster),
            layings: 30,
            ..FIVE_DOWN
        };
        winding().try_fence(fence, &trial).break_chance
    };
    let plain = winding().lay(Design::reference(2), &Aim::bearing(0.05));
    let plain = plain.unwrap().fence;
    assert!(breaks(&plain, Disaster::Rockfall(1_000.0)) < 0.002);
    assert!(breaks(&plain, Disaster::Flood(1_500.0)) < 0.002);

    // The usual fence has a third of those guards, so it matters where they stand.
    let aim = Aim {
        disasters: Vec::new(),
        ..thinnest()
    };
    let heedless = winding().lay(Design::default(), &aim).unwrap().fence;
    let floods = [&WINDING.fence, &heedless].map(|it| breaks(it, Disaster::Flood(1_500.0)));
    assert!(floods[0] < 0.005 && floods[1] > 0.01, "{floods:?}");
    // With k = 1 none is added against deaf posts.
    let thin = winding().lay(
        Design {
            k: 1,
            ..Design::default()
        },
        &thinnest(),
    );
    assert!(breaks(&thin.unwrap().fence, Disaster::Flood(1_500.0)) < 0.03);
    assert!(breaks(&WINDING.fence, Disaster::Rockfall(1_000.0)) < 0.002);
}

#[test]
fn a_loop_with_a_branch_a_camp_and_a_keep_out_area_is_served() {
    let ring = [
        [0.0, 0.0],
        [900.0, 0.0],
        [900.0, 700.0],
        [0.0, 700.0],
        [0.0, 0.0],
    ];
    let ground = ground(&[&ring, &[[900.0, 0.0], [2_000.0, -200.0]]]);
    let camp = [rectangle([1_800.0, -400.0], [2_200.0, 0.0])];
    let cliff = [rectangle([300.0, -900.0], [1_000.0, 80.0])];
    let is_on_cliff =
        |it: Place, _| (295.0..1_005.0).contains(&it.x_m) && (-905.0..85.0).contains(&it.y_m);
    let laid = lay(&Terrain::new(Some(&ground), &camp, &cliff));
    assert!(laid.meets_aim, "{:?}", laid.verdict);
    assert_eq!(keeping(&laid.fence, is_on_cliff).stations, []);

    let heedless = lay(&Terrain::new(Some(&ground), &camp, &[]));
    assert_ne!(keeping(&heedless.fence, is_on_cliff).stations, []);
}

#[test]
fn floor_that_no_listener_can_reach_is_named_and_the_rest_is_served() {
    let ground = straight(0.0, 2_500.0);
    let lake = [rectangle([900.0, -350.0], [1_600.0, 350.0])];
    let laid = lay(&Terrain::new(Some(&ground), &[], &lake));
    assert!(!laid.meets_aim && laid.unserved.area_m2() > 20_000.0);
    let mut corners = laid.unserved.outlines().flatten();
    assert!(corners.all(|it| (1_050.0..1_450.0).contains(&it.x_m)));
    let count = laid.fence.stations.len();
    assert!(count < 50, "{count}");
}

#[test]
fn floors_that_lie_apart_are_joined_round_what_lies_between() {
    let ground = ground(&[
        &[[0.0, 0.0], [400.0, 0.0]],
        &[[8_000.0, 0.0], [8_400.0, 0.0]],
    ]);
    let lake = [rectangle([3_000.0, -2_000.0], [5_000.0, 1_500.0])];
    let terrain = Terrain::new(Some(&ground), &[], &lake);
    let laid = lay(&terrain);
    assert!(laid.meets_aim);
    assert!(terrain.try_fence(&laid.fence, &FIVE_DOWN).break_chance < 0.01);
    let between = keeping(&laid.fence, |it, _| (3_000.0..5_000.0).contains(&it.x_m));
    let drowned = keeping(&between, |it, _| (-2_000.0..1_500.0).contains(&it.y_m));
    assert_eq!(drowned.stations, []);

    let unbridged = keeping(&laid.fence, |it, _| !(3_000.0..5_000.0).contains(&it.x_m));
    assert!(terrain.try_fence(&unbridged, &FIVE_DOWN).joined_share < 0.6);
}

#[test]
fn a_basin_takes_more_colours_only_if_it_may() {
    let basin = Terrain::new(None, &[rectangle([0.0, 0.0], [1_000.0, 1_000.0])], &[]);
    let lay = |colours| basin.lay(Design::default(), &usual::<Aim>(|it| it.colours = colours));
    assert!(lay(2..=2).unwrap_err().to_string().contains("more colours"));
    let enough = lay(2..=32).unwrap();
    assert!(enough.meets_aim && enough.fence.colours() > 2);
}

#[test]
fn a_shorter_reach_or_a_listener_that_does_not_muffle_costs_stations() {
    let terrain = open(&straight(0.0, 3_000.0));
    let short = Design {
        reach_m: 750.0,
        step_db: 1.0,
        ..Design::reference(2)
    };
    let counts = [Design::default(), Design::reference(2), short].map(|design| {
        let laid = terrain.lay(design, &Aim::bearing(0.05)).unwrap();
        assert!(laid.meets_aim, "{design:?}");
        laid.fence.stations.len()
    });
    assert!(counts.is_sorted_by(|a, b| a < b), "{counts:?}");
}

#[test]
fn mending_adds_only_what_is_missing_and_moves_nothing() {
    let mend = |fence: &Fence| winding().mend(fence, &thinnest()).unwrap();
    assert_eq!(mend(&WINDING.fence).fence, WINDING.fence);

    let damaged = keeping(&WINDING.fence, |it, _| {
        !(2_000.0..2_700.0).contains(&it.x_m)
    });
    assert!(winding().unserved(&damaged).area_m2() > 0.0);
    let mended = mend(&damaged);
    assert!(mended.meets_aim && mended.fence.stations.starts_with(&damaged.stations));
    assert!(mended.fence.stations.len() <= WINDING.fence.stations.len() + 6);
}

#[test]
fn what_cannot_be_laid_is_refused_with_the_reason() {
    let refuses = |terrain: Terrain, design, aim, words| {
        let why = terrain.lay(design, &aim).unwrap_err().to_string();
        assert!(why.contains(words), "{why}");
    };
    let plain = |length_m| open(&straight(0.0, length_m));
    let (design, aim) = (Design::default(), Aim::default);
    refuses(Terrain::new(None, &[], &[]), design, aim(), "no floor");
    let bare = usual::<Design>(|it| (it.callers, it.muffle, it.backoff) = (0, 0, 0));
    refuses(plain(1e2), bare, aim(), "half of the floor");
    let lake = [rectangle([-900.0; 2], [900.0; 2])];
    let drowned = Terrain::new(Some(&straight(0.0, 100.0)), &[], &lake);
    refuses(drowned, design, aim(), "keep-out");
    refuses(plain(9e6), design, aim(), "roster");
    let unsound = usual::<Design>(|it| it.reach_m = f64::NAN);
    refuses(plain(1e3), unsound, aim(), "reach_m");
    let colourless = usual::<Aim>(|it| it.colours = 0..=4);
    refuses(plain(1e3), design, colourless, "colours");
    let perfect = usual::<Aim>(|it| it.served_share = 1.0);
    refuses(plain(1e3), design, perfect, "99.9%");
}

/// Twelve kilometres, with the default fence. Its row is sparse, as no small floor's is.
fn long_canyon(seed: u64) -> Scenario {
    let recipe = crate::winding(320, |it| it.ground_seed = seed);
    let mut scenario = Scenario::new(class(320), 250.0, vec![Default::default(); 320]);
    scenario.set_ground(Some(recipe.ground()));
    scenario.lay_fence().unwrap();
    scenario
}

#[test]
fn the_ends_of_a_long_floor_have_two_listeners_and_stay_hidden_however_a_crew_lays_them() {
    let rng = &mut StdRng::seed_from_u64(1);
    for scenario in [2, 4].map(long_canyon) {
        let (terrain, fence) = (scenario.terrain(), scenario.fence().unwrap());
        let mut floor = scenario.draw_from_floor(2_000, rng);
        floor.sort_by(|a, b| a.x_m.total_cmp(&b.x_m));
        for end in [floor[0], floor[floor.len() - 1]] {
            let near = keeping(&fence, |at, it| it.is_some() && at.distance(end) < 188.0);
            assert!(near.stations.len() >= 2, "{:?}", near.stations);
        }
        for _ in 0..12 {
            let mut laid = fence.clone();
            for it in &mut laid.stations {
                let [x_m, y_m] =
                    [it.place().x_m, it.place().y_m].map(|m| m + rng.random_range(-3.5..3.5));
                *it = Station::new(it.id, Place { x_m, y_m }, it.colour);
            }
            assert_eq!(terrain.leak(&laid), None);
        }
    }
}

/// The limit is that for ordinary posts.
#[test]
#[should_panic(expected = "times in 300 runs")]
fn known_issue_lost_power_bares_no_rover_to_posts_that_hear_a_fifth_less_far() {
    let times = winding().exposure(&WINDING.fence, 0.8).bared;
    assert!(times < 0.1, "they are bared {times} times in 300 runs");
}
