use super::Round;
use crate::basics::set::StationSet;
use crate::carrier::gossip::ballots::Ballot;
use crate::carrier::gossip::catch_up::CatchUp;
use crate::carrier::gossip::frames::{
    FrameReader, Header, Name, Nomination, Progress, Stage, hint,
};
use crate::carrier::gossip::table::row::Row;
use crate::snapshot::Entry;
use crate::wire::bits::Malformed;
use crate::{Discard, Received, Slot, StationId};

/// Once a station and all that it hears have decided, it opens one frame in this many. That is
/// enough to notice a neighbour that restarts or asks about an earlier run.
const RESTING_STRIDE: u64 = 4;

/// Where a frame of entries came from, and how this station stood when it did.
#[derive(Clone, Copy)]
struct Source {
    neighbour: usize,
    slot: Slot,
    target: Option<Name>,
    /// Whether the table may still change.
    is_open: bool,
    /// Whether the sender holds the target table, so that its entries are the right ones.
    from_holder: bool,
}

impl Round {
    #[inline]
    pub fn opens(&self, slot: Slot) -> bool {
        slot < self.rests_from || slot.is_multiple_of(RESTING_STRIDE)
    }

    pub fn hear(
        &mut self,
        slot: Slot,
        frame: &dyn Received,
        catch_up: &mut CatchUp,
    ) -> Result<(), Discard> {
        let timing = self.fleet.timing();
        if !self.opens(slot) || slot >= timing.cutoff_slot {
            return Ok(());
        }
        if frame.bytes().len() != timing.frame_len {
            return Err(Discard::WrongLength);
        }
        let body = self.seal.receive(slot, None, frame);
        Ok(self.read(slot, &body.ok_or(Discard::Unopened)?, catch_up)?)
    }

    fn read(&mut self, slot: Slot, body: &[u8], catch_up: &mut CatchUp) -> Result<(), Malformed> {
        let mut reader = FrameReader::new(body, self.layout);
        let (sender, header) = reader.header()?;
        let is_idle_talk = match header {
            Header::Absent(it) => it.stage == Stage::Decided && self.has_table_of(it.name),
            Header::Entries(it) => it.settled && it.hint == hint(self.table.digest()),
            Header::Votes(_) | Header::CatchUp(_) => false,
        };
        if is_idle_talk && slot >= self.rests_from {
            return Ok(());
        }
        if !is_idle_talk || self.rests_from == Slot::MAX {
            self.rests_from = match self.is_decided() {
                true => slot + self.neighbours.memory(),
                false => Slot::MAX,
            };
        }
        let neighbour = self.neighbours.heard(sender, slot);
        match header {
            Header::Entries(report) => {
                self.election.hear(self.fleet.timing(), report.best, slot);
                if report.hint != hint(self.table.digest()) {
                    let target = self.target();
                    let source = Source {
                        neighbour,
                        slot,
                        target,
                        is_open: !self.is_settled(),
                        from_holder: report.settled
                            && target.is_some_and(|it| it.table == (report.len, report.hint)),
                    };
                    self.read_entries(&mut reader, source, sender.frame_seed(self.run, slot))?;
                }
                self.neighbours
                    .note_table(neighbour, (report.len, report.hint), &self.table);
            }
            Header::Votes(nomination) => {
                let (latest, all) = (reader.set()?, reader.set()?);
                self.weigh(nomination, slot, |ballot| {
                    if let Some(backers) = ballot.backers(nomination.stage) {
                        *backers |= &latest;
                        *backers |= &all;
                    }
                });
                self.note_nomination(neighbour, nomination);
            }
            Header::Absent(nomination) => {
                let is_news = !self.has_table_of(nomination.name);
                let absent = is_news.then(|| reader.set()).transpose()?;
                self.weigh(nomination, slot, |ballot| {
                    if let Some(absent) = &absent {
                        ballot.note_absent(absent, slot);
                    }
                });
                self.note_nomination(neighbour, nomination);
            }
            Header::CatchUp(progress) => {
                let table = match progress {
                    Progress::Undecided(report) => {
                        self.election.hear(self.fleet.timing(), report.best, slot);
                        (report.len, report.hint)
                    }
                    Progress::Decided(name) => {
                        self.tally(Nomination::new(name, Stage::Decided), slot, |_| {});
                        name.table
                    }
                };
                self.neighbours.note_table(neighbour, table, &self.table);
                catch_up.hear(sender, slot, &mut reader.bits);
            }
        }
        Ok(())
    }

    /// Takes a nomination, and lets `change` add what is known of its voters or of what it lacks.
    fn weigh(&mut self, nomination: Nomination, slot: Slot, change: impl FnOnce(&mut Ballot)) {
        self.election
            .hear(self.fleet.timing(), Some(nomination.rank), slot);
        self.tally(nomination, slot, change);
    }

    fn note_nomination(&mut self, neighbour: usize, nomination: Nomination) {
        if nomination.held {
            self.neighbours
                .note_table(neighbour, nomination.name.table, &self.table);
        }
        if !self.is_settled() {
            let ballot = self.target().and_then(|target| self.ballots.get(target));
            if let Some(absent) = ballot.map(|ballot| ballot.absent.set.clone()) {
                self.trim(&absent);
            }
        }
    }

    /// Drops the entries that the target table is known to lack.
    fn trim(&mut self, absent: &StationSet) {
        for id in self.table.present().and(absent).iter() {
            self.table.remove(id);
            self.has_trimmed = true;
        }
    }

    fn read_entries(
        &mut self,
        reader: &mut FrameReader<'_>,
        source: Source,
        seed: u64,
    ) -> Result<(), Malformed> {
        reader.entries(|id, row| self.take(id, row, source))?;
        let sample = reader.sample(seed)?;
        if source.is_open && !sample.held.0.is_subset(&self.table.present().0) {
            let solved = reader
                .parities()?
                .and_then(|it| it.solve(&self.table, &sample.held, seed));
            for (id, row) in solved.into_iter().flatten() {
                self.take(id, &row, source);
            }
        }
        if source.is_open && source.from_holder {
            self.trim(&sample.asked.without(&sample.held));
        }
        self.neighbours
            .note_sample(source.neighbour, &sample, &self.table);
        Ok(())
    }

    #[inline]
    fn take(&mut self, id: StationId, row: &Row, source: Source) {
        if self.fleet.is_rover(id) {
            self.neighbours.note_entry(source.neighbour, id);
            if !self.table.holds(id, row)
                && let Some(entry) = Entry::from_row(row, self.run)
            {
                self.merge(id, entry, source);
            }
        }
    }

    /// Takes an entry that differs from the table's, if it is the better one.
    fn merge(&mut self, id: StationId, entry: Entry, source: Source) {
        let held = self.table.get(id);
        if id == self.id {
            self.foreign_own_entry |= self.entered.map_or(!self.is_barred, |own| own != entry);
        }
        let wanted = match source.target {
            _ if !source.is_open => None,
            Some(_) if source.from_holder => Some(entry),
            Some(target) => {
                let belongs = self
                    .ballots
                    .get(target)
                    .is_none_or(|it| !it.absent.set.contains(id));
                Some(entry).filter(|_| held.is_none() && belongs)
            }
            None => Some(entry)
                .filter(|&new| held.is_none_or(|it| (new.worth(), new) > (it.worth(), it))),
        };
        if held.is_some() {
            self.neighbours.dispute(id);
        }
        if let Some(wanted) = wanted {
            self.put(id, wanted, source.slot);
            self.neighbours.note_source(source.neighbour, id);
        }
    }
}
