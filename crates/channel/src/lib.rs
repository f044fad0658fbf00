//! The Quiet Mesh channel process, which plays the air for station processes.

mod command;

pub use command::Command;
