//! Whose entries are enough for a proposal, by the rules of the [chain](crate::chain).

use alloc::vec::Vec;

use super::{Caveat, Entry, Head, Snapshot, WhyNot, count};
use crate::chain::{Disk, Electorate, Entrant, Entrants};
use crate::{Fleet, Run, StationId};

/// The most rovers that a report names.
const MOST_AWAITED: usize = 16;

type Entries = Vec<(StationId, Entry)>;

impl Snapshot {
    /// Those of the entries that the proposal of `run` can lay on this snapshot, if they and those of
    /// any `fixed` stations are enough.
    pub fn admit(
        &self,
        fleet: &Fleet,
        run: Run,
        entries: &[(StationId, Entry)],
        fixed: &[Entrant],
    ) -> Result<Entries, WhyNot> {
        self.next_head(fleet, run, entries, fixed).map(|it| it.1)
    }

    /// The same, after that proposal's head.
    pub(super) fn next_head(
        &self,
        fleet: &Fleet,
        run: Run,
        entries: &[(StationId, Entry)],
        fixed: &[Entrant],
    ) -> Result<(Head, Entries), WhyNot> {
        if run >= u32::MAX.into() {
            // A row holds the count of a run in 32 bits.
            return Err(WhyNot::TooLong);
        }
        let rovers = &self.witnesses(fleet, entries);
        let Some(header) = (fleet.link()).draft(run, self.header(), Entrants { fixed, rovers })
        else {
            return Err(self.why_not(fleet, run, Entrants { fixed, rovers }));
        };
        // A voter with a newer snapshot may have voted for it. A client has only heard one that is now passed over.
        let is_laid = |it: &Entry| header.voters.is_fixed || it.snapshot <= self.version(fleet);
        let mut laid = entries.to_vec();
        laid.retain(|it| fleet.is_rover(it.0) && is_laid(&it.1));
        Ok((self.head.followed_by(header), laid))
    }

    /// [`Epoch::takes_from_rovers`](crate::chain::Epoch::takes_from_rovers).
    pub fn takes_from_rovers(
        &self,
        fleet: &Fleet,
        run: Run,
        entries: &[(StationId, Entry)],
        fixed: &[Entrant],
    ) -> bool {
        let rovers = &self.witnesses(fleet, entries);
        (fleet.link()).takes_from_rovers(run, self.header(), Entrants { fixed, rovers })
    }

    /// On a fence any commit since this snapshot shows that, though the rover has heard a proposal after it.
    fn witnesses(&self, fleet: &Fleet, entries: &[(StationId, Entry)]) -> Vec<Entrant> {
        let mut entries = entries.to_vec();
        for (_, it) in entries
            .iter_mut()
            .filter(|it| fleet.fence().is_some() && it.1.committed > self.run())
        {
            it.committed = it.snapshot.map(|it| it.run);
        }
        entrants(fleet, &entries)
    }

    fn why_not(&self, fleet: &Fleet, run: Run, all: Entrants) -> WhyNot {
        let (link, version) = (fleet.link(), self.version(fleet));
        let is_fenced = !link.fixed.is_empty();
        let (heard, quorum) = (
            if is_fenced { all.fixed } else { all.rovers },
            self.least_quorum(fleet),
        );
        if count(self.run()) > run || heard.len() < quorum {
            return WhyNot::NoQuorum;
        }
        if is_fenced
            && all.rovers.iter().any(|it| it.snapshot > version)
            && link.takes_from_rovers(run, self.header(), all)
        {
            return WhyNot::NeedsSnapshot;
        }
        let is_missing = |id: &StationId| heard.binary_search_by_key(id, |it| it.id).is_err();
        let awaited = Vec::from_iter(link.voters().filter(is_missing).take(MOST_AWAITED));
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
        let sound = |&it: &Entrant| Entrant {
            disk: Disk::Sound,
            ..it
        };
        let [fixed, rovers] =
            &[all.fixed, all.rovers].map(|it| Vec::from_iter(it.iter().map(sound)));
        match link.draft(run, self.header(), Entrants { fixed, rovers }) {
            Some(_) => WhyNot::Awaits(awaited),
            None => WhyNot::NoQuorum,
        }
    }

    /// No fewer voters can add to this snapshot. Those that an epoch has added need not have come yet.
    pub fn least_quorum(&self, fleet: &Fleet) -> usize {
        let (voters, joining) = fleet
            .link()
            .voters_after(self.header(), Entrants::default());
        voters
            .quorum
            .min(joining.unwrap_or(voters).quorum)
            .min(fleet.quorum() as u16)
            .into()
    }

    /// The fewest rovers with which the next run could commit, if those of `entries` are among them.
    pub fn rovers_needed(&self, fleet: &Fleet, entries: &[(StationId, Entry)]) -> usize {
        let rovers = &entrants(fleet, entries);
        let needed =
            |voters: Electorate| match fleet.link().margin(voters, entries.iter().map(|it| it.0)) {
                _ if voters.is_fixed => 0,
                margin @ ..0 => entries.len() + margin.unsigned_abs(),
                _ => voters.quorum.into(),
            };
        let (voters, joining) = fleet
            .link()
            .voters_after(self.header(), Entrants { fixed: &[], rovers });
        needed(voters).max(joining.map_or(0, needed))
    }
}

pub(super) fn entrants(fleet: &Fleet, entries: &[(StationId, Entry)]) -> Vec<Entrant> {
    let rovers = entries.iter().copied().filter(|it| fleet.is_rover(it.0));
    rovers.map(entrant).collect()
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
