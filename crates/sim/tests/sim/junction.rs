//! Floor on which the turns of two relays collide.

use quiet_mesh_core::{Direction, FenceMap, Ground, GroundPoint, Place};
use quiet_mesh_scenario::{FenceLayout, Scenario, generate};

use crate::fence::{counted, fleet, without_spares};

/// Two canyons of 1.5 km cross, and five rovers stand in the northern arm.
fn cross() -> Scenario {
    let arm = |nth: u32| {
        let (north, east) = (1.57 * f64::from(nth)).sin_cos();
        let point = |step: u32| GroundPoint {
            place: Place {
                x_m: (500.0 * f64::from(step) * east).round() / 10.0,
                y_m: (500.0 * f64::from(step) * north).round() / 10.0,
            },
            width_m: 100.0,
        };
        (0..=15).map(point).collect()
    };
    let places = [90.0, 120.0, 150.0, 180.0, 210.0].map(|y_m| Place { x_m: 0.0, y_m });
    let mut scenario = Scenario::new(generate::class(places.len()), 250.0, places);
    let lines = (0..4).map(arm).collect();
    scenario.set_ground(Some(Ground { lines }));
    scenario.lay_fence(FenceLayout::Floor).unwrap();
    scenario.staff_spares().unwrap();
    scenario
}

fn hears_turn(map: &FenceMap, place: Place, relay: usize) -> bool {
    let turn = |it| map.turn(it, Direction::Outward);
    let mut others = (0..map.shape().relays).filter(|&it| it != relay);
    !others.any(|it| turn(it) == turn(relay) && map.place(it).distance(place) <= 250.0)
}

#[test]
fn rovers_are_counted_where_they_hear_the_turn_of_none_of_their_listeners() {
    let spared = cross();
    for scenario in [without_spares(spared.clone()), spared] {
        let map = scenario.fence_map().unwrap().unwrap();
        assert_eq!(scenario.unserved(&map), []);
        for place in scenario.stations[..5].iter().map(|it| it.place) {
            let is_of_use =
                |it| map.serves(it, place, 0.0, |_| true) && hears_turn(&map, place, it);
            assert!(!map.listeners_for(place).into_iter().any(is_of_use));
        }
        let decision = counted(&mut fleet(&scenario), &scenario.rovers());
        assert_eq!(decision.excluded, [0; 0]);
    }
}
