//! The fence: fixed stations that hide the rovers and carry each run. Each part builds on those before it.
//!
//! | Part | Says |
//! |---|---|
//! | `geometry` | Where the stations stand, whom each reaches, and when a cell may open |
//! | `frames` | The fields of each kind of frame, and their bytes |
//! | [`timetable`] | The blocks of a run, their lengths, and whose slots they are |
//! | [`access`] | Who transmits in each slot, and how loudly |
//! | [`transport`] | What each station says in them: entries, the proposal and votes |

// A new stage must be given its place in every match.
#[deny(clippy::wildcard_enum_match_arm)]
pub mod access;
pub(crate) mod frames;
mod geometry;
#[deny(clippy::wildcard_enum_match_arm)]
pub mod timetable;
#[deny(clippy::wildcard_enum_match_arm)]
pub mod transport;

pub use geometry::*;
