//! A generated mesh with secrets for the rival to find.

use anyhow::Result;
use quiet_mesh_core::{Catalog, StationId};
use quiet_mesh_scenario::generate::{self, PostLayout};
use quiet_mesh_scenario::{Fault, FaultKind, Measures};
use rand::prelude::*;

use crate::features::WINDOWS;
use crate::posts::lay_out;
use crate::side::{Side, by_distance};

/// A place along the mesh, and a window of the run.
#[derive(Clone, Copy)]
pub struct Event {
    pub x_m: f64,
    pub window: usize,
}

/// One fleet that plays all its runs with the same secrets.
pub struct World {
    pub side: Side,
    /// Each post's place along the mesh.
    pub posts_m: Vec<f64>,
    pub earshots: Vec<usize>,
    /// None in a ladder.
    pub chokepoints_m: Vec<f64>,
    pub hops: usize,
    pub top_m: f64,
    pub crash: Event,
    pub partition: Event,
}

/// What the worlds have in common.
pub struct Recipe<'a> {
    pub stations: usize,

    pub settings: &'a [String],
    pub seed: u64,
    pub catalog: &'a Catalog,
}

impl World {
    /// Canyons are all about as deep, so some worlds are ladders.
    pub fn generate(recipe: &Recipe, index: usize, ladder: bool) -> Result<Self> {
        let key = blake3::hash(format!("world {index} of {}", recipe.seed).as_bytes());
        let rng = &mut StdRng::from_seed(key.into());
        // Every world has the same posts, so that their places tell nothing.
        let ground = generate::ladder(recipe.stations, recipe.seed);
        let (mut scenario, chokepoints_m) = if ladder {
            (generate::ladder(recipe.stations, rng.random()), Vec::new())
        } else {
            let canyon = generate::canyon(recipe.stations, rng.random());
            (canyon.scenario, canyon.chokepoints_m)
        };
        scenario.posts = lay_out(&ground, PostLayout::Spaced, None, recipe.seed);
        let earshots = scenario.mesh().earshots();

        // Each secret is put right beside a post, which favours the rival.
        let mut spot = || {
            let post = rng.random_range(0..scenario.posts.len());
            let event = Event {
                x_m: scenario.posts[post].place.x_m,
                window: rng.random_range(0..WINDOWS),
            };
            (post, event)
        };
        let [(top_post, top), (crash_post, crash), (_, partition)] = [spot(), spot(), spot()];
        let nearest = |post: usize| by_distance(&scenario, scenario.posts[post].place);
        let top_rover = nearest(top_post)[0];
        let crashed = nearest(crash_post)[..earshots[crash_post].len().div_ceil(3)].to_vec();
        let west = |&id: &StationId| scenario.stations[usize::from(id)].place.x_m < partition.x_m;
        let cut_off = scenario.rovers().into_iter().filter(west).collect();
        scenario.faults = vec![
            crash.fault(FaultKind::Crash, crashed),
            partition.fault(FaultKind::Cut, cut_off),
        ];

        let settings = [recipe.settings, &[format!("top={top_rover}")]].concat();
        let side = Side::new("a world", scenario, &settings, recipe.seed, recipe.catalog)?;
        Ok(World {
            posts_m: side
                .scenario
                .posts
                .iter()
                .map(|post| post.place.x_m)
                .collect(),
            earshots: earshots.iter().map(Vec::len).collect(),
            chokepoints_m,
            hops: Measures::of(&side.scenario).diameter,
            top_m: top.x_m,
            crash,
            partition,
            side,
        })
    }
}

impl Event {
    fn fault(self, kind: FaultKind, stations: Vec<StationId>) -> Fault {
        let time = |window: usize| window as f64 / WINDOWS as f64;
        Fault {
            at: time(self.window),
            until: Some(time(self.window + 1)),
            kind,
            stations,
        }
    }
}
