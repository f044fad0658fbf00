//! Whose entries and votes a proposal needs. The snapshot says, by joint consensus.

use core::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::{Electorate, Epoch};
use crate::basics::serial::number_of;
use crate::{Run, StationId};

/// What a snapshot says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Header {
    /// The run that wrote it.
    pub run: Run,
    /// That run's epoch.
    pub epoch: u32,
    /// It never falls.
    pub season: u32,
    /// Its proposal needed a quorum of these.
    pub voters: Electorate,
    /// And of these, who take over once it has committed.
    pub joining: Option<Electorate>,
    /// The change that takes force once it has committed, unless that is deferred.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub command: Option<Named>,
    /// Set if its run is **idle**: no rover has entered, and it changes neither the epoch nor the voters. So was
    /// every run from this one on that it builds on.
    #[serde(skip)]
    pub idle_from: Option<Run>,
}

/// A command, as a header names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Named {
    /// The [serial](crate::Serial) of the epoch that is to follow.
    pub serial: u64,
    /// The run of the first proposal to name it, of those that this one builds on.
    pub since: Run,
    /// Whether it takes the fence away, and with that the voters whom a joint step would need.
    #[serde(default)]
    pub ends_fence: bool,
    /// Whether too few voters hold it for now. Any may then vote for the run, whose commit does not begin it.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub is_deferred: bool,
}

/// Names a snapshot in an entry. The greater is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    /// Whether it was written in the [floor's](Epoch::floor) epoch or since. An earlier era may have
    /// gone on by itself, to any run.
    pub is_current: bool,
    /// The run that wrote it.
    pub run: Run,
}

/// What a voter knows of its own votes. It is sound again once it has saved a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Disk {
    /// It holds the proposal of its mark, or a newer one.
    Sound,
    /// It has lost that proposal, and has only its [mark](super::Mark).
    Behind {
        /// As in the mark. It is 0 if no vote of this station matters.
        idle_from: Run,
    },
    /// Its mark is lost, or is that of a copy, whose original may have voted since.
    Unmarked,
}

/// What an entry says to these rules. It is all that a fixed station enters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entrant {
    /// The station.
    pub id: StationId,
    /// The newest snapshot that it holds.
    pub snapshot: Option<Version>,
    /// Whether it has committed that snapshot's run.
    pub has_committed: bool,
    /// What it knows of its disk.
    pub disk: Disk,
}

/// The entries under one list of acceptors, each kind in ascending order. A parked rover is among both.
#[derive(Clone, Copy, Debug, Default)]
pub struct Entrants<'a> {
    /// None where there is no fence.
    pub fixed: &'a [Entrant],
    /// On a fence they count only where the fixed stations cannot know the last commit.
    pub rovers: &'a [Entrant],
}

/// Whether a station may enter, endorse or save in `run`. `endorsed` is the last run in which it may have
/// endorsed a proposal. That is ahead of the fleet's only if it has kept a shorter period than theirs.
pub fn may_enter(run: Run, endorsed: Option<Run>) -> bool {
    endorsed < Some(run)
}

impl Header {
    /// No run from this one on matters, in this proposal or in any that it builds on.
    pub(super) fn idle_after(&self) -> Run {
        self.idle_from.unwrap_or(self.run + 1)
    }

    /// Whether these distinct stations of `epoch` are enough to endorse its proposal, or to commit it.
    pub fn is_quorum(&self, epoch: &Epoch, ids: impl Iterator<Item = StationId> + Clone) -> bool {
        let mut all = [self.voters].into_iter().chain(self.joining);
        all.all(|voters| epoch.margin(voters, ids.clone()) >= 0)
    }
}

impl Epoch {
    /// What this epoch's entries call a snapshot.
    pub fn version(&self, snapshot: &Header) -> Version {
        Version {
            is_current: snapshot.epoch >= self.floor.epoch,
            run: snapshot.run,
        }
    }

