//! Which relays hear each other, and how far each is from the centre.

use alloc::collections::BinaryHeap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use super::grid::Grid;
use super::{Fence, FenceError};

/// No rover on the floor is much further than this from a relay, in its own ranges.
const BESIDE: f64 = 0.6;

pub(super) struct Links {
    /// The relays that each one hears, however the survey is off.
    pub sure: Vec<Vec<usize>>,
    /// The relays that each one may hear.
    pub possible: Vec<Vec<usize>>,
    /// The relays that a rover near each one may hear.
    pub overheard: Vec<Vec<usize>>,
    /// All relays, by the length of their shortest path from the centre.
    pub by_rank: Vec<usize>,
    /// Each relay's place in that order.
    pub rank: Vec<usize>,
    /// Each relay's hops from the centre.
    pub depth: Vec<u64>,
}

impl Links {
    pub fn new(fence: &Fence, grid: &Grid) -> Result<Links, FenceError> {
        let (relays, slack_m) = (0..fence.relays.len(), 2.0 * fence.survey_error_m);
        let id = |index: usize| fence.relays[index].id;
        let all = |reach_m| Vec::from_iter(relays.clone().map(|at| grid.around(at, reach_m)));
        let possible = all(fence.relay_range_m + slack_m);
        let sure = all(fence.sure_link_m());

        let paths = |from| earliest(&sure, from, |a, b, length| length + grid.millimetres(a, b));
        let farthest = |lengths: &[u64]| relays.clone().max_by_key(|&it| lengths[it]).unwrap_or(0);
        let from_first = paths(0);
        let end = farthest(&from_first);
        if from_first[end] == u64::MAX {
            return Err(FenceError::Broken(id(0), id(end)));
        }
        let from_end = paths(end);
        let from_other_end = paths(farthest(&from_end));
        let listeners = relays.clone().filter(|&it| fence.relays[it].listens());
        let centre = listeners.min_by_key(|&it| from_end[it].max(from_other_end[it]));
        let centre = centre.ok_or(FenceError::NoListener)?;

        let from_centre = paths(centre);
        let mut by_rank: Vec<usize> = relays.clone().collect();
        by_rank.sort_by_key(|&it| from_centre[it]);
        let mut rank = vec![0; by_rank.len()];
        (0..).zip(&by_rank).for_each(|(nth, &it)| rank[it] = nth);
        let depth = earliest(&sure, centre, |_, _, hops| hops + 1);
        Ok(Links {
            sure,
            possible,
            overheard: all(fence.relay_range_m + BESIDE * fence.range_m),
            by_rank,
            rank,
            depth,
        })
    }
}

/// When news from `first` reaches each relay, if what `a` has at time `t` reaches `b` at
/// `hop(a, b, t)`. Never is `u64::MAX`.
pub(super) fn earliest(
    links: &[Vec<usize>],
    first: usize,
    hop: impl Fn(usize, usize, u64) -> u64,
) -> Vec<u64> {
    let mut times = vec![u64::MAX; links.len()];
    let mut open = BinaryHeap::from([Reverse((0, first))]);
    times[first] = 0;
    while let Some(Reverse((time, at))) = open.pop() {
        if time > times[at] {
            continue;
        }
        for &next in &links[at] {
            let arrival = hop(at, next, time);
            if arrival < times[next] {
                times[next] = arrival;
                open.push(Reverse((arrival, next)));
            }
        }
    }
    times
}
