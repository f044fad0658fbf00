//! The rest of the map, and fences that are refused.

use quiet_mesh_core::{
    Direction, FULL_RANGE, Fence, FenceError, FenceMap, FleetError, PATH_LOSS_EXPONENT, Place,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{fleet, hairpin, towards};

fn straight(range_m: f64) -> Fence {
    Fence::straight(12.0 * range_m, range_m, 0)
}

fn is_served(map: &FenceMap, fix: Place, is_up: impl Fn(usize) -> bool) -> bool {
    (map.listeners_for(fix).into_iter()).any(|it| map.speaking_range(it, fix, &is_up).is_some())
}

#[test]
fn the_floor_is_served_at_any_range_with_any_one_relay_down() {
    for range_m in [20.0, 250.0, 4_000.0] {
        let map = FenceMap::new(straight(range_m), 1).unwrap();
        for (east, north) in (100..140).flat_map(|it| (-4..=4).map(move |north| (it, north))) {
            let [x_m, y_m] = [east, north].map(|it| f64::from(it) * range_m / 20.0);
            for down in 0..map.shape().relays {
                assert!(is_served(&map, Place { x_m, y_m }, |it| it != down));
            }
            assert!(!is_served(&map, Place { x_m, y_m }, |it| map
                .colour(it)
                .is_some()));
            assert!(!is_served(&map, Place { x_m, y_m }, |it| map
                .colour(it)
                .is_none()));
        }
    }
}

#[test]
fn a_disc_is_served_only_if_every_fix_in_it_is() {
    let (map, mut rng) = (
        FenceMap::new(hairpin(), 1).unwrap(),
        SmallRng::seed_from_u64(2),
    );
    let mut served = 0;
    for _ in 0..20_000 {
        let centre = towards(Place::default(), rng.random(), rng.random_range(0.0..600.0));
        let (radius_m, down) = (
            rng.random_range(0.0..40.0),
            rng.random_range(0..map.shape().relays),
        );
        for listener in map.listeners_for(centre) {
            if map.serves(listener, centre, radius_m, |it| it != down) {
                let fix = towards(centre, rng.random(), radius_m);
                assert!(map.speaking_range(listener, fix, |it| it != down).is_some());
                served += 1;
            }
        }
    }
    assert!(served > 10_000);
}

#[test]
fn any_relay_that_a_rover_hears_reports_on_all_its_guards() {
    let (map, mut rng) = (
        FenceMap::new(hairpin(), 1).unwrap(),
        SmallRng::seed_from_u64(3),
    );
    for _ in 0..2_000 {
        let fix = towards(Place::default(), rng.random(), rng.random_range(0.0..900.0));
        let heard = (0..map.shape().relays).filter(|&it| map.place(it).distance(fix) <= 255.0);
        for relay in heard {
            assert!(map.within_reach(fix).contains(&relay));
            for listener in map.listeners_for(fix) {
                let mut needed = map.guards(listener).iter().chain([&listener]);
                assert!(needed.all(|it| map.near(relay).contains(it)));
            }
        }
    }
}

#[test]
fn nothing_is_sent_under_the_lowest_power() {
    let map = FenceMap::new(
        Fence {
            power_span_db: 12.0,
            ..hairpin()
        },
        1,
    )
    .unwrap();
    let lowest = f64::from(FULL_RANGE) * 10_f64.powf(-1.2 / PATH_LOSS_EXPONENT);
    let mut ranges = Vec::new();
    for relay in 0..map.shape().relays {
        ranges.extend((0..map.colours()).map(|colour| map.cover(relay, colour)));
        ranges.extend([map.call(relay), map.echo(relay)]);
        ranges.extend(map.speaking_range(relay, map.place(relay), |_| true));
    }
    let least = ranges.into_iter().filter(|&it| it > 0).min().unwrap();
    assert!((lowest..lowest + 3.0).contains(&least.into()));
}

/// Stations that differ here cannot work together, so a change needs an upgrade step.
#[test]
fn every_machine_computes_the_same_map() {
    let map = FenceMap::new(Fence::straight(1_000.0, 250.0, 0), 1).unwrap();
    let digits = |of: &dyn Fn(usize) -> Option<usize>| -> String {
        (0..map.shape().relays)
            .filter_map(of)
            .map(|it| it.to_string())
            .collect()
    };
    assert_eq!(
        digits(&|it| Some(map.turn(it, Direction::Outward))),
        "1305627345120635724610523670"
    );
    assert_eq!(digits(&|it| map.colour(it)), "0123012301");
    assert_eq!(
        [map.call(12), map.echo(12), map.cover(13, 0)],
        [28_370, 61_120, 53_159]
    );
}

#[test]
fn the_fence_is_in_the_fingerprint_and_must_match_the_roster() {
    let changed = |change: fn(&mut Fence)| {
        let mut fence = straight(250.0);
        change(&mut fence);
        fleet(fence, 3).map(|it| it.fingerprint())
    };
    assert_eq!(changed(|_| ()).unwrap(), changed(|_| ()).unwrap());
    assert_ne!(
        changed(|_| ()).unwrap(),
        changed(|it| it.relays[0].place.x_m += 0.1).unwrap()
    );
    assert!(matches!(
        changed(|it| it.relays[0].id = 999),
        Err(FleetError::NotARelay(999))
    ));
    let to_a_rover = |it: &mut Fence| it.relays[0].id = it.relays.len() as u16;
    assert!(matches!(changed(to_a_rover), Err(FleetError::NotARelay(0))));
}

#[test]
fn a_fence_that_cannot_work_is_refused() {
    let refusal = |change: fn(&mut Fence)| {
        let mut fence = straight(250.0);
        change(&mut fence);
        FenceMap::new(fence, 1).err()
    };
    assert!(matches!(
        refusal(|it| it.range_m = f64::NAN),
        Some(FenceError::Figure { key: "range_m", .. })
    ));
    assert!(matches!(
        refusal(|it| it.relays.clear()),
        Some(FenceError::Figure { key: "relays", .. })
    ));
    assert_eq!(
        refusal(|it| it.relays[3].place.y_m = f64::NAN),
        Some(FenceError::Place(3))
    );
    assert_eq!(
        refusal(|it| it.relays[3].id = 4),
        Some(FenceError::Twice(4))
    );
    assert_eq!(
        refusal(|it| it.relays[3].place.y_m = 900.0),
        Some(FenceError::Broken(0, 3))
    );
    assert_eq!(
        refusal(|it| it.relays.truncate(3)),
        Some(FenceError::NoListener)
    );
    let crowd = |it: &mut Fence| {
        *it = Fence::straight(30_000.0, 250.0, 0);
        it.relays
            .iter_mut()
            .for_each(|it| it.place = Place::default());
    };
    assert_eq!(refusal(crowd), Some(FenceError::Crowded(0)));
    assert_eq!(refusal(|it| it.relays = vec![it.relays[4]]), None);
    assert_eq!(
        refusal(|it| it
            .relays
            .iter_mut()
            .for_each(|it| it.place = Place::default())),
        None
    );
}

#[test]
fn recalled_turns_give_the_same_map_and_foreign_ones_are_searched_anew() {
    let [map, other] = [hairpin(), straight(250.0)].map(|it| FenceMap::new(it, 1).unwrap());
    let turns = |map: &FenceMap| serde_json::to_value(map.found_turns()).unwrap();
    let recall =
        |found| FenceMap::recalling(hairpin(), 1, serde_json::from_value(found).unwrap()).unwrap();
    let mut changed = turns(&map);
    changed["crossing"] = 999.into();
    assert_eq!(
        turns(&recall(changed.clone())),
        changed,
        "it did not search"
    );
    changed["layout"] = b"frames 1".to_vec().into();
    for found in [turns(&map), turns(&other), changed] {
        let again = recall(found);
        assert_eq!((again.shape(), turns(&again)), (map.shape(), turns(&map)));
        assert!((0..map.shape().relays).all(|it| again.links(it) == map.links(it)));
    }
}
