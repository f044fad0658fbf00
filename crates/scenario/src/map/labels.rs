//! Room for the labels of a map's marks.

use geo::{Coord, Intersects, Rect};

use super::strips::{PAGE_WIDTH, Strips};

pub(super) const RING_RADIUS: f64 = 11.0;
const HEIGHT: f64 = 14.0;
/// How far from its ring a label may go.
const REACH: f64 = 240.0;

pub(super) fn width(label: &str) -> f64 {
    6.5 * label.chars().count() as f64
}

/// Where a label goes.
pub(super) struct Spot {
    pub(super) left: f64,
    pub(super) baseline: f64,
    /// A line from its ring to it.
    pub(super) leader: [(f64, f64); 2],
}

/// What the rings, and the labels so far, have taken.
pub(super) struct Labels<'a> {
    strips: &'a Strips,
    taken: Vec<Rect>,
}

impl<'a> Labels<'a> {
    pub(super) fn new(strips: &'a Strips, rings: &[(f64, f64)]) -> Self {
        let corner = Coord::from([RING_RADIUS; 2]);
        let around = |&it| Rect::new(Coord::from(it) - corner, Coord::from(it) + corner);
        Labels {
            strips,
            taken: rings.iter().map(around).collect(),
        }
    }

    /// Takes the free spot in a ring's strip that is nearest to it, if there is one.
    pub(super) fn place(&mut self, (x, y): (f64, f64), label: &str) -> Option<Spot> {
        let (edge, width) = (self.strips.at(x) as f64 * PAGE_WIDTH, width(label));
        let steps = |from: f64, to: f64| (from as u32..=to as u32).step_by(4).map(f64::from);
        let last_left = (x - edge + REACH).min(PAGE_WIDTH - width);
        let lefts = steps(x - edge - width - REACH, last_left).map(|it| edge + it);
        let tops = steps(y - REACH, (y + REACH).min(self.strips.height - HEIGHT));
        let nearest = |it: &Rect| {
            let (min, max) = (it.min(), it.max());
            (x.clamp(min.x, max.x), y.clamp(min.y, max.y))
        };
        // The floor mostly runs across the page, so a label above or below it hides less.
        let cost = |it: &Rect| {
            (nearest(it).0 - x).hypot(it.center().y - y)
                + (2.0 * HEIGHT - (it.center().y - y).abs()).max(0.0) * 2.0
        };
        let spot = itertools::iproduct!(lefts, tops)
            .map(|(left, top)| Rect::new((left, top), (left + width, top + HEIGHT)))
            .filter(|spot| !self.taken.iter().any(|it| it.intersects(spot)))
            .min_by(|a, b| cost(a).total_cmp(&cost(b)))?;
        self.taken.push(spot);
        let end = nearest(&spot);
        let share = RING_RADIUS / (end.0 - x).hypot(end.1 - y);
        Some(Spot {
            left: spot.min().x,
            baseline: spot.max().y - 3.0,
            leader: [(x + (end.0 - x) * share, y + (end.1 - y) * share), end],
        })
    }
}

#[cfg(test)]
mod tests {
    use quiet_mesh_core::Place;

    use super::*;

    #[test]
    fn labels_of_crowded_marks_keep_apart_and_on_the_strip() {
        let ends = [0.0, 30_000.0].map(|x_m| Place { x_m, y_m: 0.0 });
        let strips = Strips::fit(&ends, 275.0);
        let rings = (0..6).map(|nth| (930.0 + 8.0 * f64::from(nth), 5.0));
        let mut labels = Labels::new(&strips, &Vec::from_iter(rings.clone()));
        let label = "one failure cuts off 120";
        let spots: Vec<Spot> = rings.map(|it| labels.place(it, label).unwrap()).collect();
        for (nth, a) in spots.iter().enumerate() {
            assert!(a.left + width(label) <= PAGE_WIDTH && a.baseline < strips.height);
            let is_apart = |b: &Spot| {
                (a.left - b.left).abs() > width(label) || (a.baseline - b.baseline).abs() > HEIGHT
            };
            assert!(spots[..nth].iter().all(is_apart));
        }
    }
}