    /// The header of the proposal that builds on `base` in `run`, if the `entrants` are enough. An entry
    /// that names a newer snapshot counts for nothing.
    pub fn draft(&self, run: Run, base: Option<&Header>, entrants: Entrants) -> Option<Header> {
        // A store that is later than its identity can have voters whom this epoch cannot count.
        if base.is_some_and(|it| it.run >= run || it.epoch > self.number) {
            return None;
        }
        let (own, version) = (self.electorate(), base.map(|it| self.version(it)));
        let counted = |voters: Electorate| self.counted(version, entrants, voters.is_fixed);
        let (mut voters, mut joining) = self.voters_after(base, entrants);
        // Rovers cannot vote on a fence. A quorum of their entries shows their last commit, and that it is the last.
        if own.is_fixed && !voters.is_fixed {
            let rovers = counted(voters);
            let mut all = [voters].into_iter().chain(joining);
            all.all(|it| self.margin(it, rovers.iter().copied()) >= 0)
                .then_some(())?;
            (voters, joining) = (self.first_fixed_voters(), None);
        }
        if !self.has_left_fence(base, entrants.rovers) {
            return None;
        }
        if own.is_fixed && self.has_lost_commit(base, entrants) {
            return None;
        }
        let counted = counted(voters);

        // New stations may still be in their crates, so the vote moves only if it can then spare as many.
        let margin = |voters| self.margin(voters, counted.iter().copied());
        // Fewer voters never can, and need three quarters of what they could spare.
        let most = || self.margin(own, self.voters());
        let has_come = voters != own
            && (margin(own) >= margin(voters)
                || own.quorum <= voters.quorum && 4 * margin(own) >= 3 * most());
        let without_crates = || {
            (self.voters_without_crates())
                .filter(|&it| it.rank() > voters.rank() && margin(it) > margin(voters))
        };
        let joining = (joining.or(has_come.then_some(own))).or_else(without_crates);
        let command = base
            .filter(|it| it.epoch == self.number)
            .and_then(|it| it.command);
        // An era's first run matters, since a mark of that era is not met by any snapshot from before it.
        let is_idle = entrants.rovers.is_empty()
            && (joining, command) == (None, None)
            && version.is_none_or(|it| it.is_current);
        let header = Header {
            run,
            epoch: self.number,
            season: base.map_or(self.season, |it| it.season.max(self.season)),
            voters,
            joining,
            command,
            idle_from: is_idle.then(|| base.map_or(0, Header::idle_after)),
        };
        header
            .is_quorum(self, counted.into_iter())
            .then_some(header)
    }

    /// Whether acceptors whose newest snapshot is `base` may take a newer one from a rover. That may name other
    /// voters, so otherwise a commit could show that the rover is on.
    pub fn takes_from_rovers(&self, run: Run, base: Option<&Header>, entrants: Entrants) -> bool {
        let is_behind = |it: &Entrant| it.disk != Disk::Sound;
        !self.voters_after(base, entrants).0.is_fixed
            || self.has_lost_commit(base, entrants)
            || entrants.fixed.iter().any(is_behind) && self.draft(run, base, entrants).is_none()
    }

    /// Whether `base` has all that a fence has told, if this epoch took one away. A quorum of rovers need not.
    pub(crate) fn has_left_fence(&self, base: Option<&Header>, rovers: &[Entrant]) -> bool {
        let named = base
            .and_then(|it| it.command)
            .filter(|it| number_of(it.serial) == self.number);
        let has_committed = |named: Named| {
            let is_since = |it: &Entrant| it.snapshot.is_some_and(|it| it.run >= named.since);
            rovers.iter().any(|it| it.has_committed && is_since(it))
        };
        let version = base.map(|it| self.version(it));
        self.floor == self.oldest_voters()
            || version.is_some_and(|it| it.is_current)
            || named.is_some_and(has_committed)
            || rovers.iter().filter(|it| it.snapshot <= version).count() == self.ids().count()
    }

    /// Whether a rover has committed a run after `base`. With a quorum of fixed stations that lack it, more
    /// disks have gone back unnoticed than it can spare. A later era begins with no snapshot only if no rover that
    /// is on has any.
    fn has_lost_commit(&self, base: Option<&Header>, entrants: Entrants) -> bool {
        let version = base.map(|it| self.version(it));
        let is_empty = base.is_none() && self.floor.epoch > 0 && self.floor.is_fixed;
        let is_later = |it: &Entrant| (it.has_committed || is_empty) && it.snapshot > version;
        entrants.rovers.iter().any(is_later) || is_empty && entrants.rovers.is_empty()
    }

