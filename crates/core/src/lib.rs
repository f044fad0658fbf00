//! The Quiet Mesh protocol, with no IO and no clock of its own.
//!
//! Read [`Node`] first: it is one station. [`Planner`] says when its radio transmits, and a
//! [`Fleet`] is what all stations share. The daemon and the simulator drive these same types.

#![cfg_attr(not(test), no_std)]
#![warn(missing_docs)]

#[macro_use]
extern crate alloc;
#[cfg(feature = "std")]
extern crate std;

mod account;
mod algorithms;
mod book;
mod carrier;
mod crypto;
mod fence;
mod fenced;
mod fleet;
mod gossip;
mod node;
mod rekey;
mod schedule;
mod set;
mod storage;
mod vector;
mod wire;

pub use algorithms::{
    Algorithm, Catalog, CatalogError, Census, Field, FieldKind, MAX_FIELDS, MAX_STATE_LEN, Member,
    RunContext, Stateful,
};
pub use book::decision::{Decision, LEARNABLE_RUNS};
pub use book::order_id::OrderId;
pub use crypto::broadcast::{Broadcast, KeyTree, LEAVES, Leaf, PathKeys};
pub use crypto::keys::{Keys, MAX_RUN_JUMP, erase_stack, insecure_secret};
pub use crypto::seal::{Seal, TAG_LEN};
pub use fence::{
    Direction, DownRelay, Fence, FenceCells, FenceError, FenceMap, FenceRelay, FenceShape,
    PATH_LOSS_EXPONENT, Stretch, Upkeep, WeakRelay,
};
pub use fenced::report::{RunReport, Stall};
pub use fleet::class::{
    Class, ClassError, MAX_STATIONS, Place, RadioRate, Role, ScheduleKind, StationId,
};
pub use fleet::origin::{FarFromOrigin, Origin};
pub use fleet::past::OldRoster;
pub use fleet::phase::{Block, Phase, PhaseKind};
pub use fleet::time::{Run, Slot, Time};
pub use fleet::timetable::{CellSlot, Timetable};
pub use fleet::timing::{HOPS_PER_RANGE, Timing};
pub use fleet::{Fleet, FleetError, quorum_of};
pub use node::{Boot, Event, Node, NodeStatus};
pub use rekey::{Courier, Fountain, MAX_ANNOUNCEMENT_LEN, Pieces, Serial, runs_to_spread};
pub use schedule::apertures::{
    Aperture, ApertureDuty, ApertureRules, ApertureRun, ApertureTuning, ContentionLevel, Ground,
    GroundError, GroundPoint, LINK_BOUNDS, Site, SiteError, Standpoint, Unsuited,
    advised_cover_backoff,
};
pub use schedule::cells::cell_levels;
pub use schedule::cells::cues::{Cues, Gate, Seat};
pub use schedule::plan::{FULL_RANGE, Plan};
pub use schedule::radio_use::{FleetUse, RadioUse};
pub use schedule::{FleetPlanner, Planner, aloha_share};
pub use storage::fate::{Fate, Inquiry, Tracked};
pub use storage::index::KEYS_KEPT;
pub use storage::input::{Ack, Change, Input, Refusal};
pub use storage::intake::Screened;
pub use storage::outbox::{Order, OrderFate, OrderRefusal};
pub use storage::outcome::{Outcome, Recovery};
pub use storage::receipt::{BadReceipt, InputNumber, Receipt};
pub use storage::store::{FORMAT_VERSION, MemoryStore, Record, Store, StoreError, Write};
