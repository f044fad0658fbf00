//! Reads, writes, generates and measures Quiet Mesh scenarios.

mod command;

pub use command::Command;
