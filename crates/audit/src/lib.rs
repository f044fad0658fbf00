//! Plays the rival against Quiet Mesh: can two meshes be told apart from their taps.

mod command;

pub use command::Command;
