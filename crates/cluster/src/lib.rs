//! Plays Quiet Mesh scenarios on real processes or in one process.

mod command;

pub use command::Command;
