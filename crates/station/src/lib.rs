//! The Quiet Mesh station daemon, its store and its provisioning.

mod command;

pub use command::Command;
