//! What is public about a run on the fence: its blocks, whose slots they are, and the laws that size them.

mod beacon;
mod blocks;
mod law;
mod layout;
mod waves;

pub use blocks::*;
pub(crate) use blocks::{ANNOUNCEMENT_LEN, Budget, POOLERS, SHORT_STATE};
pub use law::*;
pub use layout::*;
pub(crate) use waves::CYCLE;

/// The passes of a roll call.
pub(crate) const PASSES: usize = 3;
