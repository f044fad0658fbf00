//! What a fleet is provisioned with, and how that lies in its stations' folders.

mod announcement;
mod courier;
pub(crate) mod epochs;
mod identity;
mod install;
mod key_file;
mod operator;
mod provision;
mod released_period;
mod roster;
mod succession;
mod terrain;

pub use epochs::station_of;
pub(crate) use identity::Identity;
pub use install::{Installed, check_time_to_spread, install_announcement, install_epoch};
pub(crate) use install::{Outlook, ShutOut, signed_serial};
pub(crate) use key_file::KeyFile;
pub use operator::OperatorFolder;
pub(crate) use provision::SEEDED;
pub use provision::{Secret, announce, provision, random_secret};
pub use roster::Roster;
pub use succession::RosterChanges;
