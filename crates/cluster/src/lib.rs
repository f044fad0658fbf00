//! Plays Quiet Mesh scenarios on real processes or in one process.
//!
//! One player follows a script of inputs, faults and questions, and records what it is told. It
//! plays on a stage, of which there are two: the simulator, and a process for each station.

#![warn(missing_docs)]

mod command;
mod console;
mod log;
mod options;
mod player;
mod report;
mod script;
mod show;
mod simulated;
mod stage;

pub use command::Command;
pub use script::time_of;
pub use show::setup;
