//! How a fleet goes from one epoch to the next. The daemon, the firmware and the search all drive this.
//!
//! A station has one epoch in force, and at most one pending. A pending epoch is a **command** until a run
//! commits a proposal that [names](crate::chain::Named) it, and is played from the next. [`Holdings`] decides
//! which epoch a station keeps, and [`Changeover`] the rest.
//!
//! Invariants:
//! 1. A station's epochs form one line: each descends from the one before.
//! 2. No command displaces one that the station's last proposal names, or that is committed.
//! 3. On a fence only fixed stations bear on when a change takes force, since posts may hear it begin.

mod changeover;
mod contact;
mod holdings;

pub use crate::rekey::ancestors::Ancestors;
pub use changeover::{Changeover, Heard};
pub use holdings::{Holdings, Pending, RUNS_OF_GRACE, Refusal, Source, Standing, Successor};
