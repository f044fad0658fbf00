//! Whose entries are enough for a motion, and whose votes decide it.

use alloc::vec::Vec;

use super::{Book, Caveat, Edition, Entry, Head, WhyNot, count};
use crate::basics::set::StationSet;
use crate::{Fleet, OldRoster, Run, StationId};

/// The most rovers that a report names.
const MOST_AWAITED: usize = 16;

impl Book {
    /// Those of the entries that the motion of `run` can lay on this book, if they are enough.
    pub fn admit(
        &self,
        fleet: &Fleet,
        run: Run,
        entries: &[(StationId, Entry)],
    ) -> Result<Vec<(StationId, Entry)>, WhyNot> {
        let edition = self.edition(fleet);
        let heard = Vec::from_iter(entries.iter().copied().filter(|it| fleet.is_rover(it.0)));
        let laid = Vec::from_iter(heard.iter().copied().filter(|it| it.1.book <= edition));
        let set = |ids: &mut dyn Iterator<Item = &(StationId, Entry)>| {
            let mut set = StationSet::new(fleet.class().stations);
            ids.for_each(|&(id, _)| set.insert(id));
            set
        };
        let head = self.head.next(fleet, run, &laid);
        // A rover that is behind may have voted for a newer book than anyone heard holds, unless
        // there can be no newer one, or nobody is left to hold it.
        let is_newest = |it: Edition| it.is_current && it.run + 1 == run;
        let counts = |it: &Entry, edition: Option<Edition>, entries: usize| match it.caveat {
            _ if entries == fleet.rovers() => true,
            Some(Caveat::Behind) => edition.is_some_and(is_newest),
            Some(Caveat::Copied) => false,
            Some(Caveat::Cramped) | None => true,
        };
        let are_enough = |rovers: &StationSet| {
            head.is_quorum(fleet, rovers) && fleet.may_follow(self.head.epoch, rovers)
        };
        let mut counted = laid.iter().filter(|it| counts(&it.1, edition, laid.len()));
        let newest = heard.iter().map(|it| it.1.book).fold(edition, Option::max);
        let with_newest = heard.iter().filter(|it| counts(&it.1, newest, heard.len()));
        if count(self.run()) > run || heard.len() < fleet.quorum() {
            Err(WhyNot::NoQuorum)
        } else if are_enough(&set(&mut counted)) {
            Ok(laid)
        } else if laid.len() < heard.len() && with_newest.count() >= fleet.quorum() {
            Err(WhyNot::NeedsBook)
        } else if let heard = set(&mut heard.iter())
            && (laid.len() < heard.len() || are_enough(&heard))
        {
            let stations = 0..fleet.class().stations as StationId;
            let missing = stations.filter(|&id| fleet.is_rover(id) && !heard.contains(id));
            Err(WhyNot::Awaits(missing.take(MOST_AWAITED).collect()))
        } else {
            Err(WhyNot::NoQuorum)
        }
    }
}

impl Book {
    /// The fewest rovers with which `run` could commit, if those of `entries` are among them. It is the
    /// quorum, unless an earlier roster counts too.
    pub fn rovers_needed(&self, fleet: &Fleet, run: Run, entries: &[(StationId, Entry)]) -> usize {
        let proven_epoch = self.head.next(fleet, run, entries).proven_epoch;
        let old = fleet
            .old_rosters()
            .iter()
            .filter(|it| it.epoch >= proven_epoch);
        let needed = |roster: &OldRoster| {
            let is_voter = |it: &&(StationId, _)| roster.voters.binary_search(&it.0).is_ok();
            let lacking = roster
                .quorum
                .saturating_sub(entries.iter().filter(is_voter).count());
            if lacking > 0 {
                entries.len() + lacking
            } else {
                roster.quorum
            }
        };
        let all = old.chain(fleet.rosters_taken_back_before(self.head.epoch));
        all.map(needed).fold(fleet.quorum(), usize::max)
    }
}

impl Head {
    /// A quorum of a new roster need not hold the last book, so the old rosters count too.
    pub(super) fn is_quorum(&self, fleet: &Fleet, rovers: &StationSet) -> bool {
        let mut old_rosters = fleet.old_rosters().iter();
        rovers.iter().filter(|&id| fleet.is_rover(id)).count() >= fleet.quorum()
            && old_rosters.all(|old| {
                let voters = || old.voters.iter().filter(|&&id| rovers.contains(id)).count();
                old.epoch < self.proven_epoch || voters() >= old.quorum
            })
    }
}
