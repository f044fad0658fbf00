//! Where a fence's decoys stand.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::ground::{CentreLine, Ground};
use crate::Place;

/// In ranges: from one decoy of a row to the next, and the width of floor that one row serves.
const SPACING: f64 = 0.61;
const ROW_WIDTH: f64 = 0.5;

/// In ranges: how far outside the rim the side rows stand, and from one of their decoys to the next.
const SIDE_OFFSET: f64 = 0.8;
const SIDE_SPACING: f64 = 0.8;

/// In ranges: how far past each end a pair of decoys stands, and how far to each side of the line.
const END_PAIRS: [(f64, f64); 2] = [(1.2, 0.2), (1.1, 0.6)];

/// Fixed decoys whose covers, and not the rovers', draw the edge of what posts hear. A greater fence
/// hides more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FenceKind {
    /// No fence. Any decoys play the schedule as rovers do.
    #[default]
    None,
    /// Along the floor, against posts on it.
    Floor,
    /// Also a row on each side, against posts beside the canyon and beyond its ends. Its covers
    /// deafen any rover that is off the floor.
    Sides,
}

/// The places of a fence's decoys on a valid ground.
pub fn fence_places(ground: &Ground, range_m: f64, fence: FenceKind) -> Vec<Place> {
    let mut places = Vec::new();
    for line in ground.centre_lines().filter(|_| fence != FenceKind::None) {
        for along_m in stops(&line, SPACING * range_m) {
            let (centre, width_m) = line.at(along_m);
            let across = line.heading(along_m, range_m / 4.0).left();
            let rows = libm::ceil(width_m / (ROW_WIDTH * range_m));
            let offsets = (0..rows as usize).map(|row| ((row as f64 + 0.5) / rows - 0.5) * width_m);
            places.extend(offsets.map(|aside_m| Place::from(centre + across * aside_m)));
        }
    }
    for line in ground.centre_lines().filter(|_| fence == FenceKind::Sides) {
        // At a fork, a row would cross the other line's floor.
        let clear = |place: &Place| ground.distance_m(*place) > SIDE_OFFSET * range_m / 2.0;
        let mut pair = |along_m, aside_m: f64| {
            let centre = line.at(along_m).0;
            let across = line.heading(along_m, range_m / 4.0).left() * aside_m;
            places.extend(
                [centre + across, centre - across]
                    .map(Place::from)
                    .into_iter()
                    .filter(clear),
            );
        };
        for along_m in stops(&line, SIDE_SPACING * range_m) {
            pair(along_m, line.at(along_m).1 / 2.0 + SIDE_OFFSET * range_m);
        }
        // No rover stands beyond an end to cover for a decoy that is down, so more close it.
        for (out, aside) in END_PAIRS {
            pair(-out * range_m, aside * range_m);
            pair(line.length_m() + out * range_m, aside * range_m);
        }
    }
    places
}

/// Even stops at most `spacing_m` apart, from one before the line's start to one past its end.
fn stops(line: &CentreLine, spacing_m: f64) -> impl Iterator<Item = f64> + use<> {
    let steps = libm::ceil(line.length_m() / spacing_m);
    let step_m = line.length_m() / steps;
    (-1..=steps as i64 + 1).map(move |step| step as f64 * step_m)
}
