//! What stations say in a run on the fence: a [`Relay`] at each fixed station, and a [`Rover`].
//!
//! Entries and motions are bytes here, so a relay carries rows that it cannot read. Only the
//! [`Clerk`] knows what they mean. See `journal/the-thin-carrier.md`.
//!
//! A driver calls `begin` with each block, and then takes the `plan`. It seals each `frame` for its
//! slot and the station's `binding`, and lets a station `hear` only what opens under its own.

mod gather;
mod lock;
mod naming;
mod relay;
mod rover;
mod seating;
mod sign;
mod spread;

pub use gather::Gather;
pub use lock::{Lock, Offer};
pub use naming::Name;
pub use relay::Relay;
pub use rover::Rover;
pub use sign::Sign;
pub use spread::Text;

/// What a relay asks of the book.
pub trait Clerk {
    /// The motion of these entries, or a report of why there is none.
    fn draft(&self, entries: &Gather) -> Text;

    /// Whether these votes decide `motion`.
    fn is_quorum(&self, motion: &[u8], votes: &Gather) -> bool;
}
