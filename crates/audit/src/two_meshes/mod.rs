//! Promise 4's own test: can a classifier tell which of two meshes it heard?

mod classifiers;
mod comparison;
mod judge;
mod likelihood;
mod table;
mod tournament;
mod verdict;

pub use comparison::{Comparison, MeshSummary, Obstacle, Recordings};
pub use judge::{Attempt, Clue, PoolScore, RunCounts};
pub use tournament::{DeploymentScore, Tournament};
pub use verdict::{Finding, LIMIT};
