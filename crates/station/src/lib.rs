//! The Quiet Mesh station daemon, its store and its provisioning.
//!
//! [`provision`] makes a [`Folder`] for each station of a [`Roster`]. A [`Daemon`] runs in one such
//! folder: it drives the core's `Node` from a radio, keeps its state in a [`DiskStore`], and
//! answers clients on a Unix socket.

#![warn(missing_docs)]

mod api;
mod binding;
mod daemon;
mod first_run;
mod fleet;
mod folder;
mod key_list;
mod machine;
mod mark;
mod medium;
mod store;
mod threads;
mod uptime;

pub use api::{StoppedLog, read_history};
pub use binding::{Arrival, bind_to_this_machine};
pub use daemon::{Daemon, Stopper};
pub use first_run::first_run_of_fleet;
pub use fleet::{
    Installed, NewEpoch, NotSigned, OperatorFolder, OperatorFolders, Parent, RadioClock, Recovery,
    Roster, RosterChanges, Secret, Turn, WITH_OLD_FOLDERS, announce, announced, catch_up, epoch_of,
    epochs_held, fleet_of, hand_announcement, hand_follower, install_epoch, note_in_force,
    outfit_of, provision, random_secret, ratchet_beside, replace_lost_epochs, station_of,
    trial_announcement,
};
pub use folder::{Folder, sync_tree};
pub use medium::SCRATCH_VARIABLE;
pub use store::{Bytes, DiskStore, FileVolume, Volume};
pub use threads::prepare_threads_with;
