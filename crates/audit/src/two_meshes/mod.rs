//! Promise 4's own test: can a classifier tell which of two meshes it heard?

mod classifiers;
mod comparison;
mod judge;
mod likelihood;
mod table;
mod tournament;

pub use comparison::{Comparison, Finding, LIMIT, MeshSummary, Recordings};
pub use judge::{Attempt, Clue, PoolScore, RunCounts};
pub use tournament::{DeploymentScore, Tournament};
