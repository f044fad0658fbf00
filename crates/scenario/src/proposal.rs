//! A ground for a mesh that follows a canyon, from the rovers' positions alone.
//!
//! Posts can hear where a ground lies, so a proposal says little else: its lines are smooth, and
//! it has one width throughout. Lengths here are in ranges.

use geo::{ConvexHull, MultiPoint, Vector2DOps};
use quiet_mesh_core::{Ground, GroundPoint, Place};

use crate::geometry::{coord, place, rounded};
use crate::graph::Graph;
use crate::{Floor, Mesh, Scenario};

/// Between a line's points.
const STEP: f64 = 0.4;
/// How far along a line a point looks for the middle of the rovers.
const WINDOW: f64 = 0.8;
/// How far to the side of a line a rover can be and still count as on its floor.
const BESIDE: f64 = 1.2;
/// A rover that is farther from every line gets a branch.
const BRANCH: f64 = 1.6;
const WIDEST: f64 = 1.8;
const MAX_LINES: usize = 64;
const ROUNDS: usize = 8;

impl Scenario {
    /// An outline round the rovers, for open country. Its corners lie on a grid of one range.
    pub fn proposed_area(&self) -> Vec<Place> {
        let corners = self.rovers().into_iter().flat_map(|id| {
            let Place { x_m, y_m } = self.station(id).place;
            let [x, y] = [x_m, y_m].map(|it| (it / self.range_m).round());
            [(-0.5, -0.5), (0.5, -0.5), (0.5, 0.5), (-0.5, 0.5)]
                .map(|(east, north)| [x + east, y + north].map(|it| it * self.range_m))
        });
        let hull = MultiPoint::from_iter(corners).convex_hull();
        let corners = hull.exterior().coords().skip(1);
        corners.copied().map(place).collect()
    }

    /// Centre lines through the rovers, if they stand along a canyon and not over open country.
    pub fn proposed_ground(&self) -> Option<Ground> {
        let range_m = self.range_m;
        let rovers = &Vec::from_iter(self.rovers().iter().map(|&id| self.station(id).place));
        let graph = Graph::new(Mesh::of(rovers, range_m).hearers());
        let mut joined = graph.parts().swap_remove(0);
        // The farthest rover from any is at one end, and the farthest from that is at the other.
        let mut from = vec![*graph.longest_path(&joined[..1], &joined).first()?];
        let (mut lines, mut offsets_m) = (Vec::new(), vec![f64::INFINITY; rovers.len()]);
        while !joined.is_empty() {
            let tip = graph.longest_path(&from, &joined);
            let path = Vec::from_iter(tip.iter().rev().map(|&it| rovers[usize::from(it)]));
            if lines.len() == MAX_LINES || path[0].distance(path[path.len() - 1]) < STEP * range_m {
                return None;
            }
            let line = centred(&path, rovers, range_m, lines.is_empty());
            let away_m = distances_m(&line, rovers);
            for (least_m, &it) in offsets_m.iter_mut().zip(&away_m) {
                *least_m = it.min(*least_m);
            }
            joined.retain(|&it| away_m[usize::from(it)] > BRANCH * range_m && !tip.contains(&it));
            from.extend(tip);
            lines.push(line);
        }
        close_rings(&mut lines, rovers, range_m);
        let grain_m = range_m / 25.0;
        let width_m = (width_m(offsets_m) / grain_m).ceil().max(5.0) * grain_m;
        let ground = ground(&lines, width_m);
        let is_beside = |it: &&Place| ground.distance_m(**it) > STEP * range_m;
        // Enough branches would cover a basin too, but its main line would be short.
        let main_m = Floor::of(&ground).lines()[0].end;
        let least_m = (6.0 * width_m).max(4.0 * range_m);
        let is_canyon = width_m <= WIDEST * range_m
            && main_m >= least_m.max(ground.length_m() / 3.0)
            && 10 * rovers.iter().filter(is_beside).count() <= rovers.len();
        Some(ground).filter(|it| is_canyon && it.validate().is_ok())
    }
}

