//! How long each neighbour of a relay has been silent in this run, and then been heard again.
//!
//! A silence shows that a neighbour has failed only if it is much longer than its link's usual ones.

use alloc::collections::BTreeMap;

use crate::{Block, Slot};

/// A longer silence was a pause, and says no more about the link.
const LONGEST_PERIODS: usize = 6;

#[derive(Clone, Default)]
pub(super) struct Silences(BTreeMap<usize, Link>);

#[derive(Clone, Default)]
struct Link {
    /// The block of its last frame, and the periods of that block up to and with the frame's.
    last: (u64, usize),
    /// The most periods that it has taken for one frame.
    longest: usize,
}

impl Silences {
    /// Notes a frame of a block in which every relay speaks in every period.
    pub fn hear(&mut self, from: usize, block: &Block, slot: Slot, period: usize) {
        let link = self.0.entry(from).or_default();
        let periods = (slot - block.first_slot) as usize / period + 1;
        let before = if link.last.0 == block.index {
            link.last.1
        } else {
            0
        };
        link.longest = link.longest.max(periods.saturating_sub(before));
        link.last = link.last.max((block.index, periods));
    }

    /// The silence of `relay` that proves as much as so many `periods` do on a link that loses nothing.
    pub fn patience(&self, relay: usize, periods: usize) -> usize {
        let longest = self.0.get(&relay).map_or(usize::MAX, |it| it.longest);
        periods * longest.clamp(1, LONGEST_PERIODS)
    }
}
