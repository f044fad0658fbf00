//! Which cells open together.

use alloc::vec::Vec;

use super::Fence;
use super::grid::Grid;
use super::links::earliest;

/// The least distance between listeners of one colour, in rovers' ranges.
const APART: f64 = 1.6;

/// Each listener's colour: along the fence, each takes the first that is free.
pub(super) fn colours(fence: &Fence, grid: &Grid) -> Vec<Option<usize>> {
    let relays = 0..fence.relays.len();
    let near: Vec<_> = (relays.clone())
        .map(|at| grid.around(at, APART * fence.range_m))
        .collect();
    let along = earliest(&near, 0, |a, b, mm| {
        mm + (grid.distance_m(a, b) * 1e3) as u64
    });
    let mut order: Vec<_> = relays.filter(|&it| fence.relays[it].listens).collect();
    order.sort_by_key(|&it| along[it]);
    let mut colours = vec![None; near.len()];
    for at in order {
        colours[at] = (0..).find(|&colour| near[at].iter().all(|&it| colours[it] != Some(colour)));
    }
    colours
}
