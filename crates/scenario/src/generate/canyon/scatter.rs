//! Where each rover stands on a canyon's floor.

use std::ops::Range;

use quiet_mesh_core::{Class, Place};
use rand::Rng;
use rand::rngs::StdRng;

use super::density::{self, Stretch};
use crate::Floor;
use crate::generate::{RANGE_M, class};
use crate::geometry::{decimetres, rounded};

/// A thin spot is judged by this many rovers on either side.
const REACH: usize = 24;
/// Nobody but the relay is this close to the middle of a pass, so no link crosses it.
const PASS_HALF_M: f64 = 0.62 * RANGE_M;

/// A position by the floor's own measures.
#[derive(Clone, Copy)]
pub(super) struct Spot {
    pub(super) along_m: f64,
    left_m: f64,
}

impl Spot {
    pub(super) fn place(self, floor: &Floor) -> Place {
        rounded(floor.place(self.along_m, self.left_m))
    }
}

/// One rover anywhere in each share of the floor, in order. Where chance leaves the mesh too thin
/// for its class, the rovers nearby are drawn again with less scatter.
pub(super) fn scatter(
    floor: &Floor,
    stretches: &[Stretch],
    rovers: usize,
    rng: &mut StdRng,
) -> Vec<Spot> {
    let class = class(rovers);
    let mut spots: Vec<Spot> = Vec::new();
    for line in floor.lines() {
        let first = spots.len();
        let on_line = |&rank: &usize| density::along_m(stretches, rank as f64 + 0.5) < line.end;
        let count = (first..rovers).take_while(on_line).count();
        let mut draw = |nth: usize, scatter: f64| {
            let offset = 0.5 + scatter * rng.random_range(-0.5..0.5);
            let along_m = density::along_m(stretches, (first + nth) as f64 + offset);
            let half_m = floor.width_m(along_m) / 2.0;
            Spot {
                along_m: decimetres(along_m).min(line.end - 0.01).max(line.start),
                left_m: decimetres(scatter * rng.random_range(-half_m..half_m)),
            }
        };
        // A branch leans on the rovers at its fork.
        let fork = floor.place(line.start, 0.0);
        let mut places: Vec<Place> = spots.iter().map(|spot| spot.place(floor)).collect();
        places.retain(|it| it.distance(fork) <= RANGE_M);
        let at_fork = places.len();
        let mut own: Vec<Spot> = (0..count).map(|nth| draw(nth, 1.0)).collect();
        let mut scatter = 1.0;
        while count > 0 && scatter > 0.01 {
            gather_ends(&mut own, first == 0);
            places.splice(at_fork.., own.iter().map(|spot| spot.place(floor)));
            let thin: Vec<usize> = (0..count)
                .filter(|nth| is_thin(&places, at_fork + nth, &class))
                .collect();
            if thin.is_empty() {
                break;
            }
            scatter *= 0.95;
            for nth in thin.into_iter().flat_map(|nth| around(nth, 3, count)) {
                own[nth] = draw(nth, scatter);
            }
        }
        spots.extend(own);
    }
    spots
}

/// The rovers at a dead end have neighbours on one side only, so the last six keep together.
fn gather_ends(spots: &mut [Spot], starts_dead: bool) {
    let last = spots.len() - 1;
    let span_m = 0.9 * RANGE_M;
    let first_m = spots[last.min(5)].along_m - span_m;
    for spot in spots.iter_mut().filter(|_| starts_dead) {
        spot.along_m = spot.along_m.max(first_m);
    }
    let last_m = spots[last.saturating_sub(5)].along_m + span_m;
    for spot in spots {
        spot.along_m = spot.along_m.min(last_m);
    }
}

fn around(at: usize, reach: usize, count: usize) -> Range<usize> {
    at.saturating_sub(reach)..count.min(at + reach + 1)
}

/// Whether the rover `at` has too few neighbours, or too few links cross just before it.
fn is_thin(places: &[Place], at: usize, class: &Class) -> bool {
    let near = around(at, REACH, places.len());
    let linked = |from: usize, to: Range<usize>| {
        to.filter(|&to| to != from && places[from].distance(places[to]) <= RANGE_M)
            .count()
    };
    let crossing: usize = (near.start..at)
        .map(|before| linked(before, at..near.end))
        .sum();
    linked(at, near) < class.min_degree || (at > 0 && crossing < class.min_cut)
}

/// Leaves one rover at `middle_m`, and draws the others back to the mouths of a narrow pass.
pub(super) fn clear_pass(spots: &mut [Spot], middle_m: f64) {
    let away_m = |spot: &Spot| (spot.along_m - middle_m).abs();
    let relay = (0..spots.len()).min_by(|&a, &b| away_m(&spots[a]).total_cmp(&away_m(&spots[b])));
    let is_near = |spot: &&mut Spot| away_m(spot) < 2.0 * PASS_HALF_M;
    for spot in spots.iter_mut().filter(is_near) {
        let from_middle_m = spot.along_m - middle_m;
        spot.along_m = middle_m
            + PASS_HALF_M.copysign(from_middle_m)
            + from_middle_m.powi(3) / (8.0 * PASS_HALF_M.powi(2));
        spot.left_m = spot.left_m.clamp(-50.0, 50.0);
    }
    spots[relay.expect("a canyon has a rover")] = Spot {
        along_m: middle_m,
        left_m: 0.0,
    };
}

/// Moves every other rover of a camp into three files that reach `out_m` from the centre line.
pub(super) fn spread_camp(spots: &mut [Spot], camp: &Stretch, out_m: f64, rng: &mut StdRng) {
    let campers = spots
        .iter_mut()
        .filter(|spot| camp.span.contains(&spot.along_m));
    let movers: Vec<&mut Spot> = campers.step_by(2).collect();
    let rows = movers.len().div_ceil(3) as f64;
    for (nth, spot) in movers.into_iter().enumerate() {
        spot.along_m =
            camp.middle_m() + 80.0 * ((nth % 3) as f64 - 1.0) + rng.random_range(-20.0..20.0);
        spot.left_m = out_m * (1.0 - (nth / 3) as f64 / rows);
    }
}
