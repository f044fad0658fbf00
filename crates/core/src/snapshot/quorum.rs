//! Whose entries are enough for a proposal, by the rules of the [chain](crate::chain).

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use super::{Caveat, Entry, Head, Snapshot, Version, Wait, WhyNot, count};
use crate::chain::{Disk, Electorate, Entrant, Entrants};
use crate::{Fleet, Run, StationId};

/// The most stations that a report names.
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
        let rovers = &self.witnesses(fleet, run, entries);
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
        let rovers = &self.witnesses(fleet, run, entries);
        (fleet.link()).takes_from_rovers(run, self.header(), Entrants { fixed, rovers })
    }

    /// On a fence any commit since this snapshot shows that, though the rover has heard a proposal after it.
    fn witnesses(&self, fleet: &Fleet, run: Run, entries: &[(StationId, Entry)]) -> Vec<Entrant> {
        let mut entries = entries.to_vec();
        for (_, it) in entries
            .iter_mut()
            .filter(|it| fleet.fence().is_some() && it.1.committed > self.run())
        {
            it.committed = it.snapshot.map(|it| it.run);
        }
        entrants(fleet, run, &entries)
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
        let (voters, joining) = link.voters_after(self.header(), all);
        let is_enough = |ids: &[StationId]| {
            let mut both = [voters].into_iter().chain(joining);
            both.all(|it| link.margin(it, ids.iter().copied()) >= 0)
        };
        let is_enough_on = |base| is_enough(&link.counted(base, all, voters.is_fixed));
        let entered = if voters.is_fixed {
            all.fixed
        } else {
            all.rovers
        };
        let may_fetch = !is_fenced || link.takes_from_rovers(run, self.header(), all);
        let holders = all
            .fixed
            .iter()
            .chain(all.rovers.iter().filter(|_| may_fetch));
        let newest = holders.map(|it| it.snapshot).fold(version, Option::max);
        // A newer snapshot may have other voters, so only its draft can show that there are too few.
        let has_quorum = is_enough(&Vec::from_iter(entered.iter().map(|it| it.id)));
        let awaits_all = newest == version && !link.has_left_fence(self.header(), all.rovers);
        if !has_quorum || is_enough_on(newest) && !awaits_all {
            return match newest > version {
                true => WhyNot::NeedsSnapshot,
                false => WhyNot::NoQuorum,
            };
        }
        let marks = BTreeSet::from_iter(entered.iter().filter_map(|it| match it.disk {
            Disk::Behind { idle_from } => idle_from.checked_sub(1),
            Disk::Sound | Disk::Unmarked => None,
        }));
        let is_current = true;
        let stations = (link.fixed.iter().map(|it| it.0)).chain(link.ids().filter(|_| !is_fenced));
        let is_absent = |id: &StationId| heard.binary_search_by_key(id, |it| it.id).is_err();
        // A fence whose vote is forced waits only for a rover that knows of its commit.
        let kept = all
            .rovers
            .iter()
            .filter(|it| it.has_committed || !is_fenced);
        let kept = all.fixed.iter().chain(kept).map(|it| it.snapshot);
        WhyNot::Awaits(Wait {
            newest: kept.max().flatten().map(|it| it.run),
            wanted: (marks.into_iter())
                .find(|&run| !awaits_all && is_enough_on(Some(Version { is_current, run }))),
            unmarked: entered
                .iter()
                .filter(|it| it.disk == Disk::Unmarked)
                .count(),
            absent: stations.filter(is_absent).take(MOST_AWAITED).collect(),
        })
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

    /// The fewest rovers with which `run` could commit, if those of `entries` are among them.
    pub fn rovers_needed(&self, fleet: &Fleet, run: Run, entries: &[(StationId, Entry)]) -> usize {
        let rovers = &entrants(fleet, run, entries);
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

pub(super) fn entrants(fleet: &Fleet, run: Run, entries: &[(StationId, Entry)]) -> Vec<Entrant> {
    let rovers = entries.iter().copied().filter(|it| fleet.is_rover(it.0));
    rovers.map(|it| entrant(it, run)).collect()
}

fn entrant((id, entry): (StationId, Entry), run: Run) -> Entrant {
    Entrant {
        id,
        snapshot: entry.snapshot,
        has_committed: entry
            .snapshot
            .is_some_and(|it| Some(it.run) == entry.committed),
        disk: match entry.caveat {
            Some(Caveat::Copied) => Disk::Unmarked,
            _ => entry
                .idle_runs()
                .map_or(Disk::Sound, |age| Disk::of_age(age, run)),
        },
    }
}
