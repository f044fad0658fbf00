//! The signs that a file's lengths are in feet.

use quiet_mesh_core::Place;

use super::text::fold;
use crate::Mesh;
use crate::graph::Graph;

/// The survey foot differs by two parts in a million.
pub(super) const FOOT_M: f64 = 0.3048;

/// Folded, and each before those that it ends with.
const NAMES: [&str; 10] = [
    "ussurveyfeet",
    "ussurveyfoot",
    "usfeet",
    "usfoot",
    "usft",
    "ftus",
    "footus",
    "feet",
    "foot",
    "ft",
];

/// A folded heading without its unit, if that is feet.
pub(super) fn strip(heading: &str) -> Option<&str> {
    NAMES.iter().find_map(|it| heading.strip_suffix(it))
}

/// Whether a cell holds the unit and nothing else.
pub(super) fn is_unit(cell: &str) -> bool {
    strip(&fold(cell)) == Some("")
}

pub(super) fn are_mentioned(text: &str) -> bool {
    text.split(|it: char| !it.is_alphabetic()).any(is_unit)
}

/// Whether stations at these places are one mesh as feet, and far from one as metres.
pub(super) fn would_join(places: &[Place], range_m: f64) -> bool {
    let joined = |range_m| Graph::new(Mesh::of(places, range_m).hearers()).parts()[0].len();
    10 * joined(range_m) < 9 * places.len() && joined(range_m / FOOT_M) == places.len()
}
