//! Whose entries and votes a proposal needs. The snapshot says, by joint consensus.

use core::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::{Electorate, Epoch};
use crate::{Run, StationId};

/// What a snapshot says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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

/// What a rover's entry says to these rules.
#[derive(Clone, Copy, Debug)]
pub struct Entrant {
    /// The rover.
    pub id: StationId,
    /// The newest snapshot that it holds.
    pub snapshot: Option<Version>,
    /// Whether it has committed that snapshot's run.
    pub has_committed: bool,
    /// What it knows of its disk.
    pub disk: Disk,
}

/// A rover's disk is sound again once it has held a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Disk {
    /// It has every proposal that the rover has voted for, as far as the rover can tell.
    Sound,
    /// Its store is gone or old, but it is sure to have voted in none of so many runs before this one.
    /// If those reach the epoch's first run, it has voted in no run from that number on in an earlier epoch.
    Behind(u16),
    /// Its folder is a copy, and the original may be voting. Or it is behind, and cannot say even that much.
    Copied,
}

/// Whether a rover may enter, endorse or save in `run`. `endorsed` is the last run in which it may have
/// endorsed a proposal. That is ahead of the fleet's only if it has kept a shorter period than theirs.
pub fn may_enter(run: Run, endorsed: Option<Run>) -> bool {
    endorsed < Some(run)
}

impl Header {
    /// Whether these distinct rovers of `epoch` are enough to endorse its proposal, or to commit it.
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

    /// The header of the proposal that lays `entrants` on `base` in `run`, if they are enough. They are
    /// distinct rovers of this epoch, and none has a newer snapshot than `base`.
    pub fn draft(&self, run: Run, base: Option<&Header>, entrants: &[Entrant]) -> Option<Header> {
        // A store that is later than its identity can have voters whom this epoch cannot count.
        if base.is_some_and(|it| it.run >= run || it.epoch > self.number) {
            return None;
        }
        let version = base.map(|it| self.version(it));
        debug_assert!(entrants.iter().all(|it| it.snapshot <= version));
        let (voters, joining) = self.voters_after(base, entrants);

        // A rover that is behind may have voted for a newer snapshot, unless it has been idle since this one, or
        // nobody is left to hold it. An earlier epoch may have had any run, so of its snapshots only the one just
        // before this epoch's first run shows the former.
        let adjoins = |it: &Header| it.run + 1 == self.start.run && self.version(it).is_current;
        let telling = base.filter(|it| it.epoch == self.number || adjoins(it));
        let is_newest = |idle: u16| telling.is_some_and(|it| it.run + 1 + Run::from(idle) >= run);
        let are_all_here = entrants.len() == self.ids().count();
        let counts = |it: &&Entrant| match it.disk {
            Disk::Sound => true,
            Disk::Behind(idle) => are_all_here || is_newest(idle),
            Disk::Copied => are_all_here,
        };
        let counted = entrants.iter().filter(counts).map(|it| it.id);

        // New rovers may still be in their crates, so the vote moves only if it can then spare as many.
        let own = self.electorate();
        let margin = |voters| self.margin(voters, counted.clone());
        let has_come = voters != own && margin(own) >= margin(voters);
        let header = Header {
            run,
            epoch: self.number,
            season: base.map_or(self.season, |it| it.season.max(self.season)),
            voters,
            joining: joining.or(has_come.then_some(own)),
        };
        header.is_quorum(self, counted).then_some(header)
    }

    /// The voters of a proposal on `base`, and any who are joining already. One change of the voters must
    /// commit before the next begins.
    pub(crate) fn voters_after(
        &self,
        base: Option<&Header>,
        entrants: &[Entrant],
    ) -> (Electorate, Option<Electorate>) {
        let version = base.map(|it| self.version(it));
        let is_committed = (entrants.iter()).any(|it| it.has_committed && it.snapshot == version);
        let (voters, joining) = match base.map(|it| (it.voters, it.joining)) {
            Some((_, Some(joining))) if is_committed => (joining, None),
            Some(both) => both,
            None => (self.floor, None),
        };
        match voters.epoch.cmp(&self.floor.epoch) {
            Ordering::Less => (self.floor, None),
            // A floor may ask for more than the usual quorum, but only until that has been met once.
            Ordering::Equal => (voters.min(self.floor), joining),
            Ordering::Greater => (voters, joining),
        }
    }
}
