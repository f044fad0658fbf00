//! Where a row passed from one machine to another, so that hardware which comes back can tell which
//! of its inputs were counted.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Book;
use super::entry::{HEIRS_CLAIM, Salt, clear};
use super::rows::Stamped;
use super::settle::rovers;
use crate::{FieldKind, Fleet, Run, StationId};

const MOST_HANDOVERS: usize = 64;

/// A row that was never written looks like one that an epoch has added, and those may be many.
const MOST_UNWRITTEN: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Handover {
    id: StationId,
    /// Until the next handover, no ledger writes the row whose hardware joined before this epoch.
    epoch: u32,
    run: Run,
    /// The row as it stood before.
    pub left: Stamped,
}

impl Book {
    /// The handovers of row `id` that an owner of `term` has not seen, from the latest back.
    fn handovers_since(&self, id: StationId, term: Run) -> impl Iterator<Item = &Handover> {
        (self.handovers.iter().rev()).filter(move |it| it.id == id && it.run >= term)
    }

    pub fn has_changed_hands(&self, id: StationId, term: Run) -> bool {
        self.handovers_since(id, term).next().is_some()
    }

    /// Row `id` as it was left to later hardware, if that has written it since, and cannot have had the
    /// ledger of `term`, which was begun by the hardware that joined in epoch `hardware`.
    pub fn row_as_left(&self, id: StationId, hardware: u32, term: Run) -> Option<Stamped> {
        let (latest, mut left) = (self.row(id).stamped, None);
        for handover in self.handovers_since(id, term) {
            if handover.left.run < left.unwrap_or(latest).run {
                if handover.epoch <= hardware {
                    break;
                }
                left = Some(handover.left);
            }
        }
        left
    }

    /// Whether row `id` has passed to the hardware that joined in epoch `hardware`, and is still as
    /// earlier hardware left it. A return to it follows a handover to later hardware.
    pub fn awaits_first_entry(&self, id: StationId, hardware: u32) -> bool {
        let mut handovers = self.handovers_since(id, 0);
        let is_unwritten = |it: &Handover| it.left.run == self.row(id).stamped.run;
        (handovers.next())
            .is_some_and(|it| hardware > 0 && it.epoch == hardware && is_unwritten(it))
            && handovers.all(|it| it.epoch < hardware)
    }

    /// Brings its handovers up to date, now that it follows `base` and has granted the `claims`.
    pub(super) fn hand_over(&mut self, fleet: &Fleet, base: &Book, claims: &[(StationId, Salt)]) {
        let (mut handovers, run) = (base.handovers.clone(), self.run().unwrap_or(0));
        let mut ids =
            Vec::from_iter(rovers(fleet).filter(|&it| fleet.joined(it) > base.head.epoch));
        ids.extend(handovers.iter().map(|it| it.id));
        ids.sort_unstable();
        ids.dedup();
        // Added rows come last in the roster, and so are the first to give way.
        for id in ids.into_iter().rev().filter(|&id| fleet.is_rover(id)) {
            let last = handovers.iter().rfind(|it| it.id == id).copied();
            let joined = fleet.joined(id);
            let epoch = match (claims.iter().find(|it| it.0 == id), last) {
                (Some((_, salt)), _) if salt & HEIRS_CLAIM != 0 => 0,
                (None, Some(last)) if joined <= base.head.epoch && last.epoch <= joined => {
                    last.epoch
                }
                // The epoch was taken back, and an earlier owner may go on with no claim.
                (None, Some(_)) if joined <= base.head.epoch => 0,
                _ => joined,
            };
            let mut left = base.row(id).stamped;
            clear(&mut left.values, fleet.fields(), FieldKind::Memo);
            if last.is_none_or(|it| it.epoch != epoch) {
                handovers.push(Handover {
                    id,
                    epoch,
                    run,
                    left,
                });
            }
            // Any ledger may have written this entry, so no earlier handover tells of the row. With no
            // claim since, its rover has gone on running with the new hardware's keys.
            let latest = handovers.iter().rfind(|it| it.id == id);
            let is_unclaimed = latest.is_some_and(|it| base.row(id).term() <= it.run);
            if (epoch == 0 || is_unclaimed) && self.row(id).stamped.run == self.run() {
                handovers.retain(|it| it.id != id);
            }
        }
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
