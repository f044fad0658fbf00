//! The rules of one chain of epochs.
//!
//! An [`Epoch`] says who has keys. A snapshot's [`Header`] says whose quorum the next run needs, and may
//! [name](Named) the epoch that is to follow. A voter's [`Mark`] says whether it counts toward that quorum, and
//! `mark.rs` shows why no committed run is then undone.
//!
//! `crates/search/tests/chain` checks these rules, and `journal/one-chain-of-epochs.md` gives the reasons.

mod command;
mod epoch;
mod header;
mod mark;
mod memberships;
mod operator;
mod stored;

pub use command::Candidate;
pub use epoch::{Electorate, Epoch, Start, quorum_of};
pub use header::{Disk, Entrant, Entrants, Header, Named, Version, may_enter};
pub use mark::Mark;
pub use memberships::{Gap, Membership, Memberships};
pub use operator::{Allowance, TooFewLeft};
