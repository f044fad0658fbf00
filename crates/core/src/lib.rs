//! The Quiet Mesh protocol, with no IO and no clock of its own.
//!
//! Read [`Node`] first: it is one station. [`Planner`] says when its radio transmits, and a
//! [`Fleet`] is what all stations share. The daemon and the simulator drive these same types.

#![warn(missing_docs)]

mod account;
mod algorithms;
mod archive;
mod ballots;
mod bits;
mod class;
mod durable;
mod entry;
mod fate;
mod fleet;
mod frame;
mod gossip;
mod input;
mod keys;
mod ledger;
mod mix;
mod node;
mod outcome;
mod parity;
mod past;
mod plan;
mod round;
mod rows;
mod sample;
mod saver;
mod schedule;
mod seal;
mod seams;
mod set;
mod spreading;
mod store;
mod table;
mod time;
mod timing;
mod widths;

pub use algorithms::{
    Algorithm, Catalog, CatalogError, Census, Field, FieldKind, MAX_FIELDS, Member,
};
pub use class::{
    Agreement, Carrier, Class, ClassError, MAX_STATIONS, Place, Radio, Role, ScheduleKind,
    StationId,
};
pub use durable::RECEIPTS;
pub use fate::{Fate, Inquiry};
pub use fleet::{Fleet, FleetError};
pub use input::{Ack, Change, Input, Refusal};
pub use keys::{Keys, MAX_RUN_JUMP, insecure_secret};
pub use node::{Boot, Event, Node, Status};
pub use outcome::{Decision, Outcome, Recovery};
pub use past::LEARNABLE_RUNS;
pub use plan::Plan;
pub use schedule::{FleetPlanner, Layer, Placement, Planner, Ranking, aloha_share};
pub use seal::{Seal, TAG_LEN};
pub use store::{FORMAT_VERSION, MemoryStore, Record, Store, StoreError, Write};
pub use time::{Run, Slot, Time};
pub use timing::Timing;
