//! Which of the floor a fence serves.

use std::f64::consts::SQRT_2;

use geo::Coord;
use quiet_mesh_core::{FenceCells, Place, Run, StationId};
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;

use super::outline::{self, Outline, coord, place};
use crate::Scenario;

/// Floor that is not served is reported in squares about this many ranges across.
const PATCH: f64 = 0.06;
/// A square this small that cannot be proved served counts as not served.
const FINEST: f64 = 0.001;

/// A square of floor with a place from which a rover may not be able to speak.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Unserved {
    /// That place.
    pub place: Place,
    /// The square's area.
    pub area_m2: f64,
}

/// Whether every fix within `radius_m` of `centre` may speak to some one listener.
pub(super) fn serves(
    cells: &FenceCells,
    centre: Place,
    radius_m: f64,
    is_up: impl Fn(usize) -> bool,
) -> bool {
    let mut listeners = cells.listeners_for(centre).into_iter();
    listeners.any(|it| cells.serves(it, centre, radius_m, &is_up))
}

/// The relays without any one of which a rover at `place` could no longer speak.
pub(super) fn needed_at(cells: &FenceCells, place: Place) -> Vec<usize> {
    let mut listeners = cells.listeners_for(place);
    listeners.retain(|&it| cells.serves(it, place, 0.0, |_| true));
    let cell = listeners
        .iter()
        .take(1)
        .flat_map(|&it| cells.guards(it).iter().copied().chain([it]));
    let is_needed = |&down: &usize| {
        !(listeners.iter()).any(|&listener| cells.serves(listener, place, 0.0, |it| it != down))
    };
    cell.filter(is_needed).collect()
}

/// Cuts the floor into squares until the gate's own rule proves each one served, for every fix
/// that a rover in it could have, and returns those for which it fails.
pub(super) fn unserved(cells: &FenceCells, floor: &Outline) -> Vec<Unserved> {
    floor.bounds().map_or(Vec::new(), |bounds| {
        let side_m = bounds.width().max(bounds.height()) + 2.0 * cells.fence().fix_error_m;
        unserved_in(cells, floor, place(bounds.center()), side_m)
    })
}

fn unserved_in(cells: &FenceCells, floor: &Outline, centre: Place, side_m: f64) -> Vec<Unserved> {
    let (fence, radius_m) = (cells.fence(), side_m / SQRT_2);
    let nearest = floor.nearest(centre);
    let Some(place) = nearest.filter(|it| it.distance(centre) <= radius_m + fence.fix_error_m)
    else {
        return Vec::new();
    };
    let side = side_m / fence.range_m;
    if side < 0.5 && serves(cells, centre, radius_m, |_| true) {
        return Vec::new();
    }
    let is_fix = place.distance(centre) <= fence.fix_error_m;
    if side < FINEST || (side < PATCH && is_fix && !serves(cells, centre, 0.0, |_| true)) {
        let area_m2 = side_m * side_m;
        return vec![Unserved {
            place: centre,
            area_m2,
        }];
    }
    let quarters = [(-1.0, -1.0), (-1.0, 1.0), (1.0, -1.0), (1.0, 1.0)].into_par_iter();
    let quarter = |toward: (f64, f64)| {
        let middle = coord(centre) + Coord::from(toward) * side_m / 4.0;
        unserved_in(cells, floor, outline::place(middle), side_m / 2.0)
    };
    quarters.flat_map_iter(quarter).collect()
}

impl Scenario {
    /// The floor that `cells` do not serve with all relays up. Nothing is sampled: an empty
    /// list proves that a rover may speak from anywhere on the floor, whatever its fix's error.
    pub fn unserved(&self, cells: &FenceCells) -> Vec<Unserved> {
        unserved(cells, &self.floor())
    }

    /// Each rover, with a run, that stands or drives where it could speak to no listener.
    pub(crate) fn unserved_rovers(&self) -> Vec<(Run, StationId)> {
        let Some(cells) = self.fence().and_then(|it| FenceCells::new(it).ok()) else {
            return Vec::new();
        };
        let starts = (0..).zip(&self.stations).map(|(id, it)| (0, id, it.place));
        let moves = self.moves.iter().map(|it| (it.run, it.station, it.place));
        let is_unserved = |&(_, id, place): &(Run, StationId, Place)| {
            self.stations[usize::from(id)].is_free_rover() && !serves(&cells, place, 0.0, |_| true)
        };
        let found = starts.chain(moves).filter(is_unserved);
        found.map(|(run, id, _)| (run, id)).collect()
    }

    /// The area of the ground's floor and of the areas, in square metres.
    pub fn floor_m2(&self) -> f64 {
        self.floor().area_m2()
    }

    /// Places drawn evenly from the floor, or none if there is no floor.
    pub fn draw_from_floor(&self, count: usize, rng: &mut impl Rng) -> Vec<Place> {
        self.floor().draw(count, rng)
    }
}
