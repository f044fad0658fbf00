//! The simulated radio channel of Quiet Mesh: who hears what, and the tap.
//!
//! A [`Medium`] applies the channel rule to one block of plans at a time. It never sees a frame:
//! it says who receives from whom, and the caller moves the bytes.

mod collisions;
pub(crate) mod frame;
mod medium;
mod reach;
mod receptions;
mod service;
mod sinr;
mod strengths;
mod tap;

pub use frame::Frame;
pub use medium::Medium;
pub use quiet_mesh_core::RadioUse;
pub use receptions::{Reception, Receptions};
pub use service::{Piece, Service};
pub use tap::{Tap, TapFormat, TapOptions};
