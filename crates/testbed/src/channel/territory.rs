//! Which shard of a channel serves which stations and posts.

use std::ops::Range;

use quiet_mesh_core::{Direction, FenceMap, Place, StationId};

use crate::channel::Config;

/// A border moves by at most one part in this many of a shard's stations.
const SLACK: usize = 12;

/// Enough periods of the relays' turns to tell how often news crosses a border in each.
const PERIODS: usize = 4;

/// Each station's and each post's shard. Every shard works out the same from the scenario. A
/// station that moves keeps its shard, and only adds to what crosses the borders.
#[derive(Clone, Debug)]
pub(crate) struct Territory {
    pub own: usize,
    pub of_station: Vec<usize>,
    pub of_post: Vec<usize>,
}

/// The relays in the order of their turns, each with those that it may hear.
#[derive(Default)]
struct Turns(Vec<(usize, Vec<usize>)>);

impl Territory {
    pub fn new(config: &Config) -> Self {
        let mut stations = Vec::from_iter(config.mesh.stations.iter().copied().enumerate());
        let mut of_station = vec![0; stations.len()];
        let turns = config.fence.as_deref().map(Turns::of).unwrap_or_default();
        divide(
            &mut stations,
            0..config.shards.len(),
            &turns,
            &mut of_station,
        );
        let nearest = |post: &Place| {
            let distance = |it: &&(usize, Place)| it.1.distance(*post).to_bits();
            let nearest = stations.iter().min_by_key(distance);
            nearest.map_or(0, |it| of_station[it.0])
        };
        Territory {
            own: config.shard,
            of_post: config.mesh.posts.iter().map(nearest).collect(),
            of_station,
        }
    }

    pub fn has(&self, station: StationId) -> bool {
        self.of_station[usize::from(station)] == self.own
    }
}

impl Turns {
    fn of(map: &FenceMap) -> Self {
        let id = |relay: usize| usize::from(map.fence().relays[relay].id);
        let turn = |relay| map.turn(relay, Direction::Outward);
        let heard = |relay| {
            let near = map.within_reach(map.place(relay)).into_iter();
            near.filter(|&it| turn(it) != turn(relay)).map(id).collect()
        };
        let mut relays = map.by_rank().to_vec();
        relays.sort_by_key(|&it| turn(it));
        Turns(relays.into_iter().map(|it| (id(it), heard(it))).collect())
    }

    /// The most times that a chain of frames, each built on the last, changes shard.
    fn crossings(&self, of_station: &[usize]) -> usize {
        let mut chains = vec![0; of_station.len()];
        for (relay, heard) in (0..PERIODS).flat_map(|_| &self.0) {
            let through =
                |&it: &usize| chains[it] + usize::from(of_station[it] != of_station[*relay]);
            chains[*relay] = heard.iter().map(through).fold(chains[*relay], usize::max);
        }
        chains.into_iter().fold(0, usize::max)
    }
}

/// Cuts the stations across their longer side, until each shard has about an equal share. Every
/// period waits for the network at each crossing, and a border has two or four of them, depending
/// on which relays it passes between.
fn divide(
    stations: &mut [(usize, Place)],
    shards: Range<usize>,
    turns: &Turns,
    of_station: &mut [usize],
) {
    if shards.len() <= 1 {
        return;
    }
    let extent = |axis: fn(&Place) -> f64| {
        let values = || stations.iter().map(|it| axis(&it.1));
        values().fold(f64::MIN, f64::max) - values().fold(f64::MAX, f64::min)
    };
    let [x, y]: [fn(&Place) -> f64; 2] = [|it| it.x_m, |it| it.y_m];
    let axis = if extent(x) >= extent(y) { x } else { y };
    stations.sort_by(|a, b| axis(&a.1).total_cmp(&axis(&b.1)));
    let half = shards.len() / 2;
    let even = stations.len() * half / shards.len();
    let slack = stations.len() / shards.len() / SLACK;
    let mut cut_at = |cut: usize| {
        for (at, station) in stations.iter().enumerate() {
            of_station[station.0] = shards.start + half * usize::from(at >= cut);
        }
        (turns.crossings(of_station), cut.abs_diff(even))
    };
    let cut = (even - slack..=even + slack).min_by_key(|&it| cut_at(it));
    let cut = cut.unwrap_or(even);
    cut_at(cut);
    let (first, second) = stations.split_at_mut(cut);
    divide(first, shards.start..shards.start + half, turns, of_station);
    divide(second, shards.start + half..shards.end, turns, of_station);
}
