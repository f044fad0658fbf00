//! Draws the floods of one trial. A flood costs as much as a small trial, so few seeds have any.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::{Action, Drive, World};

const ONE_SEED_IN: u32 = 8;
const FLOODS_PER_RUN: f64 = 0.5;

pub(crate) struct Floods(Option<SmallRng>);

impl Floods {
    pub fn new(mut rng: SmallRng) -> Self {
        Floods(rng.random_ratio(1, ONE_SEED_IN).then_some(rng))
    }

    /// Acts before the next block. Most floods go to a rover that is recovering.
    pub fn strike(&mut self, world: &mut World<impl Drive>) {
        let Some(rng) = &mut self.0 else { return };
        let sim = world.sim();
        if !rng.random_bool(FLOODS_PER_RUN / sim.fleet().timing().blocks_per_run() as f64) {
            return;
        }
        let weight = |&id: &_| match sim.node(id) {
            Some(node) if node.status().recovering => 8,
            _ => 1,
        };
        let station = world.rovers().choose_weighted(rng, weight);
        world.act(Action::Flood(*station.expect("a fleet has a rover")));
    }
}
