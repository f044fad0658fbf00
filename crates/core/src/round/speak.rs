use super::Round;
use crate::ballots::Ballot;
use crate::frame::{FrameWriter, Header, Proposal, Report, hint};
use crate::past::Past;
use crate::{Slot, TAG_LEN};

/// Votes that changed within this many laps are still on their way to the neighbours.
const FRESH_VOTE_LAPS: Slot = 6;

/// What one frame says.
enum Topic<'a> {
    Entries,
    Votes(&'a Ballot),
    Shape(&'a Ballot),
}

impl Round {
    pub fn frame(&self, slot: Slot, salt: u64, past: &Past, frame: &mut [u8]) {
        let draws = self.draws(slot);
        let body_len = frame.len() - TAG_LEN;
        let fields = self.fleet.fields();
        let mut writer = FrameWriter::new(&mut frame[..body_len], self.layout, fields, self.run);
        let words = 0..self.table.present().words.len();
        match self.topic(slot, draws[0]) {
            _ if self.speak_of_past(&mut writer, past, slot, draws) => {}
            Topic::Entries => {
                let report = Report {
                    settled: self.is_settled(),
                    len: self.table.len(),
                    hint: hint(self.table.digest()),
                    largest: self.largest.max(self.table.len()),
                    slice: (draws[0] >> 32) as usize % self.layout.slices(),
                };
                writer.header(self.id, Header::Entries(report));
                writer.set(self.table.present(), self.layout.slice(report.slice));
                let [_, draws @ ..] = draws;
                self.gossip
                    .fill(&mut writer, &self.table, report, slot, draws);
            }
            Topic::Votes(ballot) => {
                writer.header(self.id, Header::Votes(self.proposal(ballot)));
                writer.set(&ballot.voters, words);
            }
            Topic::Shape(ballot) => {
                writer.header(self.id, Header::Shape(self.proposal(ballot)));
                writer.set(self.table.present(), words);
            }
        }
        writer.finish(salt);
        self.seal.seal(slot, frame);
    }

    fn topic(&self, slot: Slot, draw: u64) -> Topic<'_> {
        let Some(leader) = self.ballots.leader() else {
            return Topic::Entries;
        };
        let eighth = draw % 8;
        let own = self.chosen().and_then(|digest| self.ballots.get(digest));
        let ballot = own
            .filter(|_| !leader.decided && draw & 8 == 0)
            .unwrap_or(leader);
        let is_fresh = ballot.changed_at + FRESH_VOTE_LAPS * self.fleet.timing().lap_slots > slot;
        if ballot.digest != self.table.digest() {
            let share = if is_fresh && self.target().is_some() {
                4
            } else {
                2
            };
            return if eighth < share {
                Topic::Votes(ballot)
            } else {
                Topic::Entries
            };
        }
        let plain = if ballot.decided {
            Topic::Shape(ballot)
        } else {
            Topic::Votes(ballot)
        };
        let own_table = Some((self.table.len(), hint(self.table.digest())));
        let mut differing = self
            .gossip
            .live(slot)
            .filter(|it| it.heard_at > self.table_changed_at && it.table != own_table)
            .peekable();
        if differing.peek().is_none() || eighth < if is_fresh { 5 } else { 2 } {
            return plain;
        }
        let has_extra = differing.any(|it| it.table.is_none_or(|(len, _)| len >= self.table.len()));
        if has_extra && eighth % 2 == 1 {
            Topic::Shape(ballot)
        } else {
            Topic::Entries
        }
    }

    fn proposal(&self, ballot: &Ballot) -> Proposal {
        Proposal {
            digest: ballot.digest,
            len: ballot.len,
            decided: ballot.decided,
            held: ballot.digest == self.table.digest(),
        }
    }

    /// The choices inside one frame. Nothing outside the seal depends on them.
    fn draws(&self, slot: Slot) -> [u64; 4] {
        let position = [slot, self.id.into()].map(u64::to_le_bytes);
        let hash = blake3::keyed_hash(&self.seal.digest_key.0, position.as_flattened());
        let (words, _) = hash.as_bytes().as_chunks();
        std::array::from_fn(|index| u64::from_le_bytes(words[index]))
    }
}
