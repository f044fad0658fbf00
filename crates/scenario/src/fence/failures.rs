//! What failures of relays do to a fence.

use petgraph::unionfind::UnionFind;
use quiet_mesh_core::{Fence, FenceCells, FenceMap, Place};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use serde::Serialize;

use super::service::serves;
use crate::Scenario;

/// The places of the floor that are judged in each draw of who is down.
const PLACES: usize = 20;

/// How a fence bears a share of its relays being down, each by chance.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Resilience {
    /// That share.
    pub down_share: f64,
    /// The mean share of the floor from which a rover may speak.
    pub served_share: f64,
    /// The chance that some live listener is cut off from another.
    pub break_chance: f64,
}

impl Scenario {
    /// Draws who is down `draws` times. With no floor, the rovers' places stand in for it.
    pub fn resilience(&self, map: &FenceMap, down_share: f64, draws: usize) -> Resilience {
        let mut places = self.draw_from_floor(draws * PLACES, &mut SmallRng::seed_from_u64(0));
        if places.is_empty() {
            let rovers = self.stations.iter().filter(|it| it.is_free_rover());
            places.extend(rovers.map(|it| it.place).cycle().take(draws * PLACES));
        }
        Resilience {
            down_share,
            served_share: served_share(map, &places, down_share),
            break_chance: break_chance(map.fence(), down_share, draws),
        }
    }
}

/// The share of `places` from which a rover may speak, with a new draw of who is down for every few.
pub(super) fn served_share(cells: &FenceCells, places: &[Place], down_share: f64) -> f64 {
    let served = places.par_chunks(PLACES).enumerate().map(|(draw, places)| {
        let up = who_is_up(cells.fence(), down_share, draw);
        let is_served = |place: &&Place| serves(cells, **place, 0.0, |it| up[it]);
        places.iter().filter(is_served).count()
    });
    served.sum::<usize>() as f64 / places.len().max(1) as f64
}

fn who_is_up(fence: &Fence, down_share: f64, draw: usize) -> Vec<bool> {
    let mut rng = SmallRng::seed_from_u64(draw as u64);
    (fence.relays.iter().map(|_| !rng.random_bool(down_share))).collect()
}

fn break_chance(fence: &Fence, down_share: f64, draws: usize) -> f64 {
    let links = fence.links();
    let breaks = |&draw: &usize| {
        let up = who_is_up(fence, down_share, draw);
        let parts = parts(&links, &up);
        let live = (0..up.len()).filter(|&it| up[it] && fence.relays[it].listens());
        let mut found = live.map(|it| parts.find(it));
        found.next().is_none_or(|first| found.any(|it| it != first))
    };
    (0..draws).into_par_iter().filter(breaks).count() as f64 / draws as f64
}

/// Which of the relays that are `up` a chain of links joins.
pub(super) fn parts(links: &[[usize; 2]], up: &[bool]) -> UnionFind<usize> {
    let mut parts = UnionFind::new(up.len());
    for &[a, b] in links.iter().filter(|&&[a, b]| up[a] && up[b]) {
        parts.union(a, b);
    }
    parts
}
