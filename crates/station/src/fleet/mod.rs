//! What a fleet is provisioned with, and how that lies in its stations' folders.

pub(crate) mod epochs;
mod identity;
mod key_file;
mod provision;
mod roster;

pub use epochs::install_epoch;
pub(crate) use identity::Identity;
pub(crate) use key_file::KeyFile;
pub(crate) use provision::{SEEDED, random_secret};
pub use provision::{Secret, provision};
pub use roster::Roster;
