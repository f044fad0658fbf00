//! Which cells open together.
//!
//! A guard stops short of the nearest open listener, so cells may open close together. But a rover
//! must then stand nearer its listener, and has fewer others to turn to when that one is down.

use alloc::vec::Vec;

use super::Fence;
use super::beam::{Rivals, Search, Walk};
use super::grid::Grid;
use super::links::earliest;

/// Cells this far apart take nothing from each other's guards, in relays' ranges.
const FAR: f64 = 2.0;

/// Open listeners are never nearer each other than this, in rovers' ranges.
const LEAST_APART: f64 = 1.2;

/// On average the nearest is this far off, in relays' ranges and counting no more than [`FAR`].
const MEAN_APART: f64 = 1.65;

/// With two colours, no echo reaches the place of the next listener, should that one be down.
const FEWEST: u32 = 3;

const WIDTH: usize = 32;

/// Each listener's colour, out of as few as keep them apart. No two calls of `call_m` overlap.
pub(super) fn colours(fence: &Fence, grid: &Grid, call_m: f64) -> Vec<Option<usize>> {
    let least_m = (LEAST_APART * fence.range_m).max(2.0 * call_m);
    // Guards stand no further out for a range of over twice a rover's.
    let scale_m = fence.relay_range_m.min(2.0 * fence.range_m);
    let far_m = (FAR * scale_m).max(least_m);
    let listens = |relay: &usize| fence.relays[*relay].listens();
    let near = |at: usize| match listens(&at) {
        true => grid.around(at, far_m).into_iter().filter(listens).collect(),
        false => Vec::new(),
    };
    let relays = 0..fence.relays.len();
    let near: Vec<Vec<usize>> = relays.clone().map(near).collect();
    let cost = |apart_m: f64| {
        let overlap = 10.0 * (1.0 - apart_m / far_m);
        (overlap * overlap * overlap * overlap) as u64
            + if apart_m <= least_m { 1 << 20 } else { 0 }
    };
    let rivals = |at: usize| {
        Vec::from_iter(
            near[at]
                .iter()
                .map(|&it| (it, cost(grid.distance_m(at, it)))),
        )
    };
    let rivals: Rivals = relays.clone().map(rivals).collect();
    let listeners = along_the_fence(grid, &near, relays.clone().filter(listens).collect());
    let walk = Walk::new(&listeners, &rivals, |_| &[]);

    let keeps_apart = |colours: &Vec<usize>| {
        let nearest = listeners.iter().map(|&at| {
            let alike = near[at].iter().filter(|&&it| colours[it] == colours[at]);
            alike.map(|&it| grid.distance_m(at, it)).reduce(f64::min)
        });
        let total_m: f64 = nearest.clone().map(|it| it.unwrap_or(far_m)).sum();
        nearest.flatten().all(|it| it > least_m)
            && total_m >= MEAN_APART * scale_m * listeners.len() as f64
    };
    let search = |labels| {
        walk.label(Search {
            labels,
            turnaround: 0,
            lateness: 0,
            width: WIDTH,
        })
        .0
    };
    let colours = (FEWEST..)
        .map(search)
        .find(keeps_apart)
        .expect("enough colours keep all apart");
    relays
        .map(|at| listens(&at).then_some(colours[at]))
        .collect()
}

/// Sorts listeners by their distance from the first of their piece of fence, along it.
fn along_the_fence(grid: &Grid, near: &[Vec<usize>], mut listeners: Vec<usize>) -> Vec<usize> {
    // By place, so that the relays' order in the list changes nothing.
    listeners.sort_by(|&a, &b| {
        let (a, b) = (grid.places[a], grid.places[b]);
        a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1))
    });
    let mut sorted = Vec::new();
    while let Some(&first) = listeners.first() {
        let along = earliest(near, first, |a, b, mm| mm + grid.millimetres(a, b));
        listeners.sort_by_key(|&it| along[it]);
        sorted.extend(listeners.drain(..listeners.partition_point(|&it| along[it] < u64::MAX)));
    }
    sorted
}
