//! A whole Quiet Mesh fleet in one process: the real core on the real channel rule, from a seed.
//!
//! A [`Sim`] is played one block at a time. Between blocks its caller offers inputs and injects
//! faults, and during one a [`Probe`] watches the air.

#![warn(missing_docs)]

pub mod air;
mod answer;
mod host;
pub mod player;
mod probe;
mod sim;

use answer::RunAnswer;
pub use host::{Disk, Host, Power, WriteFault};
pub use probe::{Block, Probe, on_frames};
pub use sim::{Setup, Sim};
