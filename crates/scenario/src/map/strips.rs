//! Where the ground goes on the page.

use std::ops::RangeInclusive;

use quiet_mesh_core::Place;

use crate::geometry::{bounds, place};

pub(super) const PAGE_WIDTH: f64 = 1_000.0;
const MAX_STRIP_HEIGHT: f64 = 640.0;

/// The ground at one scale. A long, thin mesh is turned to lie flat and cut into strips, which
/// read like lines of text.
#[derive(Clone, Debug)]
pub(super) struct Strips {
    /// Anticlockwise from east to the page's rightward direction, in radians.
    pub(super) turn: f64,
    pub(super) count: usize,
    /// The height of each strip in pixels.
    pub(super) height: f64,
    pub(super) pixels_per_m: f64,
    left_m: f64,
    top_m: f64,
}

impl Strips {
    /// Fits `places` with `margin_m` around them.
    pub(super) fn fit(places: &[Place], margin_m: f64) -> Self {
        let [flat, north_up] =
            [long_axis(places), 0.0].map(|it| Self::turned(places, margin_m, it));
        std::cmp::max_by_key(flat, north_up, |it| it.count)
    }

    fn turned(places: &[Place], margin_m: f64, turn: f64) -> Self {
        let taken = bounds(places.iter().map(|&it| rotate(it, turn)));
        let (left_m, bottom_m) = (taken.min() - [margin_m; 2].into()).x_y();
        let (right_m, top_m) = (taken.max() + [margin_m; 2].into()).x_y();
        let (length_m, height_m) = (right_m - left_m, top_m - bottom_m);
        let count = (length_m / height_m / 2.5).sqrt().round().clamp(1.0, 24.0);
        let pixels_per_m = (PAGE_WIDTH * count / length_m).min(MAX_STRIP_HEIGHT / height_m);
        let height = (height_m * pixels_per_m).max(24.0);
        Strips {
            turn,
            count: count as usize,
            height,
            pixels_per_m,
            left_m: left_m.midpoint(right_m) - PAGE_WIDTH * count / pixels_per_m / 2.0,
            top_m: top_m.midpoint(bottom_m) + height / pixels_per_m / 2.0,
        }
    }

    /// A place's pixels on all the strips laid end to end.
    pub(super) fn point(&self, place: Place) -> (f64, f64) {
        let Place { x_m, y_m } = rotate(place, self.turn);
        let pixels = |metres: f64| (metres * self.pixels_per_m * 10.0).round() / 10.0;
        (pixels(x_m - self.left_m), pixels(self.top_m - y_m))
    }

    /// The strip that holds a pixel.
    pub(super) fn at(&self, x: f64) -> usize {
        ((x / PAGE_WIDTH) as usize).min(self.count - 1)
    }

    /// The strips that come within `reach` pixels of some points, or lie between them.
    pub(super) fn across(&self, points: &[(f64, f64)], reach: f64) -> RangeInclusive<usize> {
        let all = points.iter().map(|it| it.0);
        self.at(all.clone().fold(f64::MAX, f64::min) - reach)
            ..=self.at(all.fold(0.0, f64::max) + reach)
    }

    /// Round distances along the strips, each with its pixel. They are x itself when north is up.
    pub(super) fn ticks(&self) -> impl Iterator<Item = (f64, String)> {
        let wanted_m = 100.0 / self.pixels_per_m;
        let decade = 10_f64.powf(wanted_m.log10().floor());
        let mut steps = [1.0, 2.0, 5.0].into_iter().map(|times| times * decade);
        let step_m = steps.find(|&it| it >= wanted_m).unwrap_or(10.0 * decade);
        let start_m = if self.turn == 0.0 { self.left_m } else { 0.0 };
        let first = (start_m / step_m).ceil() as i64;
        let tick = move |step: i64| {
            let at_m = step as f64 * step_m;
            let label = if step_m < 100.0 {
                format!("{} m", at_m as f32)
            } else {
                format!("{} km", at_m / 1e3)
            };
            ((at_m - start_m) * self.pixels_per_m, label)
        };
        let end = PAGE_WIDTH * self.count as f64;
        (first..).map(tick).take_while(move |it| it.0 < end)
    }
}

fn rotate(Place { x_m, y_m }: Place, turn: f64) -> Place {
    let (sin, cos) = turn.sin_cos();
    place([x_m * cos + y_m * sin, y_m * cos - x_m * sin])
}

/// The direction in which `places` spread the most.
fn long_axis(places: &[Place]) -> f64 {
    let mean = |value: &dyn Fn(&Place) -> f64| {
        places.iter().map(value).sum::<f64>() / places.len().max(1) as f64
    };
    let (x_m, y_m) = (mean(&|it| it.x_m), mean(&|it| it.y_m));
    let diagonal = mean(&|it| 2.0 * (it.x_m - x_m) * (it.y_m - y_m));
    let level = mean(&|it| (it.x_m - x_m).powi(2) - (it.y_m - y_m).powi(2));
    diagonal.atan2(level) / 2.0
}
