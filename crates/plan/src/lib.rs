//! Sizes a Quiet Mesh fleet: its fence, class, air time, radio, battery, commits and exposure.
//!
//! Nothing here models the protocol. Run lengths come from the core's timing, and radio duty and
//! commits from playing it.

mod batteries;
mod commits;
mod cost;
mod covering;
mod duty;
mod exposure;
mod fence;
mod long_links;
mod map;
mod options;
mod prices;
mod questions;
mod radio;
mod rehearsal;
mod report;
mod splits;

pub use batteries::{Batteries, Battery, BatteryQuestion, USABLE_SHARE};
pub use commits::Commits;
pub use cost::{RelayEnergy, RunCost, SEASON_DAYS, StationCost, WindowCost};
pub use covering::covering_class;
pub use exposure::ExposedPosts;
pub use fence::{CrewWork, Errand, FenceSummary, Resilience};
pub use long_links::{LongLink, LongLinks};
pub use options::{FenceOption, RadioOption};
pub use prices::Price;
pub use questions::{Instead, PlanQuestions};
pub use radio::{DutyLimit, RadioReach, power_span_db};
pub use rehearsal::{ENOUGH_COUNTED, counted_share, grown_in_use};
pub use report::{GroundSummary, PlanReport, cover_backoff};
pub use splits::{Splits, WeakSpot};
