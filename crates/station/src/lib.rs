//! The Quiet Mesh station daemon, its store and its provisioning.
//!
//! [`provision`] makes a [`Folder`] for each station of a [`Roster`].

#![warn(missing_docs)]

mod command;
mod fleet;
mod folder;

pub use command::Command;
pub use fleet::{Roster, provision};
pub use folder::Folder;
