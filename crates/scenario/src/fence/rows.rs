//! The rows of a fence, which follow the contours of the floor.

use geo::{
    BooleanOps, BoundingRect, Buffer, Coord, Densify, Euclidean, LineString, MultiLineString,
    MultiPolygon, Simplify,
};
use quiet_mesh_core::{Ground, GroundPoint, Place};
use rayon::prelude::*;
use rstar::RTree;

use super::{FenceDuty, FenceLayout, Stop};
use crate::Scenario;
use crate::floor::joined;
use crate::outline::{coord, place, polygons};

/// Relays of a row are at most this share of their range apart. The rest is for the crew's errors.
pub(super) const SPACING: f64 = 0.952;
/// A relay adds too little within this many ranges of another.
pub(super) const CROWD: f64 = 0.3;
/// A row is walked in steps of this many ranges.
const STEP: f64 = 0.004;
/// A row takes one more relay if that moves its others this many ranges in all further into the
/// gaps of the other rows. Rows drift against each other in every bend.
const RELAY_PRICE: f64 = 3.0;

/// The spacings of [closer](Pattern::ever_closer) rows, in the terms of [`SPACING`].
const CLOSER: [f64; 3] = [0.77, 0.7, 0.63];
/// Their guards' least distance from the rim, in ranges.
const CLOSER_OUTSIDE: f64 = 0.6;

/// The distances of a layout, in metres.
#[derive(Clone, Copy)]
pub(super) struct Pattern {
    /// From the rim to the outermost ring of listeners.
    first_inset_m: f64,
    /// From one ring of listeners to the next.
    inward_m: f64,
    listener_spacing_m: f64,
    /// From the rim to the guards.
    outside_m: f64,
    guard_spacing_m: f64,
    /// Whether listeners stand on the centre lines too.
    down_the_middle: bool,
    /// A narrower floor is fenced as if it were this wide.
    least_width_m: f64,
}

impl Pattern {
    fn usual(layout: FenceLayout, scenario: &Scenario) -> Self {
        let (range_m, relay_range_m) = (scenario.range_m, scenario.relay_range_m());
        let on_masts = relay_range_m >= 1.5 * range_m;
        let reach = relay_range_m.min(2.0 * range_m) / range_m;
        let (first_inset, listener_spacing, outside, guard_spacing) = match (layout, on_masts) {
            (FenceLayout::Sides, false) => (0.0, SPACING, 0.44, SPACING * reach),
            (FenceLayout::Floor, false) => (0.3, 0.904, 0.42, 0.904 * reach),
            (FenceLayout::Sides, true) => {
                (0.0, SPACING * reach.min(1.4), 0.5 * reach, SPACING * reach)
            }
            (FenceLayout::Floor, true) => (0.3, 0.82, 0.5 * reach, SPACING * reach),
        };
        Pattern {
            first_inset_m: first_inset * range_m,
            inward_m: 0.48 * range_m,
            listener_spacing_m: listener_spacing * range_m,
            outside_m: outside * range_m,
            guard_spacing_m: guard_spacing * range_m,
            down_the_middle: first_inset > 0.0,
            least_width_m: 0.4 * range_m,
        }
    }

    /// A layout's usual rows, and then closer ones. A cover ends short of its listener by the survey's
    /// error and up to a step of power, so the usual rows may leave no guard to stand in for another.
    pub(super) fn ever_closer(layout: FenceLayout, scenario: &Scenario) -> Vec<Self> {
        let (usual, range_m) = (Pattern::usual(layout, scenario), scenario.range_m);
        let closer = CLOSER.map(|spacing| Pattern {
            listener_spacing_m: usual.listener_spacing_m * spacing / SPACING,
            guard_spacing_m: usual.guard_spacing_m * spacing / SPACING,
            outside_m: usual.outside_m.max(CLOSER_OUTSIDE * range_m),
            ..usual
        });
        // The survey must prove each link of a row, wherever in their tolerance its ends are built.
        let longest_m = SPACING * range_m + (scenario.relay_range_m() - range_m)
            - 2.0 * scenario.relays.survey_error_m.unwrap_or(0.0);
        let provable = |it: Pattern| Pattern {
            listener_spacing_m: it.listener_spacing_m.min(longest_m),
            guard_spacing_m: it.guard_spacing_m.min(longest_m),
            ..it
        };
        [usual].into_iter().chain(closer).map(provable).collect()
    }
}

