//! Notices a gap that opens in a loop during the first attempt.
//!
//! Hops date from the naming, so entries cannot take the long way round. A root that is told of such a
//! gap leaves the motion to the second attempt, whose naming does.

use alloc::vec::Vec;

use super::silences::Silences;
use crate::{FenceMap, Slot};

/// A neighbour is taken to have failed after so many silent periods. A few frames may be lost.
const SILENT_PERIODS: usize = 4;

/// A relay at the edge of a gap lacks at least one in so many of its neighbours.
const MISSING_ONE_IN: usize = 3;

/// The relays on one side of a gap are within so many hops of each other.
const SIDE_HOPS: usize = 3;

#[derive(Clone)]
pub(super) struct Lookout {
    relay: usize,
    /// The neighbours that answered the roll call, and when each was last heard.
    heard: Vec<(usize, Slot)>,
}

impl Lookout {
    pub fn new(map: &FenceMap, relay: usize, is_up: impl Fn(usize) -> bool, slot: Slot) -> Self {
        let up = map.links(relay).iter().filter(|&&it| is_up(it));
        let heard = up.map(|&it| (it, slot)).collect();
        Lookout { relay, heard }
    }

    /// Notes a frame, and returns whether a gap has opened beside the relay.
    pub fn sees_gap(
        &mut self,
        map: &FenceMap,
        silences: &Silences,
        from: usize,
        slot: Slot,
    ) -> bool {
        (self.heard.iter_mut().filter(|it| it.0 == from)).for_each(|it| it.1 = slot);
        let patience =
            |relay| (silences.patience(relay, SILENT_PERIODS) * map.shape().period) as Slot;
        let live = self.heard.iter().filter(|it| it.1 + patience(it.0) > slot);
        let (live, links) = (live.count(), map.links(self.relay).len());
        live < self.heard.len() && (links - live) * MISSING_ONE_IN >= links
    }

    /// Whether the two sides of a gap that takes the relay and its neighbours are joined the long way.
    pub fn has_way_round(&self, map: &FenceMap) -> bool {
        let mut is_left = vec![true; map.shape().relays];
        let gap = map.links(self.relay);
        (gap.iter().chain([&self.relay])).for_each(|&it| is_left[it] = false);
        let beyond =
            |relays: &[usize]| Vec::from_iter(relays.iter().flat_map(|&it| map.links(it)).copied());
        let mut rim = beyond(gap);
        rim.retain(|&it| is_left[it]);
        let (mut frontier, mut hops) = (Vec::from_iter(rim.first().copied()), 0);
        while !frontier.is_empty() {
            frontier.retain(|&it| core::mem::take(&mut is_left[it]));
            if hops > SIDE_HOPS && frontier.iter().any(|it| rim.contains(it)) {
                return true;
            }
            (frontier, hops) = (beyond(&frontier), hops + 1);
        }
        false
    }
}
