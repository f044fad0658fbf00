//! Who proposes a table, and when. It bears on whether a run commits, never on what is safe to
//! commit.
//!
//! The proposer is the station that got its entries earliest. That station is in the middle of the
//! mesh, so it is the first to have every entry, the nearest to every voter, and on the larger side
//! of any one cut. Entries that come late hardly move it.

use crate::carrier::gossip::frames::{MAX_RANK, Rank};
use crate::{Fleet, Slot, Timing};

#[derive(Clone, Debug, Default)]
pub(crate) struct Election {
    /// The sum, over this station's entries, of the slots by which each came before the rank slot.
    earliness: u64,
    /// The best rank known.
    best: Option<Rank>,
    /// When this station proposes, unless it has followed a nomination by then.
    turn: Option<Slot>,
}

impl Election {
    pub fn best(&self) -> Option<Rank> {
        self.best
    }

    pub fn is_my_turn(&self, slot: Slot) -> bool {
        self.turn.is_some_and(|turn| turn <= slot)
    }

    pub fn note_entry(&mut self, timing: &Timing, slot: Slot) {
        self.earliness += timing.rank_slot.saturating_sub(slot);
    }

    /// Enters this station's own rank, at the rank slot. One that `lacks_snapshot` gives way to those
    /// that have it.
    pub fn stand(&mut self, fleet: &Fleet, lacks_snapshot: bool) {
        let timing = fleet.timing();
        let most = u128::from(timing.rank_slot)
            * fleet.rovers() as u128
            * (1 + u128::from(lacks_snapshot));
        let rank = u128::from(self.earliness) * u128::from(MAX_RANK) / most;
        let rank = Some(rank.min(MAX_RANK.into()) as Rank);
        if rank > self.best {
            (self.best, self.turn) = (rank, Some(timing.vote_slot));
        }
    }

    /// A better rank makes this station a backup. The nomination should take as long to arrive as the
    /// rank did, so it waits twice that, and the backups nearest the winner go first.
    pub fn hear(&mut self, timing: &Timing, rank: Option<Rank>, slot: Slot) {
        if rank > self.best {
            let delay = slot.saturating_sub(timing.rank_slot);
            (self.best, self.turn) = (rank, Some(timing.backup_slot + 2 * delay));
        }
    }

    /// Leaves time to hear what was said in the `slots` of the election that the station missed.
    pub fn note_pause(&mut self, slots: Slot) {
        self.turn = self.turn.map(|turn| turn + 2 * slots);
    }
}