/// The places of a layout on a scenario's floor, clear of `keep_out`.
pub(super) fn rows(scenario: &Scenario, pattern: &Pattern, keep_out: &MultiPolygon) -> Vec<Stop> {
    let range_m = scenario.range_m;
    let step_m = STEP * range_m;
    let ground = scenario.ground.as_ref().map(in_one_piece);
    let floor =
        polygons(ground.as_ref(), &scenario.areas, pattern.least_width_m).simplify(step_m / 2.0);
    let contour = |outward_m: f64| -> Vec<LineString> {
        let grown = match outward_m {
            0.0 => floor.difference(keep_out),
            _ => floor.buffer(outward_m).difference(keep_out),
        };
        let rings = grown.into_iter().map(|it| it.into_inner());
        rings
            .flat_map(|(outer, holes)| [outer].into_iter().chain(holes))
            .collect()
    };
    let insets = (0..).map(|nth| pattern.first_inset_m + f64::from(nth) * pattern.inward_m);
    let rings = insets
        .map(|it| contour(-it))
        .take_while(|it| !it.is_empty());
    let mut listeners: Vec<LineString> = rings.flatten().collect();
    if let Some(ground) = ground.filter(|_| pattern.down_the_middle) {
        let lines = ground.lines.iter();
        let lines = lines.map(|line| line.iter().map(|it| coord(it.place)).collect());
        listeners.extend(keep_out.clip(&MultiLineString(lines.collect()), true));
    }
    let mut laid = Laid {
        range_m,
        seeks_gaps: true,
        stops: Vec::new(),
        index: RTree::new(),
    };
    for line in &listeners {
        laid.add_row(line, pattern.listener_spacing_m, FenceDuty::Listener);
    }
    // A single row has no other to lean on, so its guards stand abreast of it.
    laid.seeks_gaps = !pattern.down_the_middle;
    for ring in &contour(pattern.outside_m) {
        laid.add_row(ring, pattern.guard_spacing_m, FenceDuty::Guard);
    }
    laid.stops
}

/// The rows so far.
struct Laid {
    range_m: f64,
    /// Whether a row stands as far from the others as it can, or as near.
    seeks_gaps: bool,
    stops: Vec<Stop>,
    index: RTree<Coord>,
}

impl Laid {
    /// A ring is laid in halves, so that its way back stands in the gaps of its way out.
    fn add_row(&mut self, line: &LineString, spacing_m: f64, duty: FenceDuty) {
        let mut steps = Euclidean.densify(line, STEP * self.range_m).0;
        let mut turn = 0;
        if line.is_closed() {
            steps.pop();
            // The longest way across ends at the canyon's two ends, however it was cut into pieces.
            let farthest = |from: Coord| {
                let away_m = |at: &usize| distance_m(steps[*at], from);
                (0..steps.len())
                    .max_by(|a, b| away_m(a).total_cmp(&away_m(b)))
                    .unwrap_or(0)
            };
            let corner = line.bounding_rect().map_or(steps[0], |it| it.max());
            let start = farthest(corner);
            turn = (farthest(steps[start]) + steps.len() - start) % steps.len();
            steps.rotate_left(start);
            steps.push(steps[0]);
        }
        for half in [&steps[..=turn], &steps[turn..]] {
            for stop in self.best_stops(half, spacing_m) {
                if self.room(stop) > CROWD {
                    self.index.insert(stop);
                    self.stops.push(Stop::new(place(stop), duty));
                }
            }
        }
    }

    /// The distance to the nearest relay, in ranges and up to one.
    fn room(&self, at: Coord) -> f64 {
        let nearest = self.index.nearest_neighbor(at);
        nearest.map_or(1.0, |&it| (distance_m(it, at) / self.range_m).min(1.0))
    }

    /// The stops from the first step to the last that have the most room for their price. They are
    /// spaced by straight distance, so that a ragged rim costs no more than a smooth one.
    fn best_stops(&self, steps: &[Coord], spacing_m: f64) -> Vec<Coord> {
        let sign = if self.seeks_gaps { 1.0 } else { -1.0 };
        let rooms: Vec<f64> = steps.par_iter().map(|&it| sign * self.room(it)).collect();
        // For each step, the worth of the best row that ends there, and its stop before.
        let mut best = vec![(0.0, 0); steps.len()];
        for to in 1..steps.len() {
            let is_near = |&from: &usize| {
                let away = steps[to] - steps[from];
                away.x * away.x + away.y * away.y <= spacing_m * spacing_m
            };
            let near = (0..to).rev().take_while(is_near);
            let from = near.max_by(|&a, &b| f64::total_cmp(&best[a].0, &best[b].0));
            let from = from.unwrap_or(to - 1);
            best[to] = (best[from].0 + rooms[to] - RELAY_PRICE, from);
        }
        let last = Some(steps.len() - 1);
        let stops = std::iter::successors(last, |&at| (at > 0).then(|| best[at].1));
        stops.map(|at| steps[at]).collect()
    }
}

fn distance_m(a: Coord, b: Coord) -> f64 {
    Place::distance(place(a), place(b))
}

/// The same floor with lines that meet end to end made one, and no point where nothing changes,
/// so that a fence does not depend on how a map was cut into pieces.
fn in_one_piece(ground: &Ground) -> Ground {
    let mut lines = Vec::new();
    for line in joined(ground.lines.clone()) {
        let mut kept: Vec<GroundPoint> = Vec::new();
        for point in line {
            if let [.., from, via] = kept[..] {
                let legs_m = from.place.distance(via.place) + via.place.distance(point.place);
                let is_straight = legs_m - from.place.distance(point.place) < 1e-6;
                if is_straight && from.width_m == via.width_m && via.width_m == point.width_m {
                    kept.pop();
                }
            }
            kept.push(point);
        }
        lines.push(kept);
    }
    Ground { lines }
}
