//! When a voter counts toward the quorum of a draft, and why no committed run is then undone.
//!
//! A run **matters** unless it is [idle](Header::idle_from). Nobody is told of an idle run, so a later one may
//! pass it over.
//!
//! # The rule
//!
//! A voter syncs a proposal, then its [`Mark`], and only then votes. The mark names the last run that matters in
//! that proposal or in any that it builds on. It has a file of its own, so it outlives a store that is lost or old.
//!
//! A draft on some base counts an entrant if that names no newer snapshot, and
//!
//! 1. its mark is no later than the base, whichever station the base came from, or
//! 2. the whole roster has entered, and nobody names a newer snapshot.
//!
//! # Why that is safe
//!
//! Let run C matter and commit, and suppose that every proposal between C and this draft builds on C. Then so
//! does any base from C's run on. It remains to show that no older base is taken.
//!
//! - By 1, the draft has a quorum of voters whose marks are before C. A quorum marked C before it voted, and any
//!   proposal that one of those has saved since builds on C, so its mark is still C or later. The two quorums share
//!   more than 5% of the voters, and [at most that many](super::quorum_of) have a mark that went back unnoticed.
//!   So there is no such draft. A commit renews the marks of its quorum, even an idle one, which is why the 5% count
//!   only from one commit to the next.
//! - By 2, no station holds C. The promises assume that one does.
//!
//! Rests and epochs change nothing, since a mark is a run's number, and a [joint step](Header::joining) makes the
//! quorums of old and new voters meet. A vote from before the [floor](Epoch::floor) is in the floor's own commit.
//! Only an epoch that [begins an era](Epoch::begins_era) has no such commit, and it gives those votes up.
//!
//! No rule can do without the second clause's wait. If a quorum has no marks, an absent station that holds the last
//! commit looks like a dead one that holds nothing.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Disk, Entrant, Entrants, Epoch, Header, Version};
use crate::{Run, StationId};

/// What a voter records of the last proposal that it has saved. The default is that of one which has saved none.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Mark {
    /// That proposal's epoch and run.
    pub saved: Option<(u32, Run)>,
    /// No run from this one on matters, in that proposal or in any that it builds on.
    pub idle_from: Run,
}

/// On the air a mark goes by its age, and this one stands for no vote that matters.
const NEVER: u16 = u16::MAX;

impl Mark {
    /// That of a voter which saves the proposal with this `header`.
    pub fn of(header: &Header) -> Mark {
        Mark {
            saved: Some((header.epoch, header.run)),
            idle_from: header.idle_after(),
        }
    }

    /// What its voter enters in `epoch`, beside the snapshot that it has `held`.
    pub fn disk(&self, epoch: &Epoch, held: Option<Version>) -> Disk {
        let saved = self.saved.map(|(saved_in, run)| Version {
            is_current: saved_in >= epoch.floor.epoch,
            run,
        });
        match saved <= held {
            true => Disk::Sound,
            false => self.without_snapshot(epoch),
        }
    }

    /// The same for a voter whose store is lost or old, whatever that holds.
    pub fn without_snapshot(&self, epoch: &Epoch) -> Disk {
        let is_current = self.saved.is_some_and(|it| it.0 >= epoch.floor.epoch);
        Disk::Behind {
            idle_from: if is_current { self.idle_from } else { 0 },
        }
    }

    /// Whether a voter that is behind, and has been up since run `up_from`, may have entered a run with the number of
    /// `run` already. Only the store said so. An epoch by hand can have its runs later in the period than the last.
    pub fn may_have_entered(&self, epoch: &Epoch, run: Run, up_from: Run) -> bool {
        let has_voted_here = self.saved.is_some_and(|it| it.0 >= epoch.number);
        // Every snapshot of a new era outranks such a run.
        !has_voted_here && epoch.floor.epoch < epoch.number && run <= up_from.max(epoch.start.run)
    }
}

impl Disk {
    /// The age in `run` of a mark that is `idle_from` a run. Too old a mark passes for a later one, which is safe.
    /// None for one from a wrong clock, which is beyond `run`.
    pub(crate) fn age(idle_from: Run, run: Run) -> Option<u16> {
        let age = run.checked_sub(idle_from)?.min((NEVER - 1).into()) as u16;
        Some(if idle_from == 0 { NEVER } else { age })
    }

    /// That of a voter which is behind, and tells of a mark of this [`age`](Self::age) in `run`.
    pub(crate) fn of_age(age: u16, run: Run) -> Disk {
        let idle_from = match age {
            NEVER => 0,
            age => run.saturating_sub(age.into()),
        };
        Disk::Behind { idle_from }
    }

    /// The first clause of the rule, for a voter that names no newer snapshot than the `base`.
    fn allows(self, base: Option<Version>) -> bool {
        match self {
            Disk::Sound => true,
            Disk::Behind { idle_from } => {
                idle_from <= base.filter(|it| it.is_current).map_or(0, |it| it.run + 1)
            }
            Disk::Unmarked => false,
        }
    }
}

impl Epoch {
    /// Whether the operator has given its voters the vote, with no commit of the earlier ones.
    pub fn begins_era(&self) -> bool {
        self.number > 0 && self.floor.epoch == self.number
    }

    /// The entrants that count toward a draft on `base`: the fixed stations if those have the vote, or else the rovers.
    pub(crate) fn counted(
        &self,
        base: Option<Version>,
        entrants: Entrants,
        are_fixed: bool,
    ) -> Vec<StationId> {
        let is_no_newer = |it: &&Entrant| it.snapshot <= base;
        let [fixed, rovers] =
            [entrants.fixed, entrants.rovers].map(|it| it.iter().filter(is_no_newer));
        // While rovers vote, no relay holds a commit.
        let is_whole_roster = rovers.clone().count() == self.ids().count()
            && (!are_fixed || fixed.clone().count() == self.fixed.len());
        let voters = if are_fixed { fixed } else { rovers };
        let counted = voters.filter(|it| it.disk.allows(base) || is_whole_roster);
        counted.map(|it| it.id).collect()
    }
}

#[test]
fn a_mark_never_arrives_as_an_earlier_one() {
    for run in [0, 1, 70_000] {
        for idle_from in [0, 1, 2, 69_000, 70_000, 70_001] {
            let arrived = Disk::age(idle_from, run).map(|age| Disk::of_age(age, run));
            let expected = match (idle_from, run) {
                _ if idle_from > run => None,
                (1 | 2, 70_000) => Some(70_000 - 65_534),
                _ => Some(idle_from),
            };
            assert_eq!(
                arrived,
                expected.map(|idle_from| Disk::Behind { idle_from })
            );
        }
    }
}
