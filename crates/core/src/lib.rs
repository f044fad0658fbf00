//! The Quiet Mesh protocol, with no IO and no clock of its own.

#![warn(missing_docs)]

mod algorithm;
mod catalog;
mod census;
mod class;
mod plan;
mod schedule;
mod time;
mod timing;

pub use algorithm::{Algorithm, Field, FieldKind, MAX_FIELDS, Member};
pub use catalog::{Catalog, CatalogError};
pub use census::Census;
pub use class::{Class, ClassError, MAX_STATIONS, Place, Radio, Role, ScheduleKind, StationId};
pub use plan::Plan;
pub use schedule::{FleetPlanner, Placement, Planner, aloha_share};
pub use time::{Run, Slot, Time};
pub use timing::Timing;
