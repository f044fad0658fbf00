//! Sizes a Quiet Mesh fleet: its fence, class, air time, radio, battery, commits and exposure.
//!
//! Nothing here models the protocol. Run lengths come from the core's timing, radio duty from its
//! planner, and commits from playing it.

mod airtime;
mod commits;
mod covering;
mod duty;
mod exposure;
mod fence;
mod long_links;
mod map;
mod radio;
mod report;
mod schedules;
mod splits;

pub use airtime::{RunCost, SEASON_DAYS, ScheduleCost, StationCost};
pub use commits::Commits;
pub use covering::covering_class;
pub use duty::RadioDuty;
pub use exposure::ExposedPosts;
pub use fence::{CrewWork, Errand, FenceSummary};
pub use long_links::{LongLink, LongLinks};
pub use radio::{DutyLimit, RadioReach};
pub use report::{GroundSummary, PlanQuestions, PlanReport, cover_backoff};
pub use schedules::FenceOption;
pub use splits::{Splits, WeakSpot};
