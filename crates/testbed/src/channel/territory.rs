//! Which shard of a channel serves which stations and posts.

use std::ops::Range;

use quiet_mesh_core::{Place, StationId};

use crate::channel::Config;

/// Each station's and each post's shard. Every shard works out the same from the scenario. A
/// station that moves keeps its shard, and only adds to what crosses the borders.
#[derive(Clone, Debug)]
pub(crate) struct Territory {
    pub own: usize,
    /// Any later id belongs to the shard that its station asks.
    pub in_scenario: usize,
    pub of_station: Vec<usize>,
    pub of_post: Vec<usize>,
}

impl Territory {
    pub fn new(config: &Config) -> Self {
        let mut stations = Vec::from_iter(config.mesh.stations.iter().copied().enumerate());
        let mut of_station = vec![0; stations.len()];
        divide(&mut stations, 0..config.shards.len(), &mut of_station);
        let nearest = |post: &Place| {
            let distance = |it: &&(usize, Place)| it.1.distance(*post).to_bits();
            let nearest = stations.iter().min_by_key(distance);
            nearest.map_or(0, |it| of_station[it.0])
        };
        Territory {
            own: config.shard,
            in_scenario: stations.len(),
            of_post: config.mesh.posts.iter().map(nearest).collect(),
            of_station,
        }
    }

    pub fn has(&self, station: StationId) -> bool {
        self.of_station[usize::from(station)] == self.own
    }
}

/// Cuts the stations across their longer side, until each shard has an equal share.
fn divide(stations: &mut [(usize, Place)], shards: Range<usize>, of_station: &mut [usize]) {
    if shards.len() <= 1 {
        return (stations.iter()).for_each(|it| of_station[it.0] = shards.start);
    }
    let extent = |axis: fn(&Place) -> f64| {
        let values = || stations.iter().map(|it| axis(&it.1));
        values().fold(f64::MIN, f64::max) - values().fold(f64::MAX, f64::min)
    };
    let [x, y]: [fn(&Place) -> f64; 2] = [|it| it.x_m, |it| it.y_m];
    let axis = if extent(x) >= extent(y) { x } else { y };
    stations.sort_by(|a, b| axis(&a.1).total_cmp(&axis(&b.1)));
    let half = shards.len() / 2;
    let (first, second) = stations.split_at_mut(stations.len() * half / shards.len());
    divide(first, shards.start..shards.start + half, of_station);
    divide(second, shards.start + half..shards.end, of_station);
}
