//! Notices that a root or a deputy was deaf for part of its gather, as it is after a pause.
//!
//! Its neighbours send each item only so often. What the root missed would pass for relays that are
//! down and rovers that are absent, so it leaves the motion to the second attempt, or to a deputy.

use super::gather::LEAST_SENDS;
use crate::Slot;

#[derive(Clone)]
pub(super) struct Vigil {
    /// The longest silence that cannot hold every sending of one item.
    patience: Slot,
    last_heard: Slot,
    has_lapsed: bool,
}

impl Vigil {
    /// None if no neighbour has answered the roll call.
    pub fn new(first_slot: Slot, period: usize, neighbours: usize) -> Option<Self> {
        (neighbours > 0).then(|| Vigil {
            patience: (LEAST_SENDS.div_ceil(neighbours) * period) as Slot,
            last_heard: first_slot,
            has_lapsed: false,
        })
    }

    /// Notes any frame, since one of an announcement does not open here.
    pub fn hear(&mut self, slot: Slot) {
        self.has_lapsed = self.was_deaf(slot);
        self.last_heard = self.last_heard.max(slot);
    }

    /// Whether it was deaf at any time before the slot up to which its radio has `handed_over` frames.
    pub fn was_deaf(&self, handed_over: Slot) -> bool {
        self.has_lapsed || handed_over > self.last_heard + self.patience
    }
}
