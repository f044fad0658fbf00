//! What a fleet is provisioned with, and how that lies in its stations' folders.

mod announcement;
mod calendars;
mod courier;
pub(crate) mod epochs;
mod erasure;
mod fresh_ratchet;
mod given;
mod identity;
mod install;
mod key_file;
mod ledger;
mod links;
mod names;
mod old_history;
mod operator;
mod outlook;
mod parent;
mod proof;
mod provision;
mod roster;
mod shares;
mod succession;
mod turn;
pub(crate) mod unsaved;
mod voters;

pub use announcement::NotSigned;
pub use courier::{hand_follower, note_in_force};
pub use epochs::{epoch_of, epochs_held, fleet_of, outfit_of, station_of};
pub use erasure::{RadioClock, Recovery};
pub use fresh_ratchet::ratchet_beside;
pub(crate) use identity::{BY_HAND, Identity};
pub(crate) use install::{Arrival, Saving, ShutOut, install_announcement};
pub use install::{
    Installed, WITH_OLD_FOLDERS, announced, catch_up, hand_announcement, install_epoch,
    replace_lost_epochs,
};
pub(crate) use key_file::KeyFile;
pub use operator::OperatorFolder;
pub(crate) use outlook::Outlook;
pub use parent::{OperatorFolders, Parent};
pub(crate) use provision::SEEDED;
pub use provision::{Secret, announce, provision, random_secret, trial_announcement};
pub use roster::Roster;
pub use succession::RosterChanges;
pub use turn::{NewEpoch, Turn};
