//! Reads, writes, generates and measures Quiet Mesh scenarios.
//!
//! A [`Scenario`] is a mesh, its listening posts, and what happens to it. It comes from a folder
//! of files or from the seeded generators in [`generate`]. [`Measures`] says how its mesh compares
//! with its class, and [`Map`] draws it.

mod channel;
mod fence;
mod fields;
mod files;
mod floor;
pub mod generate;
pub mod geometry;
mod graph;
mod impairments;
mod located;
mod map;
mod measures;
mod mesh;
mod outline;
mod path_loss;
pub mod placer;
mod proposal;
mod radios;
mod scenario;
mod script;
mod shadows;
mod soundings;
mod suitability;
mod walk;

pub use channel::Channel;
pub use fence::{
    Colours, FenceDuty, FenceRule, Flaw, MOST_DEAF_DB, RelaySettings, Stop, USUAL_ANTENNA_M,
};
pub use files::{PolygonUse, Survey, create_private, save_table};
pub use floor::Floor;
pub use impairments::Impairments;
pub use located::{Located, degrees};
pub use map::Map;
pub use measures::Measures;
pub use mesh::{Link, Mesh, RadioPath};
pub use radios::{Band, PowerDraw, RadioProfile, UsableRadio};
pub use scenario::{Post, Scenario, Station};
pub use script::{Fault, FaultKind, Move, ScriptedInput};
pub use shadows::Shadows;
pub use soundings::Soundings;
