//! Sizes a Quiet Mesh fleet: its class, air time, battery, commits and exposure.
//!
//! Nothing here models the protocol. Run lengths come from the core's timing, radio duty from its
//! planner, and commits from playing it.

mod airtime;
mod command;
mod commits;
mod covering;
mod decoys;
mod exposure;
mod ground;
mod output;
mod report;
mod splits;
mod text;

pub use command::Command;