    /// The voters of a proposal on `base`, and any who are joining already. One change of the voters must
    /// commit before the next begins.
    pub(crate) fn voters_after(
        &self,
        base: Option<&Header>,
        entrants: Entrants,
    ) -> (Electorate, Option<Electorate>) {
        let (version, floor) = (base.map(|it| self.version(it)), self.oldest_voters());
        let own = match base.is_some_and(|it| it.voters.is_fixed) {
            true => entrants.fixed,
            false => entrants.rovers,
        };
        let is_committed = (own.iter()).any(|it| it.has_committed && it.snapshot == version);
        let (voters, joining) = match base.map(|it| (it.voters, it.joining)) {
            Some((_, Some(joining))) if is_committed => (joining, None),
            Some(both) => both,
            None => (floor, None),
        };
        match voters.rank().cmp(&floor.rank()) {
            // A fence's first voters may be of an earlier epoch than the rovers from whom they took over.
            Ordering::Less
                if voters.is_fixed
                    && !floor.is_fixed
                    && version.is_some_and(|it| it.is_current) =>
            {
                (voters, joining)
            }
            Ordering::Less => (floor, None),
            // A floor may ask for more than the usual quorum, but only until that has been met once.
            Ordering::Equal => (voters.min(floor), joining),
            Ordering::Greater => (voters, joining),
        }
    }
}

#[test]
fn the_crates_of_a_move_get_no_vote_from_an_upgrade_until_they_have_come() {
    use alloc::vec::Vec;

    use crate::Role::{Relay, Rover};
    let mut epoch = Epoch::first(1, &[&[Rover][..], &[Relay; 31]].concat(), 1);
    let joined = |id| super::Membership {
        since: u32::from(id > 14),
        ..Default::default()
    };
    epoch.fixed = (1..32).map(|id| (id, joined(id))).collect();
    let draft = |run, base: Option<Header>, relays: StationId, rovers: StationId| {
        let snapshot = base.map(|it| epoch.version(&it));
        let entrant = |id| Entrant {
            id,
            snapshot,
            has_committed: run > 0,
            disk: Disk::Sound,
        };
        let [fixed, rovers] = &[1..1 + relays, 0..rovers].map(|it| Vec::from_iter(it.map(entrant)));
        epoch.draft(run, base.as_ref(), Entrants { fixed, rovers })
    };
    assert_eq!(draft(0, None, 14, 0), None);
    let first = draft(0, None, 14, 1);
    assert_eq!(
        draft(1, first, 8, 0).map(|it| (it.voters.quorum, it.joining)),
        Some((8, None))
    );
    let joint = draft(1, first, 31, 0);
    assert_eq!(draft(2, joint, 17, 0).unwrap().voters, epoch.electorate());
}

#[test]
fn spares_get_the_vote_while_the_crates_of_a_move_stay_shut() {
    use alloc::vec::Vec;

    use crate::Role::{Relay, Rover};
    let roles = [&[Rover][..], &[Relay; 39]].concat();
    let first = Epoch::first(0, &roles, 1).fenced(1..14);
    // Epoch 1 has brought 26 more, and epochs 2 to 4 have each replaced one of the first 13.
    let joined = |id: StationId| super::Membership {
        since: [u32::from(id > 13), u32::from(id) + 1][usize::from(id <= 3)],
        ..Default::default()
    };
    let epoch = Epoch {
        number: 4,
        fixed: (1..40).map(|id| (id, joined(id))).collect(),
        ..first
    };
    let draft = |run, base: Option<Header>, up: core::ops::Range<StationId>| {
        let entrant = |id| Entrant {
            id,
            snapshot: base.map(|it| epoch.version(&it)),
            has_committed: run > 0,
            disk: Disk::Sound,
        };
        let (fixed, rovers) = (&Vec::from_iter(up.map(entrant)), &[]);
        epoch.draft(run, base.as_ref(), Entrants { fixed, rovers })
    };
    assert_eq!(draft(0, None, 1..11), None);
    let joint = draft(0, None, 1..14);
    let alone = draft(1, joint, 1..9);
    assert_eq!(
        alone.map(|it| (it.voters.quorum, it.joining)),
        Some((8, None))
    );
    assert_eq!(
        draft(2, alone, 1..40).unwrap().joining,
        Some(epoch.electorate())
    );
}
