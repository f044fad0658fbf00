//! The Quiet Mesh protocol, with no IO and no clock of its own.
//!
//! Read [`Node`] first: it is one station. [`Planner`] says when its radio transmits, and a
//! [`Fleet`] is what all stations share. The daemon and the simulator drive these same types.

#![cfg_attr(not(test), no_std)]
#![warn(missing_docs)]
// See `Fixed`.
#![cfg_attr(target_os = "none", allow(unreachable_code, unused_variables))]

#[macro_use]
extern crate alloc;
#[cfg(feature = "std")]
extern crate std;

mod account;
mod algorithms;
mod basics;
mod carrier;
pub mod chain;
pub mod change;
mod crypto;
pub mod fence;
mod fleet;
pub mod layout;
mod node;
mod rekey;
pub mod reports;
mod schedule;
mod snapshot;
mod storage;
mod wire;

pub use algorithms::{
    Algorithm, Catalog, CatalogError, Census, Field, FieldKind, MAX_FIELDS, MAX_STATE_LEN, Member,
    RunContext, Stateful,
};
pub use basics::clock_proof::{ClockProof, ClockStep, RUNS_OF_PROOF};
pub use basics::numbering::{Numbering, Rest, RunCount};
pub use basics::origin::{FarFromOrigin, Origin};
pub use basics::place::{FULL_RANGE, Place};
pub use basics::station::{MAX_STATIONS, NotOneStation, Role, StationId, find_station};
pub use basics::time::{KEPT_RUNS, LEARNABLE_RUNS, Run, Slot, Time};
pub use carrier::report::{RunReport, Stall};
pub use chain::{Allowance, quorum_of};
pub use crypto::broadcast::{Broadcast, Fork, KeyTree, LEAVES, PathKeys};
pub use crypto::keys::{Keys, MAX_RUN_JUMP, RunTimes, insecure_secret, operator_secret};
pub use crypto::ratchet::Ratchet;
pub use crypto::readers::Readers;
pub use crypto::rows::ParentsKey;
pub use crypto::salts::{Leaf, Salts};
pub use crypto::seal::Seal;
pub use crypto::secrets::Secrets;
pub use crypto::square::Square;
pub use crypto::stack::{erase_stack, erasing_stack};
pub use fence::access::upkeep::{DownRelay, Service, Stretch, Upkeep, WeakRelay};
pub use fleet::calendar::Calendar;
pub use fleet::charter::Charter;
pub use fleet::class::{Class, FenceShape, RadioRate, ScheduleKind};
pub use fleet::commons::{Commons, Received, Shared};
pub use fleet::lengths::gossip::HOPS_PER_RANGE;
pub use fleet::lengths::rows::RowSize;
pub use fleet::levels::ContentionLevel;
pub use fleet::limits::ClassError;
pub use fleet::past::dropped_field;
pub use fleet::phase::{Block, Phase, PhaseKind, Phases};
pub use fleet::stated::{Choices, FenceChoices, Stated};
pub use fleet::table_history::TableHistory;
pub use fleet::timing::Timing;
pub use fleet::{Fleet, FleetError, ROVER_SPEED_M_S};
pub use node::air::Measured;
pub use node::epochs::{Recent, taken_back_from};
pub use node::host::{Fix, Hardware, Host, Planning};
pub use node::standby_carrier::{Handback, StandbyCarrier};
pub use node::status::{Event, NodeStatus};
pub use node::work::{Work, Worked};
pub use node::{Boot, Node};
pub use rekey::announcement::{ANNOUNCEMENT_LAYOUT, Enclosure, Outfit, Recipient, Trailer};
pub use rekey::terrain::{Terrain, TerrainPatch};
pub use rekey::{
    Courier, Fountain, MAX_ANNOUNCEMENT_LEN, MAX_EPOCH, Pieces, Serial, abridge, serial_of,
    unabridge,
};
pub use schedule::apertures::{
    Aperture, ApertureDuty, ApertureRules, ApertureRun, ApertureTuning, Ground, GroundError,
    GroundPoint, LINK_BOUNDS, Site, SiteError, Standpoint, Unsuited, advised_cover_backoff,
};
pub use schedule::draws::Draws;
pub use schedule::plan::Plan;
pub use schedule::radio_use::{FleetUse, RadioUse};
pub use schedule::sync::SyncWords;
pub use schedule::{FleetPlanner, Planner, aloha_share};
pub use snapshot::Wait;
pub use snapshot::decision::Decision;
pub use snapshot::order_id::OrderId;
pub use storage::first_write::first_write;
pub use storage::lineage::LogVersion;
pub use storage::log::Stamp;
pub use storage::log::change::Change;
pub use storage::log::dropped::Dropped;
pub use storage::log::fate::{Fate, Inquiry, Tracked};
pub use storage::log::forgotten::Lapse;
pub use storage::log::input::{Ack, Input, Refusal};
pub use storage::log::receipt::{BadReceipt, InputNumber, Receipt};
pub use storage::log::records::{KEYS_KEPT, index_of};
pub use storage::log::resend::Resend;
pub use storage::log::screened::Screened;
pub use storage::log::taken::TakenKeys;
pub use storage::log::total::{TotalFate, TotalReport};
pub use storage::outbox::order::{Order, OrderFate, OrderRefusal, Sending};
pub use storage::outcome::{Outcome, Recovery};
pub use storage::saver::{Prepared, Save};
pub use storage::store::{FORMAT_VERSION, MemoryStore, Record, Store, StoreError, Write};
pub use wire::TAG_LEN;
pub use wire::discard::{Discard, Discards};
