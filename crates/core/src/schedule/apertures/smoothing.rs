//! Rounds off a ground's tight bends before it is cut.
//!
//! An aperture is the floor between two straight cuts. In a tight bend the cuts cross, so rovers
//! there would be inside none. On a smoothed line they stand off the floor, and have anchors.

use alloc::vec::Vec;

use super::ground::{CentreLine, Ground, GroundPoint};
use super::tuning::VERY_WIDE;
use crate::basics::vector::Vector;

/// In ranges: between a smoothed line's points, and the radius under which a bend is eased.
const STEP: f64 = 0.1;
const RADIUS: f64 = 1.5;

/// These spread a bend over about a range. With no bound, a hairpin would shrink along its legs.
const ROUNDS: usize = 200;

/// In ranges: a line that smoothing has moved by more than this no longer follows its floor.
const ASTRAY: f64 = 0.1;

/// In ranges: a bend that smoothing moves further, or leaves tighter, is a hairpin. Runs abort there.
const HAIRPIN: f64 = 0.7;

/// Apertures suit a ground if they fail to follow at most this share of it.
const UNFIT_SHARE: f64 = 0.1;

/// Why apertures do not suit a ground.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsuited {
    /// A speaker does not reach all that the covers leave bare, so its own edge shows.
    #[error("the floor is too wide")]
    Wide,
    /// The smoothed line leaves the floor, so rovers stand beside their apertures.
    #[error("the floor bends too tightly")]
    Winding,
}

impl Ground {
    /// Checks that apertures can follow nearly all of this valid ground, and pass every bend.
    pub fn suits_apertures(&self, range_m: f64) -> Result<(), Unsuited> {
        let (mut points, mut wide, mut astray) = (0.0, 0.0, 0.0);
        for line in self.centre_lines() {
            let surveyed = even_points(&line, range_m);
            let smooth = smoothed(&surveyed, range_m);
            let places = Vec::from_iter(smooth.iter().map(|it| Vector::from(it.place)));
            if places
                .windows(3)
                .any(|it| is_tighter(it, HAIRPIN * range_m))
            {
                return Err(Unsuited::Winding);
            }
            for (was, is) in surveyed.iter().zip(smooth) {
                if was.place.distance(is.place) > HAIRPIN * range_m {
                    return Err(Unsuited::Winding);
                }
                points += 1.0;
                wide += f64::from(was.width_m > VERY_WIDE * range_m);
                astray += f64::from(was.place.distance(is.place) > ASTRAY * range_m);
            }
        }
        match [wide, astray].map(|count| count > UNFIT_SHARE * points) {
            [true, _] => Err(Unsuited::Wide),
            [_, true] => Err(Unsuited::Winding),
            _ => Ok(()),
        }
    }

    /// The ground that apertures are laid on.
    pub(super) fn smoothed(&self, range_m: f64) -> Ground {
        let lines = self
            .centre_lines()
            .zip(&self.lines)
            .map(|(line, surveyed)| {
                let points = smoothed(&even_points(&line, range_m), range_m);
                // A small loop can shrink to nothing.
                match points.iter().any(|it| it.place != points[0].place) {
                    true => points,
                    false => surveyed.clone(),
                }
            });
        Ground {
            lines: lines.collect(),
        }
    }
}

fn even_points(line: &CentreLine, range_m: f64) -> Vec<GroundPoint> {
    let steps = libm::ceil(line.length_m() / (STEP * range_m));
    let point = |step| {
        let (place, width_m) = line.at(step as f64 * line.length_m() / steps);
        let place = place.into();
        GroundPoint { place, width_m }
    };
    (0..=steps as usize).map(point).collect()
}

/// Draws each point of a tight bend toward its neighbours. Gentle bends and the ends stay put.
fn smoothed(line: &[GroundPoint], range_m: f64) -> Vec<GroundPoint> {
    let mut points = line.to_vec();
    for _ in 0..ROUNDS {
        let before: Vec<Vector> = points.iter().map(|it| it.place.into()).collect();
        let mut is_smooth = true;
        for (point, three) in points[1..].iter_mut().zip(before.windows(3)) {
            if is_tighter(three, RADIUS * range_m) {
                point.place = ((three[0] + three[2]) * 0.25 + three[1] * 0.5).into();
                is_smooth = false;
            }
        }
        if is_smooth {
            break;
        }
    }
    points
}

/// Whether three points in a row bend with less than this radius.
fn is_tighter(three: &[Vector], radius_m: f64) -> bool {
    let (behind, ahead) = (three[1] - three[0], three[2] - three[1]);
    (ahead.unit() - behind.unit()).length() * radius_m > (behind.length() + ahead.length()) / 2.0
}
