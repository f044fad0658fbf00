use super::{Round, Vote};
use crate::Slot;
use crate::archive::Archive;
use crate::entry::Entry;
use crate::frame::{FrameReader, Header, Proposal, Report, hint};
use crate::past::Past;
use crate::set::ids_in;

impl Round {
    pub fn hear(&mut self, slot: Slot, frame: &[u8], archive: &Archive, past: &mut Past) {
        if frame.len() != self.fleet.timing().frame_len || slot >= self.fleet.timing().guard_slot {
            return;
        }
        let mut scratch = std::mem::take(&mut self.scratch);
        frame.clone_into(&mut scratch);
        if let Some(body) = self.seal.open(slot, &mut scratch) {
            self.read(slot, body, archive, past);
        }
        self.scratch = scratch;
    }

    fn read(&mut self, slot: Slot, body: &[u8], archive: &Archive, past: &mut Past) {
        let fleet = self.fleet.clone();
        let mut reader = FrameReader::new(body, self.layout, fleet.fields(), self.run);
        let Some((sender, header)) = reader.header() else {
            return;
        };
        self.heard_at = Some(slot);
        let neighbour = self.gossip.heard(sender, slot);
        match header {
            Header::Entries(report) => {
                self.read_entries(&mut reader, neighbour, report, slot, archive)
            }
            Header::Votes(proposal) => {
                self.ballots.add_votes(proposal, &reader.set(), slot);
                self.note_proposal(neighbour, proposal);
            }
            Header::Shape(proposal) => {
                self.ballots.add_shape(proposal, reader.set(), slot);
                self.note_proposal(neighbour, proposal);
            }
            Header::Past(proposal) => {
                self.note_aside(neighbour, proposal, slot);
                past.hear(sender, slot, &mut reader.bits);
            }
        }
    }

    fn note_proposal(&mut self, neighbour: usize, proposal: Proposal) {
        let theirs = proposal
            .held
            .then_some((proposal.len, hint(proposal.digest)));
        self.gossip.note_table(neighbour, theirs, &self.table);
        if !self.is_settled() {
            let ballot = self.target().and_then(|target| self.ballots.get(target));
            let shape = ballot.and_then(|ballot| ballot.shape.clone());
            for (index, word) in shape.into_iter().flat_map(|shape| shape.words).enumerate() {
                self.trim(index, word);
            }
        }
    }

    /// Drops the entries in word `index` that the target table does not have.
    fn trim(&mut self, index: usize, target_word: u64) {
        for id in ids_in(index, self.table.present().words[index] & !target_word) {
            self.table.remove(id);
        }
    }

    fn read_entries(
        &mut self,
        reader: &mut FrameReader<'_>,
        neighbour: usize,
        report: Report,
        slot: Slot,
        archive: &Archive,
    ) {
        let target = self.target();
        let is_open = target != Some(self.table.digest());
        let from_holder = report.settled && target.map(hint) == Some(report.hint);
        self.largest = self.largest.max(report.largest);
        for index in self.layout.slice(report.slice) {
            let word = reader.word(index);
            self.gossip.note_word(neighbour, index, word);
            if word & !self.table.present().words[index] != 0 {
                self.stirred_at = slot;
            }
            if is_open && from_holder {
                self.trim(index, word);
            }
        }
        while report.hint != hint(self.table.digest())
            && let Some((id, entry)) = reader.entry()
        {
            self.gossip.note_entry(neighbour, id);
            let held = self.table.get(id);
            if held == Some(entry) || !self.fleet.is_rover(id) {
                continue;
            }
            if id == self.id {
                self.foreign_own_entry |= self.is_foreign(entry);
            }
            let wanted = match target {
                _ if !is_open => None,
                Some(_) if from_holder => Some(entry),
                Some(target) => {
                    let shape = self.ballots.get(target).and_then(|it| it.shape.as_ref());
                    let belongs = shape.is_none_or(|shape| shape.contains(id));
                    Some(entry).filter(|_| held.is_none() && belongs)
                }
                None => Some(archive.update(id, entry)).filter(|&new| Some(new) > held),
            };
            if held.is_some() || wanted.is_some_and(|wanted| wanted != entry) {
                self.gossip.dispute(id);
            }
            if let Some(wanted) = wanted {
                self.put(id, wanted, slot);
            }
        }
        self.gossip
            .note_table(neighbour, Some((report.len, report.hint)), &self.table);
    }

    /// Whether an entry under this station's id cannot have come from it.
    fn is_foreign(&self, entry: Entry) -> bool {
        match (self.entered, entry) {
            (Some(Entry::Flagged(_)), Entry::Flagged(_)) => false,
            (Some(own), _) => entry != own,
            (None, _) => self.vote != Vote::Barred,
        }
    }
}
