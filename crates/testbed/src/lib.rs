//! Plays Quiet Mesh scenarios on real processes: the [`channel`], and a launcher with a live page.

#![warn(missing_docs)]

pub mod channel;
mod cluster;
mod fault_socket;
pub mod layout;
mod live;
mod processes;
mod roster;
mod settings;

pub use fault_socket::request_fault;
pub use processes::{LAUNCHER, die_with_launcher};
pub use roster::roster_of;
pub use settings::ClusterSettings;
