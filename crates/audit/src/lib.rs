//! Plays the rival against Quiet Mesh: what do listening posts learn?
//!
//! A [`Subject`] is a mesh under some [`Conditions`], and a [`Recorder`] plays its runs to posts.
//! From the bottom up, `world` has the meshes and posts, `features` what is counted in a run,
//! `record` the ways to play one, and `learn` the learners. On those stand the audits:
//!
//! - [`Recordings`] of two meshes give a [`Comparison`], which is promise 4's own test;
//! - a [`Tournament`] repeats that over many pairs and [`Deployment`]s of posts in an [`Arena`];
//! - [`Pooling`] asks what many runs give away of a mesh that the rival has never heard;
//! - an [`Exposure`] does both for one mesh;
//! - [`Thefts`] ask what a stolen relay adds to the posts.

mod advice;
mod exposure;
mod features;
mod learn;
mod page;
mod pooled;
mod record;
mod thief;
mod two_meshes;
mod wording;
mod world;

pub use advice::{Cause, Diagnosis};
pub use exposure::{Effort, Exposure, Glance, Hotspot, Remedy, glance};
pub use learn::Score;
pub use pooled::{Located, PooledScore, Pooling};
pub use record::{Progress, Recorder};
pub use thief::{Question, Thefts};
pub use two_meshes::{
    Attempt, Clue, Comparison, DeploymentScore, Finding, LIMIT, MeshSummary, Obstacle, PoolScore,
    Recordings, RunCounts, Tournament,
};
pub use wording::{Explanation, Listing};
pub use world::{
    Arena, Conditions, Deployment, MAX_POSTS, POSTS, Population, Subject, share_fence_faults,
};
