//! The rules of one chain of epochs.
//!
//! Keys change by the clock, and the voters by consensus. An [`Epoch`] says who has keys from when. A
//! snapshot's [`Header`] says whose quorum the next run needs.
//!
//! `crates/search/tests/chain` checks these rules, and `journal/one-chain-of-epochs.md` gives the reasons.

mod epoch;
mod header;
mod operator;
mod stored;

pub use epoch::{Electorate, Epoch, Gap, Membership, Start, in_force, is_wanted, quorum_of};
pub use header::{Disk, Entrant, Entrants, Header, Version, may_enter};
pub use operator::{Allowance, TooFewLeft};
