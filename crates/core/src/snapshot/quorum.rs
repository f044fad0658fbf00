//! Whose entries are enough for a proposal, by the rules of the [chain](crate::chain).

use alloc::vec::Vec;

use super::{Caveat, Entry, Head, Snapshot, WhyNot, count};
use crate::chain::{Disk, Electorate, Entrant};
use crate::{Fleet, Run, StationId};

/// The most rovers that a report names.
const MOST_AWAITED: usize = 16;

type Entries = Vec<(StationId, Entry)>;

impl Snapshot {
    /// Those of the entries that the proposal of `run` can lay on this snapshot, if they are enough.
    pub fn admit(
        &self,
        fleet: &Fleet,
        run: Run,
        entries: &[(StationId, Entry)],
    ) -> Result<Entries, WhyNot> {
        self.next_head(fleet, run, entries).map(|it| it.1)
    }

    /// The same, after that proposal's head.
    pub(super) fn next_head(
        &self,
        fleet: &Fleet,
        run: Run,
        entries: &[(StationId, Entry)],
    ) -> Result<(Head, Entries), WhyNot> {
        let version = self.version(fleet);
        let rovers = entries.iter().copied().filter(|it| fleet.is_rover(it.0));
        let laid = Vec::from_iter(rovers.clone().filter(|it| it.1.snapshot <= version));
        let entrants = Vec::from_iter(laid.iter().copied().map(entrant));
        let Some(header) = fleet.link().draft(run, self.header(), &entrants) else {
            return Err(self.why_not(fleet, run, rovers.map(entrant).collect()));
        };
        let head = Head {
            header: Some(header),
            season_from: (header.season > self.season())
                .then_some(run)
                .or(self.season_from()),
        };
        Ok((head, laid))
    }

    fn why_not(&self, fleet: &Fleet, run: Run, mut heard: Vec<Entrant>) -> WhyNot {
        let (version, quorum) = (self.version(fleet), self.least_quorum(fleet));
        if count(self.run()) > run || heard.len() < quorum {
            return WhyNot::NoQuorum;
        }
        let is_missing = |id: &StationId| heard.binary_search_by_key(id, |it| it.id).is_err();
        let awaited = Vec::from_iter(fleet.link().ids().filter(is_missing).take(MOST_AWAITED));
        if let Some(newer) = heard
            .iter()
            .filter_map(|it| it.snapshot)
            .max()
            .filter(|&it| Some(it) > version)
        {
            let counts = |it: &&Entrant| match it.disk {
                Disk::Sound => true,
                Disk::Behind(idle)
                    if newer.is_current && newer.run + 1 + Run::from(idle) >= run =>
                {
                    true
                }
                _ => awaited.is_empty(),
            };
            return match heard.iter().filter(counts).count() >= quorum {
                true => WhyNot::NeedsSnapshot,
                false => WhyNot::Awaits(awaited),
            };
        }
        heard.iter_mut().for_each(|it| it.disk = Disk::Sound);
        match fleet.link().draft(run, self.header(), &heard) {
            Some(_) => WhyNot::Awaits(awaited),
            None => WhyNot::NoQuorum,
        }
    }

    /// No fewer rovers can add to this snapshot. Those that an epoch has added need not have come yet.
    pub fn least_quorum(&self, fleet: &Fleet) -> usize {
        let (voters, joining) = fleet.link().voters_after(self.header(), &[]);
        voters
            .quorum
            .min(joining.unwrap_or(voters).quorum)
            .min(fleet.quorum() as u16)
            .into()
    }

    /// The fewest rovers with which the next run could commit, if those of `entries` are among them.
    pub fn rovers_needed(&self, fleet: &Fleet, entries: &[(StationId, Entry)]) -> usize {
        let entrants = Vec::from_iter(entries.iter().copied().map(entrant));
        let needed =
            |voters: Electorate| match fleet.link().margin(voters, entries.iter().map(|it| it.0)) {
                margin @ ..0 => entries.len() + margin.unsigned_abs(),
                _ => voters.quorum.into(),
            };
        let (voters, joining) = fleet.link().voters_after(self.header(), &entrants);
        needed(voters).max(joining.map_or(0, needed))
    }
}

fn entrant((id, entry): (StationId, Entry)) -> Entrant {
    Entrant {
        id,
        snapshot: entry.snapshot,
        has_committed: entry
            .snapshot
            .is_some_and(|it| Some(it.run) == entry.committed),
        disk: match entry.caveat {
            Some(Caveat::Copied) => Disk::Copied,
            _ => entry.idle_runs().map_or(Disk::Sound, Disk::Behind),
        },
    }
}
