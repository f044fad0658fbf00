//! Seeded fault search on the Quiet Mesh core and store.

mod command;

pub use command::Command;
