//! Fixed stations reach further than rovers. This is the rule by which a listener invites rovers to speak.
//!
//! A [`Fence`] is public. In each block some listeners are open, and every other station covers.
//! An open listener calls its roll, builds a [`Cell`] from the [`Answer`]s, and gets an [`Opening`].
//!
//! The invariant, on flat ground: with any `k` more stations gone, ground under no cover is reached
//! by all of a cell's speakers or by none. Nothing here takes any input from a rover.

mod cell;
mod design;
mod ladder;
mod link_estimate;
mod luck;
mod moves;
mod roll;
mod stations;
mod weak;

pub use cell::{Caller, Cell, Opening, RAISES_DB, Shut};
pub use design::{Answer, Design, MAX_CALLERS};
pub use ladder::{Ladder, PATH_LOSS_EXPONENT, Step, decibels, range_ratio};
pub use link_estimate::{LinkEstimates, MOST_CHANGE};
pub use roll::{REMOTE, ROLL, SPARE_CALLERS};
pub use stations::{Fence, FenceError, Index, Soundings, Station};
