//! How a fleet goes from one epoch to the next. The daemon, the firmware and the search all drive this.
//!
//! A station has one epoch in force, and at most one pending. A pending epoch is **offered** until a run
//! shows that the fleet holds it, and is then **confirmed**. It begins once it is confirmed and its
//! first run has come. [`Holdings`] decides which epoch a station keeps, and [`Changeover`] the rest.
//!
//! Invariants:
//! 1. A station's epochs form one line: each descends from the one before.
//! 2. Nothing that a run carries displaces a confirmed epoch, at a station that is with its fleet.
//! 3. On a fence no commit confirms a new timetable, since posts hear that begin.

mod changeover;
mod contact;
mod holdings;

pub use crate::rekey::ancestors::Ancestors;
pub use changeover::{Changeover, Heard};
pub use holdings::{Holdings, Pending, Refusal, Source, Standing, Successor};
