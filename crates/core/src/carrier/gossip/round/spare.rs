//! Shares the frames between the run and the blobs that stations fetch.

use super::Round;
use crate::Slot;
use crate::carrier::gossip::catch_up::{CatchUp, Spare};
use crate::carrier::gossip::frames::frame::FrameWriter;
use crate::carrier::gossip::frames::header::{Header, Progress, Proposal, Stage};
use crate::wire::mix::mix;

impl Round {
    /// Writes a frame about blobs and returns true, if `slot` is given to them.
    pub(super) fn speak_of_blobs(
        &self,
        writer: &mut FrameWriter<'_>,
        catch_up: &CatchUp,
        slot: Slot,
        seed: u64,
    ) -> bool {
        let draws = || [0, 1, 2].map(|index| mix(seed, index));
        let message =
            (!catch_up.is_idle()).then(|| catch_up.message(slot, self.spare(slot), draws()));
        let Some(message) = message.flatten() else {
            return false;
        };
        // The header still carries the election, or tells a neighbour that the table is decided.
        writer.header(Header::CatchUp(match self.own_name() {
            Some(name) if self.is_decided() => Progress::Decided(name),
            _ => Progress::Undecided(self.report()),
        }));
        message.write(&mut writer.bits);
        true
    }

    /// Takes what the header of such a frame says about this run.
    pub(super) fn note_progress(&mut self, neighbour: usize, theirs: Progress, slot: Slot) {
        let table = match theirs {
            Progress::Undecided(report) => {
                self.election.hear(self.fleet.timing(), report.best, slot);
                (report.len, report.hint)
            }
            Progress::Decided(name) => {
                self.tally(Proposal::new(name, Stage::Decided), slot, |_| {});
                name.table
            }
        };
        self.note_table(neighbour, table, slot);
    }

    /// Whether the frame of `slot` can go to something else altogether.
    pub fn spares(&self, slot: Slot) -> bool {
        let spare = self.spare(slot);
        spare == Spare::Most || (spare == Spare::Few && !self.is_decided())
    }

    fn spare(&self, slot: Slot) -> Spare {
        if self.is_level(slot) {
            return Spare::Most;
        }
        if !self.is_decided() {
            // With so few entries this late, the station is most likely cut off.
            let is_hopeless = slot >= self.fleet.timing().guard_slot / 2
                && self.table.len() < self.fleet.quorum();
            return if is_hopeless { Spare::Few } else { Spare::None };
        }
        match self.differing_neighbours(slot) {
            (false, false) => Spare::Most,
            _ => Spare::Few,
        }
    }
}
