//! The results of runs whose motion a station holds, and did not see decided.

use alloc::vec::Vec;

use serde::Deserialize;

use crate::book::{Motion, Page};
use crate::storage::shelf::{Kept, load_adopted};
use crate::storage::store::{decode, encode, load, load_bytes, require};
use crate::{Decision, Field, Fleet, Record, Run, Store, StoreError, Write};

/// A later run may follow any of these, and then nobody else need know its result. Oldest first.
#[derive(Clone, Default)]
pub(crate) struct Unproven {
    held: Vec<Held>,
    /// So many of them have their decisions in a [`Record::Held`], or on the way there.
    saved: usize,
}

#[derive(Clone, Deserialize)]
struct Held {
    page: Page,
    /// The latest of the others that it builds on. A book lists only so many runs, and these links
    /// lead to the rest.
    rests_on: Option<Page>,
    /// Its decision as JSON. Empty if it has none, or the station has learned it.
    json: Vec<u8>,
}

impl Unproven {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let unlinked = |(page, json)| Held {
            page,
            rests_on: None,
            json,
        };
        let linked = |(place, (page, rests_on, has_json)): (u64, (Page, _, bool))| {
            let json = has_json.then(|| require(store, Record::Held(place)));
            let json = json.transpose()?.unwrap_or_default();
            Ok(Held {
                page,
                rests_on,
                json,
            })
        };
        let (held, saved) = match load_bytes(store, Record::Unproven)? {
            Some((..7, bytes)) => {
                let held: Vec<_> = decode(Record::Unproven, &bytes)?;
                (held.into_iter().map(unlinked).collect(), 0)
            }
            Some((7, bytes)) => (decode(Record::Unproven, &bytes)?, 0),
            _ => {
                let links: Vec<_> = load(store, Record::Unproven)?.unwrap_or_default();
                let saved = links.len();
                let held: Result<_, StoreError> = (0..).zip(links).map(linked).collect();
                (held?, saved)
            }
        };
        Ok(Unproven { held, saved })
    }

    /// A motion that the station saved for its vote, if it stopped before that run's end. Only the
    /// fleet of the motion's epoch can tell its result, and only the release that saved it: those
    /// with no [`Record::Adopted`] elected by another rule.
    pub fn interrupted(fleet: &Fleet, store: &dyn Store) -> Result<Option<Motion>, StoreError> {
        let is_own = store.get(Record::Adopted)?.is_some();
        Ok(match load::<(Vec<Field>, Kept)>(store, Record::Book)? {
            Some((_, Kept::Motion(mut motion))) if is_own && motion.epoch() == fleet.epoch() => {
                motion.book.adopted_runs = load_adopted(&motion.book, store)?;
                Some(motion)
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

    pub fn hold(&mut self, fleet: &Fleet, motion: &Motion, decision: Option<&Decision>) {
        let page = motion.page();
        if let Some(place) = self.held.iter().position(|it| it.page == page) {
            self.held.remove(place);
            self.saved = self.saved.min(place);
        }
        let mut pages = self.held.iter().map(|it| it.page);
        let json = decision.map(|it| serde_json::to_vec(it).expect("plain data"));
        let held = Held {
            page,
            rests_on: pages.rfind(|&it| motion.builds_on(fleet, it)),
            json: json.unwrap_or_default(),
        };
        self.held.push(held);
    }

    pub fn forget(&mut self, run: Run) {
        let learned = self.held.iter_mut().filter(|it| it.page.run == run);
        learned.for_each(|it| it.json = Vec::new());
    }

    /// Takes those that a `decided` motion builds on. It has passed over the rest for good.
    pub fn prove(&mut self, fleet: &Fleet, decided: &Motion) -> Vec<(Run, Decision)> {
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
    use serde_json::json;

    use super::*;
    use crate::MemoryStore;
    use crate::book::Book;

    #[test]
    fn the_record_of_format_7_is_read_and_no_decision_is_written_twice() {
        let page = |run| Page { epoch: 0, run };
        let held = Vec::from_iter((0..100).map(|run| (page(run), None::<Page>, vec![7u8; 3_000])));
        let mut store = MemoryStore([(Record::Unproven, Record::Unproven.encode(7, &held))].into());
        for most_bytes in [310_000, 1_000] {
            let mut unproven = Unproven::load(&store).unwrap();
            let read = (unproven.held.iter()).map(|it| (it.page, it.rests_on, it.json.clone()));
            assert!(read.eq(held.iter().cloned()));
            let write = unproven.records();
            assert!(write.iter().map(|it| it.1.len()).sum::<usize>() < most_bytes);
            assert_eq!(unproven.records().len(), 1, "a decision is written again");
            store.put(&write).unwrap();
        }
    }

    #[test]
    fn the_records_of_format_6_are_read() {
        let json = json!({ "excluded": [], "result": 7 })
            .to_string()
            .into_bytes();
        let (held, adopted) = (vec![(0u32, 300 as Run, json.clone())], vec![300 as Run]);
        let records = [
            (Record::Unproven, Record::Unproven.encode(6, &held)),
            (Record::Adopted, Record::Adopted.encode(6, &adopted)),
        ];
        let (store, page) = (MemoryStore(records.into()), Page { epoch: 0, run: 300 });
        assert_eq!(load_adopted(&Book::default(), &store).unwrap(), [page]);
        let held = Unproven::load(&store).unwrap().held;
        assert!(matches!(&held[..], [it] if it.page == page && it.json == json));
    }
}
