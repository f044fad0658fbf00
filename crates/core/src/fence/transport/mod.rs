//! A run on the fence. A [`Relay`] is what a fixed station says in one run, and a [`Rover`] what a
//! rover does.
//!
//! Entries and proposals are bytes to them, so a relay carries rows that it cannot read. Only the
//! [`Drafter`] lays them on the snapshot.
//!
//! `station.rs` drives them for a node: it calls `begin` with each block, and then takes the `plan`. It
//! seals each `frame` for its slot and its `binding`, and lets them `hear` only what opens under that.

mod archive;
mod batteries;
mod blob_buffer;
mod gather;
mod held;
mod lock;
mod member;
mod naming;
mod overhearing;
mod relay;
mod relay_state;
mod reservation_table;
mod rover;
mod sign;
mod spread;
mod station;
mod voices;

pub use gather::Gather;
pub use lock::{Lock, Offer};
pub use naming::Name;
pub use overhearing::{Overheard, Overhearing};
pub use relay::Relay;
pub use rover::Rover;
pub use sign::Sign;
pub use spread::Text;
pub(crate) use station::Fenced;

/// What a relay asks of the snapshot.
pub trait Drafter {
    /// The proposal of these entries, or a report of why there is none.
    fn draft(&self, entries: &Gather) -> Text;

    /// Whether these votes decide `proposal`.
    fn is_quorum(&self, proposal: &[u8], votes: &Gather) -> bool;
}
