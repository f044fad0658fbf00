//! What is audited: a mesh under some conditions, its rivals, and where the posts stand.

mod arena;
mod cell_run;
mod cells;
mod conditions;
mod control;
mod deployment;
mod planting;
mod population;
mod probes;
mod scouting;
mod script;
mod subject;
mod terrain;
mod trial;

pub use arena::Arena;
pub(crate) use cell_run::{CellRun, Voice};
pub(crate) use cells::Beats;
pub use conditions::Conditions;
pub(crate) use conditions::{Inputs, Receiver, Secret};
pub(crate) use control::Control;
pub use deployment::{Deployment, MAX_POSTS, POSTS};
pub use population::Population;
pub(crate) use scouting::{Prospect, best_places};
pub(crate) use script::nearest_rovers;
pub use script::share_fence_faults;
pub use subject::Subject;
use terrain::Terrain;
pub(crate) use trial::Trial;

use rand::SeedableRng;
use rand::rngs::SmallRng;

/// Thirty-two bytes that follow from a purpose and some numbers alone.
pub(crate) fn derive(purpose: &str, numbers: &[u64]) -> [u8; 32] {
    let bytes: Vec<u8> = numbers.iter().flat_map(|it| it.to_le_bytes()).collect();
    blake3::derive_key(purpose, &bytes)
}

/// Draws that do likewise.
pub(crate) fn draws(purpose: &str, numbers: &[u64]) -> SmallRng {
    SmallRng::from_seed(derive(purpose, numbers))
}
