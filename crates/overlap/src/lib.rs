//! What listening posts that share stations learn about a Quiet Mesh fleet.

mod command;

pub use command::Command;
