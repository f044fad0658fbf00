//! What a station saves, and what it recovers after a restart.

pub(crate) mod head;
pub(crate) mod inputs;
pub(crate) mod lineage;
pub(crate) mod older;
pub(crate) mod outbox;
pub(crate) mod outcome;
pub(crate) mod own_entry;
pub(crate) mod recovery;
pub(crate) mod saver;
pub(crate) mod shelf;
pub(crate) mod store;
pub(crate) mod unproven;
