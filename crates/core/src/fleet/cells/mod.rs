//! What is public about a run on the fence: its blocks, whose slots they are, and the laws that size them.

mod law;
mod layout;
mod notice;
mod timetable;
mod waves;

pub use law::*;
pub use layout::*;
pub use timetable::*;
pub(crate) use timetable::{ANNOUNCEMENT_LEN, Haul, POOLERS, SHORT_STATE};
pub(crate) use waves::CYCLE;

/// The passes of a roll call.
pub(crate) const PASSES: usize = 3;
