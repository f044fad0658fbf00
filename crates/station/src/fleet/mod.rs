//! What a fleet is provisioned with, and how that lies in its stations' folders.

mod identity;
mod key_file;
mod provision;
mod roster;

pub use provision::provision;
pub use roster::Roster;
