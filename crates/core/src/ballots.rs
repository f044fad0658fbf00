use crate::frame::{Layout, PARTS, Proposal};
use crate::mix::mix;
use crate::set::StationSet;
use crate::table::Digest;
use crate::{Fleet, Slot, StationId};

/// The most tables whose votes a station follows. Only one can win, and it soon leads.
const MAX_BALLOTS: usize = 4;

/// The votes known for one table.
#[derive(Clone, Debug)]
pub(crate) struct Ballot {
    pub digest: Digest,
    pub len: usize,
    pub voters: StationSet,
    pub votes: usize,
    /// The most votes that anyone is known to have counted. It travels faster than the voters.
    pub support: usize,
    /// Whether so many have voted for it that it does not come from a few stray stations.
    pub backed: bool,
    pub decided: bool,
    /// The voters as they were at the start of this block and of the one before.
    earlier: [StationSet; 2],
    /// The stations that are known to have no entry in the table.
    pub absent: StationSet,
    pub changed_at: Slot,
    /// The last news for a station with a larger table: that there is this one, that it is backed
    /// or decided, or that it lacks an entry.
    pub shape_news_at: Slot,
}

impl Ballot {
    pub fn note_absent(&mut self, id: StationId, slot: Slot) {
        if !self.absent.contains(id) {
            self.absent.insert(id);
            self.shape_news_at = slot;
        }
    }

    /// The parts of the voters, those with the most news first. When a frame has no room for all,
    /// a part that has fallen behind then catches up at full speed.
    pub fn parts_by_news(&self, layout: &Layout, seed: u64) -> impl Iterator<Item = usize> {
        let mut parts: [_; PARTS] = std::array::from_fn(|part| {
            let news = |(index, _): (usize, u32)| {
                let since = self.earlier.iter().map(|earlier| earlier.words[index]);
                since
                    .map(|earlier| (self.voters.words[index] & !earlier).count_ones())
                    .sum::<u32>()
            };
            let news: u32 = layout.words_of(part).map(news).sum();
            // Neighbours with the same news should not all leave out the same parts.
            (
                u64::from(news + 1) * (256 + mix(seed, part as u64) % 256),
                part,
            )
        });
        parts.sort_unstable();
        let count = layout.parts();
        parts
            .into_iter()
            .rev()
            .map(|(_, part)| part)
            .filter(move |&part| part < count)
    }
}

/// The votes that a station knows of in one run.
#[derive(Clone)]
pub(crate) struct Ballots {
    stations: usize,
    rovers: usize,
    quorum: usize,
    /// A smaller table is short: it leads only if it is decided, or there is no other.
    least_len: usize,
    /// The leader comes first.
    ballots: Vec<Ballot>,
}

impl Ballots {
    pub fn new(fleet: &Fleet) -> Self {
        Ballots {
            stations: fleet.class().stations,
            rovers: fleet.rovers(),
            quorum: fleet.quorum(),
            least_len: 0,
            ballots: Vec::new(),
        }
    }

    /// The decided table, or else the one with the most votes.
    pub fn leader(&self) -> Option<&Ballot> {
        self.ballots.first()
    }

    pub fn get(&self, digest: Digest) -> Option<&Ballot> {
        self.ballots.iter().find(|ballot| ballot.digest == digest)
    }

    pub fn call_short_below(&mut self, len: usize) {
        self.least_len = len;
    }

    pub fn is_short(&self, ballot: &Ballot) -> bool {
        ballot.len < self.least_len
    }

    pub fn start_block(&mut self) {
        for ballot in &mut self.ballots {
            ballot.earlier.swap(0, 1);
            ballot.earlier[0]
                .words
                .copy_from_slice(&ballot.voters.words);
        }
    }

    /// Takes a proposal, and lets `change` add what is known of its voters or its shape.
    pub fn update(&mut self, proposal: Proposal, slot: Slot, change: impl FnOnce(&mut Ballot)) {
        let known = self
            .ballots
            .iter()
            .position(|it| it.digest == proposal.digest);
        let index = known.unwrap_or_else(|| {
            self.ballots.push(Ballot {
                digest: proposal.digest,
                len: proposal.len,
                voters: StationSet::new(self.stations),
                votes: 0,
                support: 0,
                backed: false,
                decided: false,
                earlier: [(); 2].map(|()| StationSet::new(self.stations)),
                absent: StationSet::new(self.stations),
                changed_at: slot,
                shape_news_at: slot,
            });
            self.ballots.len() - 1
        });
        let ballot = &mut self.ballots[index];
        change(ballot);
        if ballot.decided {
            return;
        }
        let (votes, was_backed) = (ballot.votes, ballot.backed);
        ballot.votes = ballot.voters.len();
        ballot.support = ballot.support.max(proposal.support).max(ballot.votes);
        ballot.backed = ballot.support > self.rovers / 20;
        ballot.decided |= proposal.decided || ballot.votes >= self.quorum;
        if ballot.decided || ballot.votes != votes {
            ballot.changed_at = slot;
        }
        if ballot.decided || ballot.backed != was_backed {
            ballot.shape_news_at = slot;
        }
        self.ballots.sort_by_key(|it| {
            std::cmp::Reverse((
                it.decided,
                it.len >= self.least_len,
                it.support,
                it.len,
                it.digest,
            ))
        });
        self.ballots.truncate(MAX_BALLOTS);
    }
}

impl std::hash::Hash for Ballots {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        for ballot in &self.ballots {
            (ballot.digest, &ballot.voters).hash(state);
            (ballot.support, ballot.decided).hash(state);
        }
    }
}
