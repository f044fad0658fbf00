//! Seeded fault search on the Quiet Mesh core and store.
//!
//! A [`World`] is a simulated fleet with clients, whose every answer goes to the judge of
//! `quiet-mesh check`. A test scripts one with [`Action`]s, and a [`Trial`] draws them from a seed.

pub mod chain;
mod changes;
mod drive;
mod lineage;
mod marks;
mod meshes;
mod nemesis;
mod sweep;
mod torn_disk;
mod trial;
mod world;

pub use drive::Drive;
pub use lineage::keeps_state;
pub use marks::MarkKind;
pub use meshes::{clique, fenced, next_epoch, refit};
pub use sweep::{Calm, Failure, Sweep};
pub use torn_disk::TornStore;
pub use trial::Trial;
pub use world::{Action, Coverage, Heir, Manner, TrialReport, Visit, World};
