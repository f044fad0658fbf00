//! How long each part of a run is. The snapshot and the carriers fit what they send into these lengths.

pub(crate) mod gossip;
pub(crate) mod reports;
pub(crate) mod room;
pub(crate) mod rows;
pub(crate) mod sealed;
