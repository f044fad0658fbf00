use alloc::vec::Vec;
use core::cmp::Reverse;

use crate::basics::set::StationSet;
use crate::carrier::gossip::frames::{Name, Nomination, Rank, Stage};
use crate::carrier::gossip::spreading::Spreading;
use crate::{Fleet, Slot};

/// The most proposals whose votes a station follows. Only one can win, and it soon leads.
const MAX_BALLOTS: usize = 4;

/// The votes known for one proposal.
#[derive(Clone, Debug)]
pub(crate) struct Ballot {
    pub name: Name,
    pub stage: Stage,
    /// Its backers at that stage.
    pub voters: Spreading,
    pub votes: usize,
    /// The most votes that anyone is known to have counted. It travels faster than the voters.
    pub support: usize,
    pub rank: Rank,
    /// The stations that are known to have no entry in the table.
    pub absent: Spreading,
    pub changed_at: Slot,
    /// The last news for a station with a larger table: that there is this one, that it has moved on,
    /// or that it lacks an entry.
    pub news_at: Slot,
}

impl Ballot {
    /// Its backers at `stage`, unless it has moved on.
    pub fn backers(&mut self, stage: Stage) -> Option<&mut StationSet> {
        (stage == self.stage).then_some(&mut self.voters.set)
    }

    fn move_on(&mut self, stage: Stage, slot: Slot) {
        if stage == Stage::Endorsed {
            (self.voters, self.votes) = (Spreading::new(self.voters.set.0.len()), 0);
        }
        (self.stage, self.changed_at, self.news_at) = (stage, slot, slot);
    }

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
    /// No fewer votes move a ballot on, as far as the station's snapshot shows.
    pub quorum: usize,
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

    /// The proposal that has come furthest.
    pub fn leader(&self) -> Option<&Ballot> {
        self.ballots.first()
    }

    /// The nomination to vote for: one that no other can beat any more, or else one of the `best` rank.
    pub fn followed(&self, best: Option<Rank>) -> Option<&Ballot> {
        self.ballots
            .iter()
            .find(|ballot| ballot.support + self.quorum > self.rovers || Some(ballot.rank) >= best)
    }

    pub fn get(&self, name: Name) -> Option<&Ballot> {
        self.ballots.iter().find(|ballot| ballot.name == name)
    }

    pub fn start_block(&mut self) {
        for ballot in &mut self.ballots {
            ballot.voters.start_block();
            ballot.absent.start_block();
        }
    }

    /// Takes a nomination, and lets `change` add what is known of its voters or of what it lacks.
    pub fn update(
        &mut self,
        nomination: Nomination,
        slot: Slot,
        change: impl FnOnce(&mut Ballot),
        is_quorum: impl Fn(&StationSet) -> bool,
    ) {
        let known = self
            .ballots
            .iter()
            .position(|it| it.name == nomination.name);
        let index = known.unwrap_or_else(|| {
            self.ballots.push(Ballot {
                name: nomination.name,
                stage: Stage::Proposed,
                voters: Spreading::new(self.stations),
                votes: 0,
                support: 0,
                absent: Spreading::new(self.stations),
                rank: 0,
                changed_at: slot,
                news_at: slot,
            });
            self.ballots.len() - 1
        });
        let ballot = &mut self.ballots[index];
        ballot.rank = ballot.rank.max(nomination.rank);
        if nomination.stage > ballot.stage {
            ballot.move_on(nomination.stage, slot);
        }
        change(ballot);
        let votes = ballot.voters.set.len();
        ballot.support = ballot.support.max(nomination.support).max(votes);
        if ballot.stage != Stage::Decided && ballot.votes != votes {
            (ballot.votes, ballot.changed_at) = (votes, slot);
        }
        match ballot.stage {
            _ if ballot.stage == Stage::Decided || votes < self.quorum => {}
            _ if !is_quorum(&ballot.voters.set) => {}
            Stage::Proposed => ballot.move_on(Stage::Endorsed, slot),
            _ => ballot.move_on(Stage::Decided, slot),
        }
        self.ballots
            .sort_by_key(|it| Reverse((it.stage, it.support, it.rank, it.name.digest)));
        self.ballots.truncate(MAX_BALLOTS);
    }
}

impl core::hash::Hash for Ballots {
    fn hash<H: core::hash::Hasher>(&self, state: &mut H) {
        for ballot in &self.ballots {
            // Nothing turns on who backed a decided proposal, or on an endorsed one's support and rank.
            let voters = (ballot.stage != Stage::Decided).then_some(&ballot.voters.set);
            let support =
                (ballot.stage == Stage::Proposed).then_some((ballot.support, ballot.rank));
            (ballot.name, ballot.stage, voters, support).hash(state);
        }
    }
}
