//! When a station stops waiting for entries. It bears on whether a run commits, never on what is
//! safe to commit.

use super::Round;
use crate::ballots::Ballot;
use crate::timing::hidden_laps;
use crate::{Agreement, ScheduleKind, Slot};

/// How long a complete table rests before its vote, so that the votes do not crowd out the last
/// entries just ahead of them.
const SETTLING_LAPS: Slot = 16;

/// In a fleet too small to need this long a quiet, a sound rover would go unheard by chance.
const MIN_QUIET_LAPS: u64 = 48;

impl Round {
    /// Whether to propose the table, when nobody has proposed one that is worth following.
    pub(super) fn is_gathered(&self) -> bool {
        let (timing, slot) = (self.fleet.timing(), self.slot.unwrap_or(0));
        if slot >= timing.vote_slot || self.fleet.class().agreement == Agreement::Phased {
            return slot >= timing.vote_slot;
        }
        let missing = (self.fleet.rovers() - self.table.len()) as u64;
        if missing == 0 && !self.interrupted {
            return slot >= self.table_changed_at + SETTLING_LAPS * timing.lap_slots;
        }
        // Entries come in waves with gaps between them. A gap is longer where a thin tail of
        // stations is still missing.
        let hidden = hidden_laps(self.fleet.class());
        let tail = missing.min((self.gap_laps() + hidden) / 2);
        let mut quiet = self.gap_laps() + tail + self.crowd_laps();
        // After a cut, the table from before may have been proposed far away, and must have time to
        // get here. Hidden rovers have had theirs, unless it is still early.
        let early = (3 * hidden).saturating_sub(self.stirred_at / timing.lap_slots) / 3;
        quiet += if self.interrupted {
            early.max(quiet / 2)
        } else {
            hidden
        };
        if self.largest > self.table.len() {
            quiet *= 2;
        }
        let is_quiet = self.heard_at >= Some(self.stirred_at + quiet * timing.lap_slots);
        is_quiet && self.table.len() >= self.fleet.quorum()
    }

    /// A proposal that lacks a few late entries is better than a split vote. One that lacks many
    /// may come from stations that were cut off, and is left to lose unless it is backed.
    pub(super) fn is_worth_following(&self, ballot: &Ballot) -> bool {
        let is_close = ballot.len + self.few() >= self.largest;
        is_close || ballot.backed && !self.ballots.is_short(ballot)
    }

    /// Notes a table that has come to rest. If a cut then heals, a smaller one comes from its other
    /// side, which is likely to be the smaller too.
    pub(super) fn note_rest(&mut self, slot: Slot) {
        let is_undisturbed = !self.interrupted && self.ballots.leader().is_none();
        if is_undisturbed && self.still_slots(slot) > self.lull_slots() / 2 {
            let least = self.table.len().saturating_sub(self.few());
            self.ballots.call_short_below(least);
        }
    }

    /// Notes that the table is about to grow.
    pub(super) fn note_growth(&mut self, slot: Slot) {
        self.interrupted |= self.still_slots(slot) > self.lull_slots();
    }

    pub(super) fn densest(&self) -> u8 {
        let own = (16 * self.gossip.degree()).saturating_sub(1) / self.fleet.class().max_degree;
        self.densest.max(own.min(15) as u8)
    }

    fn few(&self) -> usize {
        self.fleet.rovers() / 200
    }

    fn still_slots(&self, slot: Slot) -> Slot {
        slot.saturating_sub(self.table_changed_at.max(self.woke_at))
    }

    /// A table that stands still for so long has been cut off from the rest of its entries.
    fn lull_slots(&self) -> Slot {
        let laps = self.gap_laps() + self.crowd_laps() / 2 + hidden_laps(self.fleet.class()) / 3;
        laps * self.fleet.timing().lap_slots
    }

    /// The longest gap between entries in a sparse mesh.
    fn gap_laps(&self) -> u64 {
        (self.fleet.timing().quiet_laps - hidden_laps(self.fleet.class())).max(MIN_QUIET_LAPS)
    }

    /// How much longer a gap is where a crowded station waits to be heard at all.
    fn crowd_laps(&self) -> u64 {
        let class = self.fleet.class();
        let degree = (u64::from(self.densest()) + 1) * class.max_degree as u64 / 16;
        match class.schedule {
            ScheduleKind::OneSpeaker => 5 * degree,
            ScheduleKind::Aloha => degree,
        }
    }
}
