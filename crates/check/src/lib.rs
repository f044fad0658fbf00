//! Judges a recorded Quiet Mesh client history against promises 1 to 3.

mod command;

pub use command::Command;
