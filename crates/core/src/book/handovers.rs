//! What a row held when its id went to other hardware, in case the earlier hardware comes back.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::entry::clear;
use super::rows::Stamped;
use super::settle::rovers;
use super::{Book, Entry};
use crate::{FieldKind, Fleet, Run, StationId};

const MOST_HANDOVERS: usize = 64;

/// A row that was never written looks like one that an epoch has added, and those may be many.
const MOST_UNWRITTEN: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Handover {
    id: StationId,
    /// The epoch in which the later hardware joined.
    epoch: u32,
    /// The first run with a motion since.
    pub run: Run,
    /// The row as the earlier hardware left it.
    pub left: Stamped,
}

impl Handover {
    /// Whether its epoch was taken back, so that the earlier hardware has the id again.
    fn is_undone(&self, fleet: &Fleet) -> bool {
        fleet.joined(self.id) < self.epoch
    }
}

impl Book {
    /// When rover `id` was replaced, if it is back, and has not been counted again.
    pub fn undone_handover(&self, fleet: &Fleet, id: StationId) -> Option<Handover> {
        (self.handovers.iter().copied()).find(|it| it.id == id && it.is_undone(fleet))
    }

    /// Whether earlier hardware with this `id` would add its uncounted inputs if it came back.
    pub fn awaits_earlier_hardware(&self, fleet: &Fleet, id: StationId) -> bool {
        (self.handovers.iter()).any(|it| it.id == id && !it.is_undone(fleet))
    }

    /// Brings its handovers up to date, now that `entries` have been laid on `base`.
    pub(super) fn hand_over(&mut self, fleet: &Fleet, base: &Book, entries: &[(StationId, Entry)]) {
        let (mut handovers, run) = (base.handovers.clone(), self.run().unwrap_or(0));
        // Added rows come last in the roster, and so are the first to give way.
        let begun = Vec::from_iter(rovers(fleet).filter(|&id| fleet.joined(id) > base.head.epoch));
        for id in begun.into_iter().rev() {
            let (epoch, mut left) = (fleet.joined(id), base.row(id).stamped);
            clear(&mut left.values, fleet.fields(), FieldKind::Memo);
            handovers.push(Handover {
                id,
                epoch,
                run,
                left,
            });
        }
        // It ends in the motion that counts the earlier hardware's inputs, so none does so twice, or
        // once the later hardware answers for them.
        let is_heir = |id| (entries.iter()).any(|it| it.0 == id && it.1.is_heirs());
        handovers.retain(|it| match it.is_undone(fleet) {
            true => !fleet.is_rover(it.id) || self.row(it.id).stamped.run != self.run(),
            false => !is_heir(it.id),
        });
        let is_unwritten = |it: &mut Handover| it.left.run.is_none();
        let unwritten = handovers
            .iter_mut()
            .map(is_unwritten)
            .filter(|&it| it)
            .count();
        let room = MOST_HANDOVERS.saturating_sub(handovers.len() - unwritten);
        let excess = unwritten.saturating_sub(room.min(MOST_UNWRITTEN));
        (handovers.extract_if(.., is_unwritten).take(excess)).for_each(drop);
        self.handovers = handovers.split_off(handovers.len().saturating_sub(MOST_HANDOVERS));
    }
}
