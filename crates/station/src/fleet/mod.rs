//! What a fleet is provisioned with, and how that lies in its stations' folders.

mod announcement;
mod courier;
pub(crate) mod epochs;
mod identity;
mod key_file;
mod operator;
mod provision;
mod roster;
mod succession;

pub use epochs::{install_announcement, install_epoch, station_of};
pub(crate) use identity::Identity;
pub(crate) use key_file::KeyFile;
pub use operator::OperatorFolder;
pub(crate) use provision::SEEDED;
pub use provision::{Secret, announce, provision, random_secret};
pub use roster::Roster;
pub use succession::RosterChanges;
