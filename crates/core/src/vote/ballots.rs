use alloc::vec::Vec;
use core::cmp::Reverse;

use crate::set::StationSet;
use crate::table::Digest;
use crate::vote::spreading::Spreading;
use crate::wire::header::{Proposal, Rank};
use crate::{Fleet, Slot};

/// The most tables whose votes a station follows. Only one can win, and it soon leads.
const MAX_BALLOTS: usize = 4;

/// The votes known for one table.
#[derive(Clone, Debug)]
pub(crate) struct Ballot {
    pub digest: Digest,
    pub len: usize,
    pub voters: Spreading,
    pub votes: usize,
    /// The most votes that anyone is known to have counted. It travels faster than the voters.
    pub support: usize,
    pub rank: Rank,
    pub decided: bool,
    /// The stations that are known to have no entry in the table.
    pub absent: Spreading,
    pub changed_at: Slot,
    /// The last news for a station with a larger table: that there is this one, that it is decided,
    /// or that it lacks an entry.
    pub news_at: Slot,
}

impl Ballot {
    pub fn note_absent(&mut self, absent: &StationSet, slot: Slot) {
        if !absent.0.is_subset(&self.absent.set.0) {
            self.absent.set |= absent;
            self.news_at = slot;
        }
    }
}

/// The votes that a station knows of in one run.
#[derive(Clone)]
pub(crate) struct Ballots {
    stations: usize,
    rovers: usize,
    quorum: usize,
    /// The leader comes first.
    ballots: Vec<Ballot>,
}

impl Ballots {
    pub fn new(fleet: &Fleet) -> Self {
        Ballots {
            stations: fleet.class().stations,
            rovers: fleet.rovers(),
            quorum: fleet.quorum(),
            ballots: Vec::new(),
        }
    }

    /// The decided table, or else the one with the most votes.
    pub fn leader(&self) -> Option<&Ballot> {
        self.ballots.first()
    }

    /// The proposal to vote for: one that no other can beat any more, or else one of the `best` rank.
    pub fn followed(&self, best: Option<Rank>) -> Option<&Ballot> {
        self.ballots
            .iter()
            .find(|ballot| ballot.support + self.quorum > self.rovers || Some(ballot.rank) >= best)
    }

    pub fn get(&self, digest: Digest) -> Option<&Ballot> {
        self.ballots.iter().find(|ballot| ballot.digest == digest)
    }

    pub fn start_block(&mut self) {
        for ballot in &mut self.ballots {
            ballot.voters.start_block();
            ballot.absent.start_block();
        }
    }

    /// Takes a proposal, and lets `change` add what is known of its voters or of what it lacks.
    pub fn update(&mut self, proposal: Proposal, slot: Slot, change: impl FnOnce(&mut Ballot)) {
        let known = self
            .ballots
            .iter()
            .position(|it| it.digest == proposal.digest);
        let index = known.unwrap_or_else(|| {
            self.ballots.push(Ballot {
                digest: proposal.digest,
                len: proposal.len,
                voters: Spreading::new(self.stations),
                votes: 0,
                support: 0,
                decided: false,
                absent: Spreading::new(self.stations),
                rank: 0,
                changed_at: slot,
                news_at: slot,
            });
            self.ballots.len() - 1
        });
        let ballot = &mut self.ballots[index];
        ballot.rank = ballot.rank.max(proposal.rank);
        change(ballot);
        if ballot.decided {
            return;
        }
        let votes = ballot.voters.set.len();
        ballot.support = ballot.support.max(proposal.support).max(votes);
        ballot.decided |= proposal.decided || votes >= self.quorum;
        if ballot.decided || ballot.votes != votes {
            (ballot.votes, ballot.changed_at) = (votes, slot);
        }
        if ballot.decided {
            ballot.news_at = slot;
        }
        self.ballots
            .sort_by_key(|it| Reverse((it.decided, it.support, it.rank, it.digest)));
        self.ballots.truncate(MAX_BALLOTS);
    }
}

impl core::hash::Hash for Ballots {
    fn hash<H: core::hash::Hasher>(&self, state: &mut H) {
        for ballot in &self.ballots {
            (ballot.digest, &ballot.voters.set).hash(state);
            (ballot.support, ballot.decided).hash(state);
        }
    }
}
