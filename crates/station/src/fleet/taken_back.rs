//! What an epoch owes to those that were taken back. A station may miss that news, and begin one.

use std::collections::BTreeSet;

use quiet_mesh_core::{LEAVES, Leaf, Role, StationId, quorum_of};
use serde::{Deserialize, Serialize};

use super::Roster;
use super::history::{Gap, History};

/// The epochs in a row that a [`Gap`] may hide.
const EPOCHS_IN_A_GAP: u32 = 10;

/// The roster of an epoch that was taken back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TakenBack {
    pub epoch: u32,
    pub quorum: usize,
    /// The later roster's rovers that had no vote in it, though their hardware is older.
    pub voteless: Vec<StationId>,
    /// Whether it stands for any roster that a [`Gap`] may hide.
    pub is_guess: bool,
}

/// The highest of each number that any epoch may have been given.
pub(super) struct Spent {
    pub epoch: u32,
    pub season: u32,
    pub issued_ms: u64,
    /// In the key tree of the last epoch.
    pub leaves: Leaf,
}

impl Spent {
    pub fn by(history: &History, last: &Roster) -> Self {
        let all = || history.rosters().chain([last]);
        let in_tree = all().filter(|it| it.lineage == last.lineage);
        let mut spent = Spent {
            epoch: all().fold(0, |most, it| most.max(it.epoch)),
            season: all().fold(0, |most, it| most.max(it.season)),
            issued_ms: all().fold(0, |most, it| most.max(it.issued_ms)),
            leaves: in_tree.fold(0, |most, it| most.max(it.unused_leaf())),
        };
        if history.gap(last).is_some() {
            spent.epoch = spent.epoch.max(last.epoch + EPOCHS_IN_A_GAP);
            spent.leaves = spent.leaves.max(last.unused_leaf().midpoint(LEAVES));
        }
        // An epoch that is not on record may have begun a season, though none beyond its own number.
        let recorded = BTreeSet::from_iter(all().map(|it| it.epoch));
        let unrecorded = (0..=spent.epoch).rfind(|it| !recorded.contains(it));
        spent.season = spent.season.max(unrecorded.unwrap_or(0));
        spent
    }
}

impl Roster {
    /// Counts the rosters that are taken back as ones that may commit.
    pub(super) fn keep_taken_back(&mut self, history: &History, last: &Roster) {
        for other in history.since(last).map(|it| &it.roster) {
            let had_vote = |&id: &StationId| {
                other.has(id)
                    && other.role(id) == Role::Rover
                    && other.joined.get(&id) == self.joined.get(&id)
            };
            let voteless = self.rovers_since(other.epoch).filter(|id| !had_vote(id));
            self.taken_back.push(TakenBack {
                epoch: other.epoch,
                quorum: quorum_of(other.rovers_since(other.epoch).count()),
                voteless: voteless.collect(),
                is_guess: false,
            });
        }
        if let Some(gap) = history.gap(last) {
            // Whichever roster it was, it kept a quorum of the rovers. So many meet all its quorums.
            let rovers = last.rovers_since(last.epoch).count();
            self.taken_back.push(TakenBack {
                epoch: last.epoch + u32::from(gap == Gap::After),
                quorum: rovers + 1 - quorum_of(quorum_of(rovers)),
                voteless: Vec::new(),
                is_guess: true,
            });
        }
        // A guess never waits for rovers that have been retired, in this epoch or a later one.
        let mut all = std::mem::take(&mut self.taken_back);
        for guess in all.iter_mut().filter(|it| it.is_guess) {
            guess.quorum = guess.quorum.min(self.voters_of(guess).count());
        }
        self.taken_back = all;
    }

    /// This roster's rovers whose hardware had a vote in `other`.
    pub(super) fn voters_of(&self, other: &TakenBack) -> impl Iterator<Item = StationId> {
        (self.rovers_since(other.epoch)).filter(|id| !other.voteless.contains(id))
    }

    pub(super) fn takes_back(&self, epoch: u32) -> bool {
        self.taken_back.iter().any(|it| it.epoch == epoch)
    }

    /// Whether this roster never commits if an epoch that it takes back has.
    pub(super) fn is_outnumbered(&self) -> bool {
        (self.taken_back.iter()).any(|it| self.voters_of(it).count() < it.quorum)
    }

    /// What the rosters that were taken back may cost the first run, in sentences for the operator.
    pub fn costs_of_taking_back(&self) -> Vec<String> {
        let own_quorum = quorum_of(self.rovers_since(self.epoch).count());
        let cost = |it: &TakenBack| {
            let (epoch, quorum, left) = (it.epoch, it.quorum, self.voters_of(it).count());
            match it.is_guess {
                true => (quorum > own_quorum).then(|| format!(
                    "The folders do not show which epochs an earlier release took back, so the first run may need {quorum} of the {left} rovers that were there before. Retire any that are gone."
                )),
                false => (quorum > left).then(|| format!(
                    "If epoch {epoch} has committed a run, `rekey` refuses this one: it then needs {quorum} of epoch {epoch}'s rovers, and has only {left}. In that case carry one by hand with --without-old-quorum."
                )),
            }
        };
        self.taken_back.iter().filter_map(cost).collect()
    }

    /// The stations of this roster whose leaves may also be held by hardware that was taken back.
    pub(super) fn may_share_leaves(&self, history: &History, last: &Roster) -> BTreeSet<StationId> {
        let planted = history.planted(last);
        let is_in_doubt = history.gap(last) == Some(Gap::Anywhere);
        let came_by_air = |&id: &StationId| {
            self.has_stayed_since(last.epoch, id) && !self.has_stayed_since(planted, id)
        };
        (self.ids().filter(|_| is_in_doubt).filter(came_by_air)).collect()
    }
}
