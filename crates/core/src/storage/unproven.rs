//! The results of runs whose motion a station holds, and did not see decided.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::book::{Motion, Page};
use crate::storage::shelf::{Kept, load_adopted};
use crate::storage::store::{decode, encode, load, load_bytes};
use crate::{Decision, Field, Fleet, Record, Run, Store, StoreError};

/// A later run may follow any of these, and then nobody else need know its result. Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Unproven(Vec<Held>);

#[derive(Clone, Serialize, Deserialize)]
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
        match load_bytes(store, Record::Unproven)? {
            Some((..7, bytes)) => {
                let held: Vec<_> = decode(Record::Unproven, &bytes)?;
                Ok(Unproven(held.into_iter().map(unlinked).collect()))
            }
            _ => Ok(load(store, Record::Unproven)?.unwrap_or_default()),
        }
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
        self.0.is_empty()
    }

    pub fn record(&self) -> (Record, Vec<u8>) {
        encode(Record::Unproven, self)
    }

    pub fn hold(&mut self, fleet: &Fleet, motion: &Motion, decision: Option<&Decision>) {
        let page = motion.page();
        self.0.retain(|it| it.page != page);
        let mut pages = self.0.iter().map(|it| it.page);
        let json = decision.map(|it| serde_json::to_vec(it).expect("plain data"));
        let held = Held {
            page,
            rests_on: pages.rfind(|&it| motion.builds_on(fleet, it)),
            json: json.unwrap_or_default(),
        };
        self.0.push(held);
    }

    pub fn forget(&mut self, run: Run) {
        let learned = self.0.iter_mut().filter(|it| it.page.run == run);
        learned.for_each(|it| it.json = Vec::new());
    }

    /// Takes those that a `decided` motion builds on. It has passed over the rest for good.
    pub fn prove(&mut self, fleet: &Fleet, decided: &Motion) -> Vec<(Run, Decision)> {
        let (mut proven, mut next) = (Vec::new(), None);
        for Held {
            page,
            rests_on,
            json,
        } in core::mem::take(&mut self.0).into_iter().rev()
        {
            if next == Some(page) || decided.builds_on(fleet, page) {
                next = rests_on.or(next);
                proven.extend(serde_json::from_slice(&json).ok().map(|it| (page.run, it)));
            }
        }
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
        let held = Unproven::load(&store).unwrap().0;
        assert!(matches!(&held[..], [it] if it.page == page && it.json == json));
    }
}
