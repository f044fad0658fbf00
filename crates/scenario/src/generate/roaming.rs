//! Rovers anywhere on the floor, as a fence allows.

use std::f64::consts::TAU;

use quiet_mesh_core::{Place, Run, StationId};
use rand::prelude::*;

use super::rng;
use crate::geometry::{rounded, shifted};
use crate::{Move, Scenario};

/// The places that a rover considers before it stays where it is.
pub(super) const TRIES: usize = 60;

/// Puts the rovers that may drive anywhere on the floor, `camp` of them on each spot.
pub fn scatter(scenario: &mut Scenario, camp: usize, seed: u64) {
    let spots = scenario.draw_from_floor(scenario.stations.len(), &mut rng("scatter", seed));

    let rovers = scenario.stations.iter_mut().filter(|it| it.is_free_rover());
    for (nth, rover) in rovers.enumerate() {
        rover.place = rounded(spots[nth / camp.max(1)]);
    }
}

pub(super) fn moves(scenario: &Scenario, share: f64, reach_m: f64, seed: u64) -> Vec<Move> {
    let rng = &mut rng("moves", seed);
    let rovers = scenario.free_rovers();
    let count = (share * rovers.len() as f64).round() as usize;
    let drives = |run: Run| rovers.choose_multiple(rng, count).map(move |&it| (run, it));
    let drives: Vec<_> = (1..scenario.runs).flat_map(drives).collect();
    let floor = scenario.floor();
    let anywhere = floor.draw(drives.len(), rng);
    let drive = |((run, station), drawn): ((Run, StationId), Place)| {
        let home = scenario.station(station).place;
        let place = match reach_m {
            f64::INFINITY => rounded(drawn),
            _ => (0..TRIES)
                .map(|_| within(home, reach_m, rng))
                .find(|&it| floor.contains(it))?,
        };
        Some(Move::new(run, station, place))
    };
    drives.into_iter().zip(anywhere).filter_map(drive).collect()
}

/// A place drawn evenly from a disc.
pub(super) fn within(centre: Place, radius_m: f64, rng: &mut StdRng) -> Place {
    let distance_m = radius_m * rng.random::<f64>().sqrt();
    let drawn = rounded(shifted(centre, distance_m, rng.random_range(0.0..TAU)));
    // Rounding can carry a place on the rim just outside.
    let is_inside = drawn.distance(centre) <= radius_m;
    if is_inside { drawn } else { centre }
}
