//! What a station saves, and what it comes back with after a restart.

pub(crate) mod endorsements;
pub(crate) mod first_write;
pub(crate) mod lineage;
pub(crate) mod log;
pub(crate) mod outbox;
pub(crate) mod outcome;
pub(crate) mod saver;
pub(crate) mod snapshot_record;
pub(crate) mod store;
pub(crate) mod unproven;
pub(crate) mod voter;
