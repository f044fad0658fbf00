//! The rows of a fence, which follow the contours of the floor.

use geo::{
    BooleanOps, Buffer, Coord, Densify, Euclidean, LineString, MultiLineString, MultiPolygon,
    Simplify,
};
use quiet_mesh_core::Place;
use rayon::prelude::*;
use rstar::RTree;

use super::failures::{break_chance, links};
use super::outline::{coord, place, polygons};
use super::{FenceDuty, FenceLayout, Stop};
use crate::Scenario;

/// Relays of a row are at most this share of their range apart. The rest is for the crew's errors.
pub(super) const SPACING: f64 = 0.952;
/// A relay adds too little within this many ranges of another.
pub(super) const CROWD: f64 = 0.3;
/// A row is walked in steps of this many ranges.
const STEP: f64 = 0.004;
/// How many starts are tried for a ring of relays.
const PHASES: usize = 12;
/// Layings are compared with many relays down, so that few draws tell them apart.
const TRIAL_DOWN_SHARE: f64 = 0.1;
const TRIAL_DRAWS: usize = 1_000;

/// The distances of a layout, in metres.
struct Pattern {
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
    fn of(layout: FenceLayout, range_m: f64, relay_range_m: f64) -> Self {
        let on_masts = relay_range_m >= 1.5 * range_m;
        let reach = relay_range_m.min(2.0 * range_m) / range_m;
        let (first_inset, listener_spacing, outside, guard_spacing) = match (layout, on_masts) {
            (FenceLayout::Sides, false) => (0.0, SPACING, 0.44, SPACING * reach),
            (FenceLayout::Floor, false) => (0.3, 0.9, 0.4, 0.9 * reach),
            (_, true) => (0.3, 0.82, 0.5 * reach, SPACING * reach),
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
}

/// The places of a layout on a scenario's floor, clear of `keep_out`.
pub(super) fn rows(scenario: &Scenario, layout: FenceLayout, keep_out: &MultiPolygon) -> Vec<Stop> {
    let range_m = scenario.range_m;
    let pattern = Pattern::of(layout, range_m, scenario.relay_range_m());
    let (ground, step_m) = (scenario.ground.as_ref(), STEP * range_m);
    let floor = polygons(ground, &scenario.areas, pattern.least_width_m).simplify(step_m / 2.0);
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
        listeners.extend(keep_out.clip(&MultiLineString(joined(lines.collect(), step_m)), true));
    }
    let guards = contour(pattern.outside_m);
    let kinds = [
        (listeners, pattern.listener_spacing_m, FenceDuty::Listener),
        (guards, pattern.guard_spacing_m, FenceDuty::Guard),
    ];
    let rows: Vec<(Vec<Vec<Coord>>, FenceDuty)> = (kinds.iter())
        .flat_map(|(lines, spacing_m, duty)| {
            lines
                .iter()
                .map(|it| (ways_to_lay(it, *spacing_m, step_m), *duty))
        })
        .collect();

    let first_ring = rows.iter().position(|it| it.0.len() == PHASES);
    // Rows drift against each other in bends, and long stretches in step break most easily.
    let layings = (0..PHASES).into_par_iter().map(|phase| {
        let mut laid = Laid {
            range_m,
            stops: Vec::new(),
            index: RTree::new(),
        };
        for (nth, (ways, duty)) in rows.iter().enumerate() {
            let is_free = Some(nth) == first_ring;
            laid.add_best_of(if is_free { &ways[phase..=phase] } else { ways }, *duty);
        }
        let fence = scenario.fence_at(&laid.stops);
        (
            break_chance(&fence, &links(&fence), TRIAL_DOWN_SHARE, TRIAL_DRAWS),
            laid.stops,
        )
    });
    let layings: Vec<_> = layings.collect();
    let best = layings.into_iter().min_by(|a, b| a.0.total_cmp(&b.0));
    best.expect("there are phases").1
}

/// The stops of a row along a line, or those of a ring from each of several starts.
fn ways_to_lay(line: &LineString, spacing_m: f64, step_m: f64) -> Vec<Vec<Coord>> {
    let mut steps = Euclidean.densify(line, step_m).0;
    if !line.is_closed() {
        return vec![even_stops(&steps, spacing_m)];
    }
    steps.pop();
    // A start that does not depend on how the ground was cut into pieces.
    let corner = |at: &usize| steps[*at].x + steps[*at].y / 7.0;
    let first = (0..steps.len()).min_by(|a, b| corner(a).total_cmp(&corner(b)));
    let way = |phase: usize| {
        let shift = (spacing_m / step_m) as usize * phase / PHASES;
        let start = (first.unwrap_or(0) + shift) % steps.len();
        let mut row = even_stops(&[&steps[start..], &steps[..=start]].concat(), spacing_m);
        row.truncate((row.len() - 1).max(1));
        row
    };
    (0..PHASES).into_par_iter().map(way).collect()
}

/// The rows so far.
struct Laid {
    range_m: f64,
    stops: Vec<Stop>,
    index: RTree<Coord>,
}

impl Laid {
    /// Of the ways to lay a row, takes the one that stands best in the gaps of the others.
    fn add_best_of(&mut self, ways: &[Vec<Coord>], duty: FenceDuty) {
        let rooms = ways.iter().map(|row| (self.room(row), row));
        let best = rooms.max_by(|a, b| a.0.total_cmp(&b.0));
        for &stop in best.expect("a row can be laid").1 {
            let crowd = self
                .index
                .locate_within_distance(stop, (CROWD * self.range_m).powi(2));
            if crowd.count() == 0 {
                self.index.insert(stop);
                self.stops.push(Stop::new(place(stop), duty));
            }
        }
    }

