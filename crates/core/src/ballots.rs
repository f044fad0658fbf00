use crate::frame::Proposal;
use crate::set::StationSet;
use crate::table::Digest;
use crate::{Slot, StationId};

/// The most tables whose votes a station follows. Only one can win, and it soon leads.
const MAX_BALLOTS: usize = 4;

/// The votes known for one table.
#[derive(Clone, Debug)]
pub(crate) struct Ballot {
    pub digest: Digest,
    pub len: usize,
    pub voters: StationSet,
    pub votes: usize,
    pub decided: bool,
    /// The stations that have an entry in the table, once a holder has said.
    pub shape: Option<StationSet>,
    pub changed_at: Slot,
}

/// The votes that a station knows of in one run.
#[derive(Clone)]
pub(crate) struct Ballots {
    stations: usize,
    quorum: usize,
    /// The leader comes first.
    ballots: Vec<Ballot>,
}

impl Ballots {
    pub fn new(stations: usize, quorum: usize) -> Self {
        Ballots {
            stations,
            quorum,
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

    pub fn add_vote(&mut self, proposal: Proposal, voter: StationId, slot: Slot) {
        self.update(proposal, slot, |ballot| ballot.voters.insert(voter));
    }

    pub fn add_votes(&mut self, proposal: Proposal, voters: &StationSet, slot: Slot) {
        self.update(proposal, slot, |ballot| {
            ballot.voters.merge(voters, |known, heard| known | heard);
        });
    }

    pub fn add_shape(&mut self, proposal: Proposal, shape: StationSet, slot: Slot) {
        self.update(proposal, slot, |ballot| ballot.shape = Some(shape));
    }

    fn update(&mut self, proposal: Proposal, slot: Slot, change: impl FnOnce(&mut Ballot)) {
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
                decided: false,
                shape: None,
                changed_at: slot,
            });
            self.ballots.len() - 1
        });
        let ballot = &mut self.ballots[index];
        change(ballot);
        let before = (ballot.votes, ballot.decided);
        ballot.votes = ballot.voters.len();
        ballot.decided |= proposal.decided || ballot.votes >= self.quorum;
        if (ballot.votes, ballot.decided) != before {
            ballot.changed_at = slot;
        }
        self.ballots
            .sort_by_key(|it| std::cmp::Reverse((it.decided, it.votes, it.len, it.digest)));
        self.ballots.truncate(MAX_BALLOTS);
    }
}

impl std::hash::Hash for Ballots {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        for ballot in &self.ballots {
            (ballot.digest, &ballot.voters, ballot.decided).hash(state);
        }
    }
}
