//! The results of runs whose proposal a station holds, and did not see decided.

use alloc::vec::Vec;

use crate::snapshot::{Page, Proposal};
use crate::storage::snapshot_record::{Kept, load_kept};
use crate::storage::store::{encode, load, require};
use crate::{Decision, Fleet, Record, Run, Store, StoreError, Write};

/// A later run may follow any of these, and then nobody else need know its result. Oldest first.
#[derive(Clone, Default)]
pub(crate) struct Unproven {
    held: Vec<Held>,
    /// So many of them have their decisions in a [`Record::Held`], or on the way there.
    saved: usize,
}

#[derive(Clone)]
struct Held {
    page: Page,
    /// The latest of the others that it builds on. A snapshot lists only so many runs, and these links
    /// lead to the rest.
    rests_on: Option<Page>,
    /// Its decision as JSON. Empty if it has none, or the station has learned it.
    json: Vec<u8>,
}

impl Unproven {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let linked = |(place, (page, rests_on, has_json)): (u64, (Page, _, bool))| {
            let json = has_json.then(|| require(store, Record::Held(place)));
            let json = json.transpose()?.unwrap_or_default();
            Ok(Held {
                page,
                rests_on,
                json,
            })
        };
        let links: Vec<_> = load(store, Record::Unproven)?.unwrap_or_default();
        let saved = links.len();
        let held = (0..)
            .zip(links)
            .map(linked)
            .collect::<Result<_, StoreError>>()?;
        Ok(Unproven { held, saved })
    }

    /// A proposal that the station saved for its vote, if it stopped before that run's end. Only the
    /// fleet of the proposal's epoch can tell its result, and only with the runs that it adopted.
    pub fn interrupted(fleet: &Fleet, store: &dyn Store) -> Result<Option<Proposal>, StoreError> {
        let kept = load_kept(fleet, store)?;
        Ok(match kept.zip(load(store, Record::Adopted)?) {
            Some(((_, Kept::Proposal(mut proposal)), runs))
                if proposal.epoch() == fleet.epoch() =>
            {
                proposal.snapshot.adopted_runs = runs;
                Some(proposal)
            }
            _ => None,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// What has changed since the last call. Each decision is written once, however long no run commits.
    pub fn records(&mut self) -> Write {
        let link = |it: &Held| (it.page, it.rests_on, !it.json.is_empty());
        let links = encode(
            Record::Unproven,
            &Vec::from_iter(self.held.iter().map(link)),
        );
        let new = (0..).zip(&self.held).skip(self.saved);
        let new = new.map(|(place, it)| encode(Record::Held(place), &it.json));
        let write = new.chain([links]).collect();
        self.saved = self.held.len();
        write
    }

    /// Holds a `proposal`'s decision, after those of the `earlier` runs that it has brought.
    pub fn hold(
        &mut self,
        fleet: &Fleet,
        proposal: &Proposal,
        decision: Option<&Decision>,
        earlier: &[(Page, Decision)],
    ) {
        let builds_on =
            |page| proposal.builds_on(fleet, page) || earlier.iter().any(|it| it.0 == page);
        for (page, decision) in earlier {
            if self.held.iter().all(|it| it.page != *page) {
                self.push(*page, Some(decision), builds_on);
            }
        }
        if let Some(place) = self.held.iter().position(|it| it.page == proposal.page()) {
            self.held.remove(place);
            self.saved = self.saved.min(place);
        }
        self.push(proposal.page(), decision, builds_on);
    }

    fn push(&mut self, page: Page, decision: Option<&Decision>, builds_on: impl Fn(Page) -> bool) {
        let mut pages = self.held.iter().map(|it| it.page);
        let json = decision.map(|it| serde_json::to_vec(it).expect("plain data"));
        let held = Held {
            page,
            rests_on: pages.rfind(|&it| it.run < page.run && builds_on(it)),
            json: json.unwrap_or_default(),
        };
        self.held.push(held);
    }

    pub fn forget(&mut self, run: Run) {
        let learned = self.held.iter_mut().filter(|it| it.page.run == run);
        learned.for_each(|it| it.json = Vec::new());
    }

    /// Takes those that a `decided` proposal builds on. It has passed over the rest for good.
    pub fn prove(&mut self, fleet: &Fleet, decided: &Proposal) -> Vec<(Run, Decision)> {
        let (mut proven, mut next) = (Vec::new(), None);
        for Held {
            page,
            rests_on,
            json,
        } in core::mem::take(&mut self.held).into_iter().rev()
        {
            if next == Some(page) || decided.builds_on(fleet, page) {
                next = rests_on.or(next);
                proven.extend(serde_json::from_slice(&json).ok().map(|it| (page.run, it)));
            }
        }
        self.saved = 0;
        proven.reverse();
        proven
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    #[test]
    fn no_decision_is_written_twice() {
        let held = (0..100).map(|run| Held {
            page: Page { epoch: 0, run },
            rests_on: None,
            json: vec![7; 3_000],
        });
        let (held, mut store) = (held.collect(), MemoryStore::default());
        store.put(&Unproven { held, saved: 0 }.records()).unwrap();
        let mut unproven = Unproven::load(&store).unwrap();
        assert!(unproven.held.iter().all(|it| it.json.len() == 3_000));
        assert_eq!((unproven.held.len(), unproven.records().len()), (100, 1));
    }
}
