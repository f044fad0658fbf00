//! A run on the fence. A [`Relay`] is what a fixed station says in one run, and a [`Rover`] what a
//! rover does.
//!
//! Entries and proposals are bytes to them, so a relay carries rows that it cannot read. Only the
//! [`Drafter`] lays them on the snapshot.
//!
//! `round.rs` drives them through one run: it calls `begin` with each block, and then takes the `plan`. It
//! seals each `frame` for its slot and its `binding`, and lets them `hear` only what opens under that.
//! `station.rs` keeps what lasts from run to run, and is what a node sees.

mod announcements;
mod archive;
mod batteries;
mod blob_buffer;
mod gather;
mod grant;
mod held;
mod lock;
mod member;
mod overhearing;
mod player;
mod relay;
mod relay_state;
mod round;
mod rover;
mod spread;
mod station;
mod voices;
mod voter_entry;
mod window;

pub use super::frames::{Locked, Name, Offer, Sign};
pub use gather::Gather;
pub use lock::Lock;
pub use overhearing::{Overheard, Overhearing};
pub use relay::{Relay, VoterEntry};
pub use rover::Rover;
pub use spread::Text;
pub(crate) use station::Fenced;

use super::Index;

/// What a relay asks of the snapshot.
pub trait Drafter {
    /// The proposal of these `rows`, or a report of why there is none. Which it is follows from the voters' `entries`.
    fn draft(&self, entries: &[VoterEntry], rows: &Gather) -> Text;

    /// Whether the `votes` of these fixed stations decide `proposal`.
    fn is_quorum(&self, proposal: &[u8], votes: &[Index]) -> bool;
}
