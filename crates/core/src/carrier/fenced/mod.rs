//! A run on the fence. A [`Relay`] is what a fixed station says in one run, and a [`Rover`] what a
//! rover does.
//!
//! Entries and motions are bytes to them, so a relay carries rows that it cannot read. Only the
//! [`Clerk`] lays them on the book.
//!
//! `station.rs` drives them for a node: it calls `begin` with each block, and then takes the `plan`. It
//! seals each `frame` for its slot and its `binding`, and lets them `hear` only what opens under that.

mod archive;
mod batteries;
mod clerk;
mod freight;
mod gather;
mod held;
mod lock;
mod member;
mod naming;
mod overhearing;
mod relay;
mod rover;
mod seating;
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
pub(super) use station::Fenced;

/// What a relay asks of the book.
pub trait Clerk {
    /// The motion of these entries, or a report of why there is none.
    fn draft(&self, entries: &Gather) -> Text;

    /// Whether these votes decide `motion`.
    fn is_quorum(&self, motion: &[u8], votes: &Gather) -> bool;
}
