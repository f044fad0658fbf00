//! The fence's rule.

mod fence;
mod hiding;
mod link_estimate;
mod relay_scheduler;
mod upkeep;

use quiet_mesh_core::Place;
use quiet_mesh_core::fence::{Design, Fence, Station};

/// Listeners along 6 km of a floor that swings `swing_m` to each side, and a row of guards off each.
fn rows(design: Design, colours: u8, guards_m: f64, swing_m: f64) -> Fence {
    let place = |x_m: f64, off_m: f64| Place {
        x_m,
        y_m: off_m + swing_m * (x_m / 700.0).sin(),
    };
    let listeners = (0..28).map(|nth| (place(215.0 * f64::from(nth), 0.0), Some(nth % colours)));
    let guards = (-2..(13_000.0 / guards_m) as i32).map(|nth| {
        let off_m = if nth % 2 == 0 { 680.0 } else { -680.0 };
        (place(guards_m / 2.0 * f64::from(nth), off_m), None)
    });
    let stations = listeners.chain(guards).zip(0..);
    Fence::new(
        design,
        Vec::from_iter(stations.map(|((at, colour), id)| Station::new(id, at, colour))),
    )
}
