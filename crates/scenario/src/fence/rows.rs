//! The rows of a fence, which follow the contours of the floor.

use geo::{BooleanOps, Buffer, Coord, Densify, Euclidean, LineString, MultiPolygon, Simplify};
use quiet_mesh_core::Place;
use rstar::RTree;

use super::outline::{coord, place, polygons};
use super::{FenceDuty, FenceLayout, Stop};
use crate::Scenario;

/// Relays of a row are at most this share of their range apart. The rest is for the crew's errors.
pub(super) const SPACING: f64 = 0.94;
/// A relay adds too little within this many ranges of another.
pub(super) const CROWD: f64 = 0.3;
/// A row is walked in steps of this many ranges.
const STEP: f64 = 0.004;
/// How many starts are tried for a ring of relays.
const PHASES: usize = 8;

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
            (FenceLayout::Sides, true) => (0.3, 0.72, 0.4 * reach, SPACING * reach),
            (FenceLayout::Floor, true) => (0.3, 0.9, 0.4 * reach, SPACING * reach),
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
    let mut laid = Laid {
        step_m,
        crowd_m: CROWD * range_m,
        stops: Vec::new(),
        index: RTree::new(),
    };
    let insets = (0..).map(|nth| pattern.first_inset_m + f64::from(nth) * pattern.inward_m);
    let rings = insets
        .map(|it| contour(-it))
        .take_while(|it| !it.is_empty());
    for ring in rings.flatten() {
        laid.add_row(&ring, pattern.listener_spacing_m, FenceDuty::Listener);
    }
    if let Some(ground) = ground.filter(|_| pattern.down_the_middle) {
        let lines = ground.lines.iter();
        let lines = lines.map(|line| line.iter().map(|it| coord(it.place)).collect());
        for line in keep_out.clip(&joined(lines.collect(), step_m).into_iter().collect(), true) {
            laid.add_row(&line, pattern.listener_spacing_m, FenceDuty::Listener);
        }
    }
    for ring in contour(pattern.outside_m) {
        laid.add_row(&ring, pattern.guard_spacing_m, FenceDuty::Guard);
    }
    laid.stops
}

/// The rows so far.
struct Laid {
    step_m: f64,
    crowd_m: f64,
    stops: Vec<Stop>,
    index: RTree<Coord>,
}

impl Laid {
    /// Of the ways to lay a row, takes the one that stands best in the gaps of the others.
    fn add_row(&mut self, line: &LineString, spacing_m: f64, duty: FenceDuty) {
        let mut steps = Euclidean.densify(line, self.step_m).0;
        let row = if line.is_closed() {
            steps.pop();
            // A start that does not depend on how the ground was cut into pieces.
            let corner = |at: &usize| steps[*at].x + steps[*at].y / 7.0;
            let start = (0..steps.len()).min_by(|a, b| corner(a).total_cmp(&corner(b)));
            steps.rotate_left(start.unwrap_or(0));
            let shift = (spacing_m / self.step_m) as usize / PHASES % steps.len().max(1);
            let phases = (0..PHASES).map(|_| {
                steps.rotate_left(shift);
                let mut row = even_stops(&[&steps[..], &steps[..1]].concat(), spacing_m);
                row.truncate((row.len() - 1).max(1));
                (self.room(&row, spacing_m), row)
            });
            let best = phases.max_by(|a, b| a.0.total_cmp(&b.0));
            best.expect("there are phases").1
        } else {
            even_stops(&steps, spacing_m)
        };
        for stop in row {
            let crowd = self
                .index
                .locate_within_distance(stop, self.crowd_m.powi(2));
            if crowd.count() == 0 {
                self.index.insert(stop);
                self.stops.push(Stop::new(place(stop), duty));
            }
        }
    }

    /// The mean distance from a stop of `row` to the nearest other relay.
    fn room(&self, row: &[Coord], most_m: f64) -> f64 {
        let own = RTree::bulk_load(row.to_vec());
        let room = |&stop: &Coord| {
            let others = own.nearest_neighbor_iter(stop).nth(1).into_iter();
            (others.chain(self.index.nearest_neighbor(stop)))
                .map(|&it| distance_m(it, stop))
                .fold(most_m, f64::min)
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
