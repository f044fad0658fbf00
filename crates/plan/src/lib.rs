//! Sizes a Quiet Mesh fleet: class, air time, battery and exposure.

mod command;

pub use command::Command;
