//! What a row held when its id went to other hardware, in case the earlier hardware comes back.

use serde::{Deserialize, Serialize};

use super::entry::clear;
use super::rows::Stamped;
use super::settle::rovers;
use super::{Book, Caveat, Entry};
use crate::{FieldKind, Fleet, StationId};

const MOST_HANDOVERS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Handover {
    id: StationId,
    /// The epoch in which the later hardware joined.
    epoch: u32,
    /// The row as the earlier hardware left it.
    pub(super) left: Stamped,
}

impl Handover {
    /// Whether its epoch was taken back, so that the earlier hardware has the id again.
    fn is_undone(&self, fleet: &Fleet) -> bool {
        fleet.joined(self.id) < self.epoch
    }
}

impl Book {
    /// The row as rover `id` left it, if it has been replaced since, and has not been counted again.
    pub fn left_by(&self, fleet: &Fleet, id: StationId) -> Option<Stamped> {
        let mut own = self.handovers.iter().filter(|it| it.id == id);
        own.find(|it| it.is_undone(fleet)).map(|it| it.left)
    }

    /// Brings its handovers up to date, now that `entries` have been laid on `base`.
    pub(super) fn hand_over(&mut self, fleet: &Fleet, base: &Book, entries: &[(StationId, Entry)]) {
        let mut handovers = base.handovers.clone();
        let begun = rovers(fleet).filter(|&id| fleet.joined(id) > base.head.epoch);
        for id in begun.filter(|&id| base.row(id).stamped.run.is_some()) {
            let (epoch, mut left) = (fleet.joined(id), base.row(id).stamped);
            clear(&mut left.values, fleet.fields(), FieldKind::Memo);
            handovers.push(Handover { id, epoch, left });
        }
        // It ends in the motion that counts the earlier hardware's inputs, so none does so twice. Later
        // hardware that was given the earlier one's store counts them itself.
        let is_copy =
            |id| (entries.iter()).any(|it| it.0 == id && it.1.caveat == Some(Caveat::Copied));
        handovers.retain(|it| match it.is_undone(fleet) {
            true => self.row(it.id).stamped.run != self.run(),
            false => !is_copy(it.id),
        });
        self.handovers = handovers.split_off(handovers.len().saturating_sub(MOST_HANDOVERS));
    }
}
