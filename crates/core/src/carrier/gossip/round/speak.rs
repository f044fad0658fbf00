use super::Round;
use crate::carrier::gossip::ballots::Ballot;
use crate::carrier::gossip::catch_up::CatchUp;
use crate::carrier::gossip::frames::frame::FrameWriter;
use crate::carrier::gossip::frames::header::{CallSign, Header, Proposal, Report, Stage, hint};
use crate::carrier::gossip::neighbours::Neighbour;
use crate::{Slot, TAG_LEN};

/// Votes that changed within this many laps are still on their way to the neighbours.
const FRESH_VOTE_LAPS: Slot = 6;

/// How long a new proposal or decision gets every frame. Even a thin link passes it on in that time.
const URGENT_LAPS: Slot = 15;

/// What one frame says.
enum Topic<'a> {
    Entries,
    /// Entries that nobody is known to lack, for a station that hears this one but is not heard.
    Airing,
    Votes(&'a Ballot),
    Absent(&'a Ballot),
}

impl Round {
    pub fn frame(&self, slot: Slot, salt: u64, catch_up: &CatchUp, frame: &mut [u8]) {
        let sign = CallSign::new(self.id, salt);
        let seed = sign.frame_seed(self.run, slot);
        let body_len = frame.len() - TAG_LEN;
        let mut writer = FrameWriter::new(&mut frame[..body_len], self.layout, sign);
        match self.topic(slot, seed) {
            _ if self.speak_of_blobs(&mut writer, catch_up, slot, seed) => {}
            topic @ (Topic::Entries | Topic::Airing) => {
                writer.header(Header::Entries(self.report()));
                match topic {
                    Topic::Airing => self.neighbours.air(&mut writer, &self.table, seed),
                    _ => self.neighbours.fill(&mut writer, &self.table, slot, seed),
                }
            }
            Topic::Votes(ballot) => {
                writer.header(Header::Votes(self.proposal(ballot)));
                // In a crowd, a neighbour hears this station too seldom to keep up by its latest.
                let latest = ballot.voters.latest();
                let latest = latest.take_while(|_| !self.neighbours.is_crowded());
                writer.excerpt(&ballot.voters.set, latest);
                writer.set(&ballot.voters.set, || {
                    ballot.voters.parts_by_news(&self.layout, seed)
                });
            }
            Topic::Absent(ballot) => {
                writer.header(Header::Absent(self.proposal(ballot)));
                let order = || ballot.absent.parts_by_news(&self.layout, seed);
                match self.has_table_of(ballot.name) {
                    true => writer.set(&self.table.absent(), order),
                    false => writer.set(&ballot.absent.set, order),
                }
            }
        }
        writer.bits.put(salt, u64::BITS);
        self.seal.seal(slot, frame);
    }

    fn topic(&self, slot: Slot, draw: u64) -> Topic<'_> {
        let Some(leader) = self.ballots.leader() else {
            return Topic::Entries;
        };
        if (draw >> 8) % 8 < self.absent_eighths(leader, slot) {
            return Topic::Absent(leader);
        }
        let lap = self.fleet.timing().lap_slots;
        let is_passing_on = self.is_passing_on(self.table_changed_at, slot);
        if leader.news_at + URGENT_LAPS * lap > slot {
            if leader.stage == Stage::Decided {
                return Topic::Absent(leader);
            } else if self.target() == Some(leader.name)
                && self.has_table_of(leader.name)
                && !is_passing_on
            {
                return Topic::Votes(leader);
            }
        }
        let own = self.endorsed.and_then(|name| self.ballots.get(name));
        let ballot = own
            .filter(|_| leader.stage == Stage::Proposed && draw & 8 == 0)
            .unwrap_or(leader);
        let is_fresh = ballot.changed_at + FRESH_VOTE_LAPS * lap > slot;
        let is_held = self.has_table_of(ballot.name);
        let is_decided = ballot.stage == Stage::Decided;
        let (lacking, surplus) = if is_held {
            self.differing_neighbours(slot)
        } else {
            (false, false)
        };
        let is_old_news = is_decided && ballot.changed_at + self.neighbours.memory() < slot;
        // The frames in eight that go to the ballot. Entries come first, since votes wait for them.
        let eighths = match (lacking || surplus, is_fresh) {
            _ if !is_held => 1 + u64::from(is_fresh && self.target().is_some()),
            (true, _) if is_passing_on => 1,
            (false, _) if is_passing_on => 2,
            (true, false) => 2,
            (true, true) => 6,
            (false, _) if is_old_news && draw >> 61 == 0 => return Topic::Airing,
            (false, _) => 8,
        };
        match draw % 8 < eighths {
            true if is_held && is_decided => Topic::Absent(ballot),
            true => Topic::Votes(ballot),
            false if surplus && draw & 16 == 0 => Topic::Absent(ballot),
            false => Topic::Entries,
        }
    }

    /// The frames in eight that say what the leading table lacks, if some stations hold more. Its
    /// followers pass that on before they hold the table themselves, or a rival would outrun it.
    fn absent_eighths(&self, leader: &Ballot, slot: Slot) -> u64 {
        let holds_more = |neighbour: &Neighbour| neighbour.table.0 > leader.name.table.0;
        if self.target() != Some(leader.name) {
            0
        } else if self.has_trimmed && self.is_passing_on(leader.news_at, slot) {
            7
        } else if self.neighbours.live(slot).any(holds_more) {
            4
        } else {
            0
        }
    }

    /// Every neighbour has had its chance to hear news after about a lap for each.
    fn is_passing_on(&self, news_at: Slot, slot: Slot) -> bool {
        news_at + (10 + self.neighbours.degree() as Slot) * self.fleet.timing().lap_slots > slot
    }

    /// Whether the gather has come to rest here, so that frames of entries would tell nothing.
    pub(super) fn is_level(&self, slot: Slot) -> bool {
        let stirred_at = self.table_changed_at.max(self.differed_at.unwrap_or(0));
        (stirred_at + self.neighbours.memory()..self.fleet.timing().rank_slot).contains(&slot)
            && self.neighbours.live(slot).next().is_some()
    }

    /// Whether a neighbour heard since the table last changed may lack some of its entries, and
    /// whether one may have entries that it does not.
    pub(super) fn differing_neighbours(&self, slot: Slot) -> (bool, bool) {
        let own = self.table_name();
        let (mut lacking, mut surplus) = (false, false);
        if self
            .differed_at
            .is_some_and(|at| at + self.neighbours.memory() > slot)
        {
            let is_current = |it: &&Neighbour| it.heard_at > self.table_changed_at;
            for neighbour in self
                .neighbours
                .live(slot)
                .filter(is_current)
                .filter(|it| it.table != own)
            {
                lacking |= neighbour.table.0 <= own.0;
                surplus |= neighbour.table.0 >= own.0;
            }
        }
        (lacking, surplus)
    }

    pub(super) fn report(&self) -> Report {
        Report {
            settled: self.is_settled(),
            len: self.table.len(),
            hint: hint(self.table.digest()),
            best: self.election.best().filter(|_| self.target().is_none()),
        }
    }

    fn proposal(&self, ballot: &Ballot) -> Proposal {
        Proposal {
            name: ballot.name,
            stage: ballot.stage,
            support: ballot.support,
            rank: ballot.rank,
            held: self.has_table_of(ballot.name),
        }
    }
}
