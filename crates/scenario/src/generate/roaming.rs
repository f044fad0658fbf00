//! Rovers anywhere on the floor, as a fence allows.

use std::f64::consts::TAU;

use quiet_mesh_core::{Place, Run, StationId};
use rand::prelude::*;

use super::{place, rng};
use crate::{Move, Scenario};

/// The places that a rover considers before it stays where it is.
pub(super) const TRIES: usize = 60;

/// Puts the rovers that may drive anywhere on the floor, `camp` of them on each spot.
pub fn scatter(scenario: &mut Scenario, camp: usize, seed: u64) {
    let spots = scenario.draw_from_floor(scenario.stations.len(), &mut rng("scatter", seed));
    let spots = spots
        .iter()
        .flat_map(|it| std::iter::repeat_n(it, camp.max(1)));
    let rovers = scenario.stations.iter_mut().filter(|it| it.is_free_rover());
    for (rover, spot) in rovers.zip(spots) {
        rover.place = place(spot.x_m, spot.y_m);
    }
}

pub(super) fn moves(scenario: &Scenario, share: f64, reach_m: f64, seed: u64) -> Vec<Move> {
    let rng = &mut rng("moves", seed);
    let mut rovers = scenario.rovers();
    rovers.retain(|&id| scenario.station(id).is_free_rover());
    let count = (share * rovers.len() as f64).round() as usize;
    let drives = |run: Run| rovers.choose_multiple(rng, count).map(move |&it| (run, it));
    let drives: Vec<_> = (1..scenario.runs).flat_map(drives).collect();
    let floor = scenario.floor();
    let anywhere = floor.draw(drives.len(), rng);
    let drive = |((run, station), drawn): ((Run, StationId), Place)| {
        let home = scenario.station(station).place;
        let place = match reach_m {
            f64::INFINITY => place(drawn.x_m, drawn.y_m),
            _ => (0..TRIES)
                .map(|_| within(home, reach_m, rng))
                .find(|&it| floor.contains(it))?,
        };
        Some(Move {
            run,
            station,
            place,
        })
    };
    drives.into_iter().zip(anywhere).filter_map(drive).collect()
}

/// A place drawn evenly from a disc.
pub(super) fn within(centre: Place, radius_m: f64, rng: &mut StdRng) -> Place {
    let distance_m = radius_m * rng.random::<f64>().sqrt();
    let (north, east) = rng.random_range(0.0..TAU).sin_cos();
    let Place { x_m, y_m } = centre;
    let drawn = place(x_m + distance_m * east, y_m + distance_m * north);
    // Rounding can carry a place on the rim just outside.
    let is_inside = drawn.distance(centre) <= radius_m;
    if is_inside { drawn } else { centre }
}
