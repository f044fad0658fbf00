//! The Quiet Mesh station daemon, its store and its provisioning.
//!
//! [`provision`] makes a [`Folder`] for each station of a [`Roster`]. A [`Daemon`] runs in one such
//! folder: it drives the core's `Node` from a radio, keeps its state in a [`RedbStore`], and
//! answers clients on a Unix socket.

#![warn(missing_docs)]

mod api;
mod command;
mod daemon;
mod fleet;
mod folder;
mod store;

pub use command::Command;
pub use daemon::{Daemon, Stopper};
pub use fleet::{Roster, Secret, install_epoch, provision};
pub use folder::Folder;
pub use redb;
pub use store::{FileVolume, RedbStore, Volume};
