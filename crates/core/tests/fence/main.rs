//! What follows from a fence, checked against distances alone.

mod hiding;
mod map;
mod spares;
mod turns;
mod upkeep;

use std::f64::consts::TAU;
use std::sync::Arc;

use quiet_mesh_core::FenceDuty::{Guard, Listener};
use quiet_mesh_core::{Census, Class, Fence, FenceMap, FenceRelay, Fleet, FleetError, Place, Role};

fn towards(from: Place, turns: f64, distance_m: f64) -> Place {
    let (north, east) = (TAU * turns).sin_cos();
    Place {
        x_m: from.x_m + distance_m * east,
        y_m: from.y_m + distance_m * north,
    }
}

/// Rows along a bend whose arms are 400 m apart, so that its inner guards serve both.
fn hairpin() -> Fence {
    let mut fence = Fence::empty(250.0);
    let rows = [
        (40.0, Guard, 0.0),
        (150.0, Listener, 0.5),
        (250.0, Listener, 0.0),
        (360.0, Guard, 0.5),
    ];
    for (radius_m, duty, stagger) in rows {
        let (arm_m, bend_m) = (900.0, TAU / 2.0 * radius_m);
        let stops = (0..).map(|nth| (f64::from(nth) + stagger) * 230.0 - arm_m);
        for along_m in stops.take_while(|&it| it < bend_m + arm_m) {
            let round_m = along_m.clamp(0.0, bend_m);
            let mut place = towards(Place::default(), round_m / bend_m / 2.0 - 0.25, radius_m);
            place.x_m -= (along_m - round_m).abs();
            let id = fence.relays.len() as u16;
            fence.relays.push(FenceRelay { id, place, duty });
        }
    }
    fence
}

/// A fleet of the fence's relays, and then `rovers`.
fn fleet(fence: Fence, rovers: usize) -> Result<Arc<Fleet>, FleetError> {
    let roles = [
        vec![Role::Relay; fence.relays.len()],
        vec![Role::Rover; rovers],
    ]
    .concat();
    let map = Arc::new(FenceMap::new(fence, 1).unwrap());
    Fleet::fenced(
        Class::new(roles.len(), 10, 1, 40),
        0,
        roles,
        Arc::new(Census),
        map,
    )
}
