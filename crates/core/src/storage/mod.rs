//! What a station saves, and what it recovers after a restart.

pub(crate) mod durable;
pub(crate) mod fate;
pub(crate) mod index;
pub(crate) mod input;
pub(crate) mod intake;
pub(crate) mod ledger;
pub(crate) mod outbox;
pub(crate) mod outcome;
pub(crate) mod receipt;
pub(crate) mod saver;
pub(crate) mod shelf;
pub(crate) mod store;
