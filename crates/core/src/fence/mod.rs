//! The fence: fixed stations that hide the rovers and carry each run. Each part builds on those before it.
//!
//! | Part | Says |
//! |---|---|
//! | `geometry` | Where the stations stand, whom each reaches, and when a cell may open |
//! | [`timetable`] | The blocks of a run, their lengths, and whose slots they are |
//! | [`access`] | Who transmits in each slot, and how loudly |
//! | [`transport`] | What the frames say: entries, the proposal and votes |

pub mod access;
mod geometry;
pub mod timetable;
pub mod transport;

pub use geometry::*;
