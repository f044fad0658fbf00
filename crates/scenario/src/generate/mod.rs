//! Seeded generators of meshes, posts, inputs, faults and moves.
//!
//! A mesh generator returns a bare [`Scenario`] that lies inside its stated class, with its ids
//! shuffled. The rest return one of its fields.
//!
//! ```
//! use quiet_mesh_scenario::generate::{self, CanyonRecipe, PostLayout};
//!
//! let recipe = CanyonRecipe { winding: true, ..CanyonRecipe::new(800) };
//! let mut scenario = recipe.generate(1).unwrap().scenario;
//! scenario.runs = 4;
//! scenario.posts = generate::posts(&scenario, PostLayout::Spaced, None, 50, 1);
//! scenario.inputs = generate::inputs(&scenario, 1);
//! scenario.faults = generate::faults(&scenario, 0.05, 1..4, 1);
//! assert_eq!(scenario.posts.len(), 50);
//! ```

mod canyon;
mod events;
mod moves;
mod posts;
mod roaming;
mod shapes;

use itertools::Itertools;
use quiet_mesh_core::{Class, Place, StationId};
use rand::prelude::*;

pub use canyon::{Canyon, CanyonRecipe, canyon, fenced_canyon};
pub use events::{faults, inputs};
pub use moves::{moves, reliable_moves};
pub use posts::{PostLayout, posts};
pub use roaming::scatter;
pub use shapes::{Joint, basin, cliques, ladder};

use crate::{Link, Scenario};

/// The range of every generated mesh.
pub const RANGE_M: f64 = 250.0;

/// The length of canyon for each rover: 30 km for 800.
const METRES_PER_STATION: f64 = 37.5;

/// The class that every [`canyon`], [`ladder`] and [`basin`] of this size shares: half as many
/// hops as stations, degree 5 to 40 and a narrowest cut of 4.
pub fn class(stations: usize) -> Class {
    let min_degree = stations.saturating_sub(1).min(5);
    Class::new(stations, (stations / 2).max(1), min_degree, 40)
}

/// Draws for one `purpose`, so that one seed can serve every generator.
fn rng(purpose: &str, seed: u64) -> StdRng {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&seed.to_le_bytes());
    key[8..][..purpose.len()].copy_from_slice(purpose.as_bytes());
    StdRng::from_seed(key)
}

/// A scenario whose ids say nothing of position. `links` are by index into `positions`.
fn shuffled(positions: &[Place], links: Option<Vec<(usize, usize)>>, rng: &mut StdRng) -> Scenario {
    let mut ids: Vec<StationId> = (0..).take(positions.len()).collect();
    ids.shuffle(rng);
    let mut by_id = positions.to_vec();
    for (&id, &position) in ids.iter().zip(positions) {
        by_id[usize::from(id)] = position;
    }
    let mut scenario = Scenario::new(class(positions.len()), RANGE_M, by_id);
    let ends = |(a, b): (usize, usize)| (ids[a].min(ids[b]), ids[a].max(ids[b]));
    let link = |(a, b)| Link {
        a,
        b,
        loss: 0.0,
        one_way: false,
    };
    scenario.links = links.map(|it| {
        it.into_iter()
            .map(ends)
            .sorted()
            .dedup()
            .map(link)
            .collect()
    });
    scenario
}
