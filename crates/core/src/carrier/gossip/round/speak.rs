//! What a station says in a frame.

use super::Round;
use crate::carrier::gossip::ballots::Ballot;
use crate::carrier::gossip::catch_up::CatchUp;
use crate::carrier::gossip::frames::{
    CallSign, FrameWriter, Header, Nomination, Progress, Report, Stage, hint,
};
use crate::carrier::gossip::urgency::{Urgency, choose};
use crate::wire::mix::mix;
use crate::{Slot, TAG_LEN};

/// A count of votes is soon overtaken, so it is news for less long than an entry.
const VOTE_NEWS_LAPS: Slot = 6;

/// What one frame is about.
#[derive(Clone, Copy)]
enum Subject<'a> {
    Blobs,
    /// What a proposal's table lacks, and how far the proposal has come.
    Absent(&'a Ballot),
    Entries,
    /// Entries that nobody is known to lack, for a station that hears this one but is not heard.
    Airing,
    Votes(&'a Ballot),
}

impl Round {
    pub fn frame(&self, slot: Slot, salt: u64, catch_up: &CatchUp, frame: &mut [u8]) {
        let sign = CallSign::new(self.id, salt);
        let seed = sign.frame_seed(self.run, slot);
        let body_len = frame.len() - TAG_LEN;
        let blobs = catch_up.urgency(slot).map(|it| (it, Subject::Blobs));
        let [absent, entries, votes] = self.subjects(slot, seed >> 63 == 0);
        let mut writer = FrameWriter::new(&mut frame[..body_len], self.layout, sign);
        match choose(&mut [blobs, absent, entries, votes], seed) {
            Some(Subject::Blobs) => {
                // The header still carries the election, or tells a neighbour of the decision.
                writer.header(Header::CatchUp(match self.own_name() {
                    Some(name) if self.is_decided() => Progress::Decided(name),
                    _ => Progress::Undecided(self.report()),
                }));
                let draws = [0, 1, 2].map(|index| mix(seed, index));
                catch_up.message(slot, draws).write(&mut writer.bits);
            }
            Some(Subject::Absent(ballot)) => {
                writer.header(Header::Absent(self.nomination(ballot)));
                let order = || ballot.absent.parts_by_news(&self.layout, seed);
                match self.has_table_of(ballot.name) {
                    true => writer.set(&self.table.absent(), order),
                    false => writer.set(&ballot.absent.set, order),
                }
            }
            Some(Subject::Entries) | None => {
                writer.header(Header::Entries(self.report()));
                self.neighbours.fill(&mut writer, &self.table, slot, seed);
            }
            Some(Subject::Airing) => {
                writer.header(Header::Entries(self.report()));
                self.neighbours.air(&mut writer, &self.table, seed);
            }
            Some(Subject::Votes(ballot)) => {
                writer.header(Header::Votes(self.nomination(ballot)));
                // In a crowd, a neighbour hears this station too seldom to keep up by its latest.
                let latest = ballot.voters.latest();
                let latest = latest.take_while(|_| !self.neighbours.is_crowded());
                writer.excerpt(&ballot.voters.set, latest);
                writer.set(&ballot.voters.set, || {
                    ballot.voters.parts_by_news(&self.layout, seed)
                });
            }
        }
        let left_over = writer.bits.room().min(u64::BITS as usize);
        writer.bits.put(salt, left_over as u32);
        // Its hearers would drop a frame that is cut short, so nothing rests on this.
        let fitted = writer.bits.finish();
        debug_assert!(fitted.is_ok(), "each part takes only the room that is left");
        self.seal.seal(slot, frame);
    }

    /// Whether the run can do without the frame of `slot`.
    pub fn spares(&self, slot: Slot) -> bool {
        let mut subjects = self.subjects(slot, false).into_iter().flatten();
        subjects.all(|it| it.0 == Urgency::Idle)
    }

    /// What the run gives the station to say. A rover that has endorsed another proposal than the
    /// leader speaks for that one if it `is_loyal`.
    fn subjects(&self, slot: Slot, is_loyal: bool) -> [Option<(Urgency, Subject<'_>)>; 3] {
        let timing = self.fleet.timing();
        // Every neighbour has had its chance to hear news after about a lap for each.
        let laps = 10 + self.neighbours.degree() as Slot;
        let is_news = |at: Slot| at + laps * timing.lap_slots > slot;
        let (own, has_new_entries) = (self.table_name(), is_news(self.table_changed_at));
        let tables = || self.neighbours.live(slot).map(|it| it.table);
        let differs = tables().any(|it| it != own);
        let Some(leader) = self.ballots.leader() else {
            let is_electing = slot >= timing.rank_slot && own.0 >= self.ballots.quorum;
            let urgency = Urgency::of(has_new_entries, differs || is_electing);
            return [None, Some((urgency, Subject::Entries)), None];
        };
        let is_held = self.has_table_of(leader.name);
        let is_over = is_held && leader.stage == Stage::Decided;
        let is_followed = self.target() == Some(leader.name);

        // Followers pass this on before they hold the table themselves, or a rival would outrun it.
        let is_told =
            (self.has_trimmed || leader.stage == Stage::Decided) && is_news(leader.news_at);
        let is_exceeded = tables().any(|it| it.0 >= leader.name.table.0 && it != leader.name.table);
        let absent = Urgency::of(is_told, is_exceeded);
        let absent = (is_over || is_followed && absent < Urgency::Idle).then_some(absent);

        let entries = match Urgency::of(has_new_entries || !is_held, differs) {
            Urgency::Idle => (Urgency::Idle, Subject::Airing),
            urgency => (urgency, Subject::Entries),
        };

        let is_loyal = is_loyal && leader.stage == Stage::Proposed;
        let endorsed = self.endorsed.and_then(|it| self.ballots.get(it));
        let ballot = endorsed.filter(|_| is_loyal).unwrap_or(leader);
        let is_fresh = ballot.changed_at + VOTE_NEWS_LAPS * timing.lap_slots > slot;
        let votes = Urgency::of(is_fresh, true);
        [
            absent.map(|it| (it, Subject::Absent(leader))),
            Some(entries),
            (!is_over).then_some((votes, Subject::Votes(ballot))),
        ]
    }

    fn report(&self) -> Report {
        Report {
            settled: self.is_settled(),
            len: self.table.len(),
            hint: hint(self.table.digest()),
            best: self.election.best().filter(|_| self.target().is_none()),
        }
    }

    fn nomination(&self, ballot: &Ballot) -> Nomination {
        Nomination {
            name: ballot.name,
            stage: ballot.stage,
            support: ballot.support,
            rank: ballot.rank,
            held: self.has_table_of(ballot.name),
        }
    }
}
