//! Reads, writes, generates and measures Quiet Mesh scenarios.
//!
//! A [`Scenario`] is a mesh, its listening posts, and what happens to it. It comes from a folder
//! of files or from the seeded generators in [`generate`].

#![warn(missing_docs)]

mod command;
pub mod generate;
mod scenario;

pub use command::Command;
pub use scenario::{Change, Fault, FaultKind, Input, Move, Post, Scenario, Station};