    /// The mean distance from a stop of `row` to the nearest other relay.
    fn room(&self, row: &[Coord]) -> f64 {
        let own = RTree::bulk_load(row.to_vec());
        let room = |&stop: &Coord| {
            let others = own.nearest_neighbor_iter(stop).nth(1).into_iter();
            (others.chain(self.index.nearest_neighbor(stop)))
                .map(|&it| distance_m(it, stop))
                .fold(self.range_m, f64::min)
        };
        row.iter().map(room).sum::<f64>() / row.len() as f64
    }
}

fn distance_m(a: Coord, b: Coord) -> f64 {
    Place::distance(place(a), place(b))
}

/// The fewest stops from a line's first step to its last, spread as evenly as that number allows.
fn even_stops(steps: &[Coord], spacing_m: f64) -> Vec<Coord> {
    // By straight distance, so that a ragged rim costs no more than a smooth one.
    let stops = |spacing_m: f64| {
        let mut stops = vec![steps[0]];
        for pair in steps.windows(2) {
            let away = pair[1] - stops[stops.len() - 1];
            if away.x * away.x + away.y * away.y > spacing_m * spacing_m {
                stops.push(pair[0]);
            }
        }
        stops.extend(steps.last());
        stops
    };
    let fewest = stops(spacing_m).len();
    let (mut too_short_m, mut enough_m) = (spacing_m / 2.0, spacing_m);
    for _ in 0..10 {
        let tried_m = too_short_m.midpoint(enough_m);
        match stops(tried_m).len() > fewest {
            true => too_short_m = tried_m,
            false => enough_m = tried_m,
        }
    }
    stops(enough_m)
}

/// Lines, with those that meet end to end made one.
fn joined(mut lines: Vec<LineString>, within_m: f64) -> Vec<LineString> {
    let mut whole = Vec::new();
    lines.reverse();
    while let Some(LineString(mut line)) = lines.pop() {
        for _ in 0..2 {
            loop {
                let meets = |end: Coord| distance_m(end, line[line.len() - 1]) <= within_m;
                let ends = |it: &LineString| [it[0], it[it.0.len() - 1]];
                let Some(at) = lines.iter().rposition(|it| ends(it).into_iter().any(meets)) else {
                    break;
                };
                let LineString(mut next) = lines.remove(at);
                if !meets(next[0]) {
                    next.reverse();
                }
                line.extend(next);
            }
            line.reverse();
        }
        whole.push(LineString(line));
    }
    whole
}
