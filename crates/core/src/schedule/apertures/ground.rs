//! The canyon's floor: centre lines, and a width along them.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::Place;
use crate::basics::vector::{Disc, Vector};

/// No coordinate or width is larger: about the way round the Earth.
const MAX_METRES: f64 = 1e8;

/// A point of a centre line.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroundPoint {
    /// Where it is.
    pub place: Place,
    /// The floor's width there, from rim to rim.
    pub width_m: f64,
}

/// The floor that a fleet works on. A side branch is another line.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ground {
    /// The points of each centre line, in order.
    pub lines: Vec<Vec<GroundPoint>>,
}

/// A ground that apertures cannot be laid on. Lines and points count from 0.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GroundError {
    /// There is no line.
    #[error("the ground has no centre line")]
    Empty,
    /// The line at this index has no length.
    #[error("centre line {0} needs at least two different points")]
    Short(usize),
    /// At this line and point, a coordinate is not a number or out of range.
    #[error("point {1} of centre line {0} is not a place on Earth in metres")]
    Place(usize, usize),
    /// At this line and point, the width is not a positive number.
    #[error("the width at point {1} of centre line {0} must be a positive number of metres")]
    Width(usize, usize),
}

impl Ground {
    /// Checks that every line has a length, and every point a place and a width.
    pub fn validate(&self) -> Result<(), GroundError> {
        if self.lines.is_empty() {
            return Err(GroundError::Empty);
        }
        for (line, points) in self.lines.iter().enumerate() {
            for (point, GroundPoint { place, width_m }) in points.iter().enumerate() {
                if !(place.x_m.abs() <= MAX_METRES && place.y_m.abs() <= MAX_METRES) {
                    return Err(GroundError::Place(line, point));
                }
                if !(*width_m > 0.0 && *width_m <= MAX_METRES) {
                    return Err(GroundError::Width(line, point));
                }
            }
            if CentreLine::new(points).length_m() == 0.0 {
                return Err(GroundError::Short(line));
            }
        }
        Ok(())
    }

    /// The length of all centre lines together.
    pub fn length_m(&self) -> f64 {
        self.centre_lines().map(|line| line.length_m()).sum()
    }

    /// The floor's greatest width.
    pub fn widest_m(&self) -> f64 {
        let widths = self.lines.iter().flatten().map(|point| point.width_m);
        widths.fold(0.0, f64::max)
    }

    /// The distance in a straight line from `place` to the floor: 0 on it.
    pub fn distance_m(&self, place: Place) -> f64 {
        let mut nearest = (place.into(), f64::INFINITY);
        for line in &self.lines {
            approach(line, place.into(), &|floor_m| floor_m, &mut nearest);
        }
        nearest.1
    }

    pub(super) fn centre_lines(&self) -> impl Iterator<Item = CentreLine> {
        self.lines.iter().map(|points| CentreLine::new(points))
    }
}

/// Keeps in `best` the point nearest to `place` on the `middle` of this stretch of floor,
/// and its distance, if that is nearer.
fn approach(
    points: &[GroundPoint],
    place: Vector,
    middle: &impl Fn(f64) -> f64,
    best: &mut (Vector, f64),
) {
    for pair in points.windows(2) {
        let [from, to] = [0, 1].map(|end| Vector::from(pair[end].place));
        let squared = (to - from).dot(to - from).max(f64::MIN_POSITIVE);
        let share = ((place - from).dot(to - from) / squared).clamp(0.0, 1.0);
        let width_m = pair[0].width_m + share * (pair[1].width_m - pair[0].width_m);
        let inward = from + (to - from) * share - place;
        let off_m = inward.length() - middle(width_m) / 2.0;
        if off_m < best.1 {
            let off_m = off_m.max(0.0);
            *best = (place + inward.unit() * off_m, off_m);
        }
    }
}

/// A ground cut into short stretches, for finding the nearest floor quickly.
#[derive(Clone)]
pub(super) struct Stretches(Vec<(Disc, Vec<GroundPoint>)>);

impl Stretches {
    const PIECES: usize = 16;

    pub(super) fn of(ground: &Ground) -> Self {
        let disc = |point: &GroundPoint| Disc {
            centre: point.place.into(),
            radius_m: point.width_m / 2.0,
        };
        let stretches = ground.lines.iter().flat_map(|line| {
            let starts = (0..line.len() - 1).step_by(Self::PIECES);
            starts.map(|start| &line[start..line.len().min(start + Self::PIECES + 1)])
        });
        let held = |points: &[GroundPoint]| (Disc::around(points.iter().map(disc)), points.into());
        Stretches(stretches.map(held).collect())
    }

    /// The point nearest to `place` on the `middle` of the floor, and its distance, if
    /// that is under `reach_m`.
    pub(super) fn nearest(
        &self,
        place: Vector,
        middle: &impl Fn(f64) -> f64,
        reach_m: f64,
    ) -> Option<(Vector, f64)> {
        // Without a first bound, every stretch on the way to the place would be the best so far.
        let far_sides_m = self
            .0
            .iter()
            .map(|it| (it.0.centre - place).length() + it.0.radius_m + 1.0);
        let mut best = (place, far_sides_m.fold(reach_m, f64::min));
        for (disc, points) in &self.0 {
            if disc.is_within(best.1, place) {
                approach(points, place, middle, &mut best);
            }
        }
        (best.1 < reach_m).then_some(best)
    }
}

/// A centre line, measured along its length.
#[derive(Clone)]
pub(super) struct CentreLine(Vec<(f64, GroundPoint)>);

impl CentreLine {
    fn new(points: &[GroundPoint]) -> Self {
        let mut measured: Vec<(f64, GroundPoint)> = Vec::with_capacity(points.len());
        for &point in points {
            let Some(&(last_m, last)) = measured.last() else {
                measured.push((0.0, point));
                continue;
            };
            let along_m = last_m + (Vector::from(point.place) - last.place.into()).length();
            if along_m > last_m {
                measured.push((along_m, point));
            }
        }
        CentreLine(measured)
    }

    pub(super) fn length_m(&self) -> f64 {
        self.0.last().map_or(0.0, |last| last.0)
    }

    /// The point `along_m` from the start, and the width there. Past its ends the line runs
    /// straight on.
    pub(super) fn at(&self, along_m: f64) -> (Vector, f64) {
        let next = self.0.partition_point(|point| point.0 <= along_m);
        let next = next.clamp(1, self.0.len() - 1);
        let [(from_m, from), (to_m, to)] = [self.0[next - 1], self.0[next]];
        let share = (along_m - from_m) / (to_m - from_m);
        let start = Vector::from(from.place);
        (
            start + (Vector::from(to.place) - start) * share,
            from.width_m + share.clamp(0.0, 1.0) * (to.width_m - from.width_m),
        )
    }

    /// The line's direction, taken over `span_m` either way so that a survey's kinks do not turn it.
    pub(super) fn heading(&self, along_m: f64, span_m: f64) -> Vector {
        (self.at(along_m + span_m).0 - self.at(along_m - span_m).0).unit()
    }
}
