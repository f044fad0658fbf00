//! Joins the pieces of a fence with lines of guards.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use geo::Coord;

use super::terrain::{Terrain, apart_m, within};
use super::trial::parts;

/// From one guard of a line to the next, as a share of the reach. Three in a row must fail to
/// break it, or four where it runs along the lattice.
pub(crate) const STRIDE: f64 = 0.23;
/// Stations that are this near, as a share of the reach, need no guard between them.
pub(crate) const JOINED: f64 = 0.5;
/// The eight steps on the lattice, the most direct first.
const ALONG: [i32; 8] = [1, 1, 1, 0, 0, -1, -1, -1];
const ACROSS: [i32; 8] = [0, 1, -1, 1, -1, 1, -1, 0];

impl Terrain {
    /// The guards that make one network of the pieces that have listeners, as far as keep-out
    /// areas allow. Each place comes with whether it listens.
    pub(super) fn bridges(&self, stations: &[(Coord, bool)], reach_m: f64) -> Vec<Coord> {
        let places = || stations.iter().map(|it| it.0);
        let links = within(places(), places().enumerate(), JOINED * reach_m);
        let parts = parts(&links, &vec![true; stations.len()]);
        let mut listens = vec![false; stations.len()];
        (stations.iter().zip(&parts)).for_each(|(it, &part)| listens[part] |= it.1);
        let at = |it: usize| stations[it].0;

        // The shortest tree of the pieces. Each station outside has its nearest one inside.
        let joinable = (0..stations.len()).filter(|&it| listens[parts[it]]);
        let mut outside = Vec::from_iter(joinable.map(|it| (it, it, f64::INFINITY)));
        let mut guards = Vec::new();
        while let Some(&(to, from, _)) = outside.iter().min_by(|a, b| a.2.total_cmp(&b.2)) {
            guards.extend(self.way(at(from), at(to), STRIDE * reach_m));
            outside.retain(|it| parts[it.0] != parts[to]);
            for joined in (0..stations.len()).filter(|&it| parts[it] == parts[to]) {
                for (it, nearest, gap_m) in &mut outside {
                    if apart_m(at(*it), at(joined)) < *gap_m {
                        (*nearest, *gap_m) = (joined, apart_m(at(*it), at(joined)));
                    }
                }
            }
        }
        guards
    }

    /// The stops of the shortest way between two places, over a lattice that runs from one to the
    /// other. It steps over a keep-out area that is narrow, and goes round one that is not.
    fn way(&self, from: Coord, to: Coord, stride_m: f64) -> Vec<Coord> {
        let steps = (apart_m(from, to) / stride_m).ceil() as i32;
        let ahead = (to - from) / f64::from(steps.max(1));
        let at = |(along, across): (i32, i32)| {
            let left = Coord::from([-ahead.y, ahead.x]);
            from + ahead * f64::from(along) + left * f64::from(across)
        };
        let footing =
            |node| Some(self.footing(at(node))).filter(|&it| apart_m(it, at(node)) < stride_m);
        let (mut came_from, mut queue) =
            (HashMap::from([((0, 0), (0, 0))]), VecDeque::from([(0, 0)]));
        while let Some(node) = queue
            .pop_front()
            .filter(|_| !came_from.contains_key(&(steps, 0)))
        {
            for (along, across) in ALONG.into_iter().zip(ACROSS) {
                let next: (i32, i32) = (node.0 + along, node.1 + across);
                let is_near = (-64..steps + 64).contains(&next.0) && next.1.abs() < 64;
                if let Entry::Vacant(entry) = came_from.entry(next)
                    && is_near
                    && footing(next).is_some()
                {
                    entry.insert(node);
                    queue.push_back(next);
                }
            }
        }
        let before = |node: &(i32, i32)| came_from.get(node).copied().filter(|&it| it != (0, 0));
        std::iter::successors(before(&(steps, 0)), before)
            .filter_map(footing)
            .collect()
    }
}
