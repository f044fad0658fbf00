//! What a fleet is provisioned with, and how that lies in its stations' folders.

mod announcement;
mod courier;
pub(crate) mod epochs;
mod hazards;
mod history;
mod identity;
mod install;
mod key_file;
mod operator;
mod outlook;
mod provision;
mod released_period;
mod roster;
mod standing;
mod succession;
mod taken_back;
mod terrain;
mod timeliness;

pub use epochs::{epoch_of, fleet_of, station_of};
pub use hazards::Hazards;
pub(crate) use identity::{BY_HAND, Identity};
pub(crate) use install::signed_serial;
pub use install::{
    Installed, install_announcement, install_epoch, is_replaced_in, replace_lost_epochs,
};
pub(crate) use key_file::KeyFile;
pub use operator::OperatorFolder;
pub(crate) use outlook::{Outlook, ShutOut};
pub(crate) use provision::SEEDED;
pub use provision::{Secret, announce, provision, provision_after, random_secret};
pub use roster::Roster;
pub use succession::RosterChanges;
pub use timeliness::{Spreading, catch_up, check_time_to_spread, enter_begun_epochs};