/// A branch ends where the rovers are near some line, so round a ring two ends stop short of each other. This joins
/// any two with rovers all the way between them, and no line.
fn close_rings(lines: &mut Vec<Vec<Place>>, rovers: &[Place], range_m: f64) {
    let ends = Vec::from_iter(lines.iter().flat_map(|it| [it[0], it[it.len() - 1]]));
    let pairs = (ends.iter().enumerate()).flat_map(|(nth, a)| ends[..nth].iter().map(|b| [*a, *b]));
    for [a, b] in pairs.filter(|[a, b]| a.distance(*b) < (2.0 * BRANCH + STEP) * range_m) {
        let between =
            (1..8).map(|it| place(coord(a) + (coord(b) - coord(a)) * f64::from(it) / 8.0));
        let is_worked = |at: Place| rovers.iter().any(|it| it.distance(at) < STEP * range_m);
        let middle = place((coord(a) + coord(b)) / 2.0);
        let is_bare = ground(lines, 0.0).distance_m(middle) > 0.45 * a.distance(b);
        if a.distance(b) > STEP * range_m && is_bare && between.into_iter().all(is_worked) {
            lines.push(centred(&[a, b], rovers, range_m, true));
        }
    }
}

fn ground(lines: &[Vec<Place>], width_m: f64) -> Ground {
    let point = |it: &Place| GroundPoint {
        place: rounded(*it),
        width_m,
    };
    let line = |places: &Vec<Place>| places.iter().map(point).collect();
    let lines = lines.iter().map(line).collect();
    Ground { lines }
}

fn distances_m(line: &[Place], rovers: &[Place]) -> Vec<f64> {
    let bare = ground(&[line.to_vec()], 0.0);
    rovers.iter().map(|&it| bare.distance_m(it)).collect()
}

/// The width over which an even scatter would give these offsets. A camp's few do not count.
fn width_m(mut offsets_m: Vec<f64>) -> f64 {
    offsets_m.sort_by(f64::total_cmp);
    offsets_m
        .get(offsets_m.len() * 4 / 5)
        .map_or(0.0, |it| it * 2.5)
}

/// A smooth line through the middle of the rovers beside `path`. At a dead end it stops at the last.
fn centred(path: &[Place], rovers: &[Place], range_m: f64, starts_dead: bool) -> Vec<Place> {
    let mut line = path.to_vec();
    let mut beside_m = BESIDE * range_m;
    for round in 0..ROUNDS {
        let floor = Floor::of(&ground(&[line], 0.0));
        let spare_m = f64::from(round == ROUNDS / 2) * WINDOW * range_m;
        let start_m = if starts_dead { -spare_m } else { 0.0 };
        let length_m = floor.length_m() + spare_m - start_m;
        let steps = (length_m / (STEP * range_m)).ceil();
        let mut offsets_m = Vec::new();
        let centre = |step: usize| {
            let along_m = start_m + length_m * step as f64 / steps;
            let [behind, at, ahead] =
                [-STEP, 0.0, STEP].map(|it| floor.place(along_m + it * range_m, 0.0));
            let span_m = behind.distance(ahead).max(f64::MIN_POSITIVE);
            let forward = (coord(ahead) - coord(behind)) / span_m;
            let (mut pull_m, mut weight) = (0.0, 1.0);
            for offset in rovers.iter().map(|&it| coord(it) - coord(at)) {
                let nearness = 1.0 - offset.dot_product(forward).abs() / (WINDOW * range_m);
                let left_m = forward.wedge_product(offset);
                if nearness > 0.0 && left_m.abs() < beside_m {
                    (pull_m, weight) = (pull_m + nearness * left_m, weight + nearness);
                    offsets_m.push(left_m.abs());
                }
            }
            place(coord(at) + forward.left() * pull_m / weight)
        };
        line = smoothed(&(0..=steps as usize).map(centre).collect::<Vec<_>>());
        beside_m = width_m(offsets_m).clamp(STEP * range_m, BESIDE * range_m);
    }
    for is_dead in [true, starts_dead] {
        if is_dead {
            end_at_last_rover(&mut line, rovers, beside_m);
        }
        line.reverse();
    }
    line
}

/// Posts on floor that no rover works would hear where the mesh ends.
fn end_at_last_rover(line: &mut Vec<Place>, rovers: &[Place], beside_m: f64) {
    while let [_, .., before, end] = line[..] {
        let (step, step_m) = (coord(end) - coord(before), before.distance(end));
        let near = (rovers.iter()).filter(|it| it.distance(before) < step_m + beside_m);
        let along = |&it: &Place| (coord(it) - coord(before)).dot_product(step) / step_m.powi(2);
        let share = near.map(along).fold(0.0, f64::max).min(1.0);
        line.pop();
        // A shorter step would have no steady heading.
        if share > 0.1 {
            return line.push(place(coord(before) + step * share));
        }
    }
}

fn smoothed(line: &[Place]) -> Vec<Place> {
    let mut smooth = line.to_vec();
    for (point, three) in smooth[1..].iter_mut().zip(line.windows(3)) {
        *point = place((coord(three[0]) + coord(three[1]) * 2.0 + coord(three[2])) / 4.0);
    }
    smooth
}
