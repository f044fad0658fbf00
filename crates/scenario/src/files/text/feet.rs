//! The signs that a file's lengths are in feet.

use super::words::{fold, words};

/// The survey foot differs by two parts in a million.
pub const FOOT_M: f64 = 0.3048;

/// Folded, and each before those that it ends with.
const NAMES: &str = "ussurveyfeet ussurveyfoot usfeet usfoot usft ftus footus feet foot ft";

/// A folded heading without its unit, if that is feet.
pub fn strip(heading: &str) -> Option<&str> {
    NAMES.split(' ').find_map(|it| heading.strip_suffix(it))
}

/// Whether a cell holds the unit and nothing else.
pub fn is_unit(cell: &str) -> bool {
    strip(&fold(cell)) == Some("")
}

pub fn are_mentioned(text: &str) -> bool {
    words(text).any(|it| is_unit(&it))
}
