//! Every key that the rover's gateways have taken. The store and the broker each have all of them,
//! and give the other what it lacks, so a key is known for a repeat after the rover's whole disk is lost.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use quiet_mesh_client::Run;
use quiet_mesh_core::Stamp;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::request::{Kind, Request, WITHDRAWN};
use crate::store::Store;

const ARRIVING: &str = "arriving";

/// The refusals that a later sending might not get, since they depend on the tally, the epoch or the date.
/// A withdrawal counts as one, since it goes with the log.
const PASSING: [&str; 5] = [
    WITHDRAWN,
    "underflow",
    "overflow",
    "unknown-field",
    "superseded",
];

/// The hashes with the same first byte, each with the earliest time at which it can have been sent.
pub(crate) type Page = BTreeMap<String, Since>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Since {
    /// In epoch 0, or in one that was not noted.
    Run(Run),
    RunAndEpoch(Run, u32),
}

impl From<Since> for Stamp {
    fn from(since: Since) -> Self {
        match since {
            Since::Run(run) => Stamp { epoch: 0, run },
            Since::RunAndEpoch(run, epoch) => Stamp { epoch, run },
        }
    }
}

impl From<Stamp> for Since {
    fn from(Stamp { epoch, run }: Stamp) -> Self {
        match epoch {
            0 => Since::Run(run),
            _ => Since::RunAndEpoch(run, epoch),
        }
    }
}

pub(crate) struct Keys<'a> {
    store: &'a Store,
    fleet: String,
    pages: BTreeMap<u8, Page>,
    /// The pages that the broker or the store may lack something of.
    changed: BTreeSet<u8>,
    /// The hashes of new keys whose requests are yet to be saved.
    arriving: BTreeSet<String>,
    /// How many of the broker's keys the store lacked.
    pub forgotten: usize,
}

impl<'a> Keys<'a> {
    /// Joins the store's keys with the pages that the broker has `retained`.
    pub fn load(store: &'a Store, fleet: String, retained: BTreeMap<u8, Page>) -> Result<Self> {
        let saved = BTreeMap::from_iter(store.under::<(u8, Page)>("keys/")?);
        let (pages, changed) = (saved.clone(), BTreeSet::new());
        let mut keys = Keys {
            store,
            fleet,
            pages,
            changed,
            arriving: store.get(ARRIVING)?.unwrap_or_default(),
            forgotten: 0,
        };
        if saved.is_empty() {
            let taken = [store.under::<Request>("open/")?, store.under("closed/")?];
            (taken.iter().flatten()).for_each(|it| keys.note(it, Stamp::default()));
            keys.arriving.clear();
        }
        for (&number, page) in &retained {
            let own = keys.pages.entry(number).or_default();
            for (hash, &since) in page {
                keys.forgotten += usize::from(!own.contains_key(hash));
                let first = own.entry(hash.clone()).or_insert(since);
                *first = std::cmp::min_by_key(*first, since, |&it| Stamp::from(it).run);
            }
        }
        let lacking = (keys.pages.iter())
            .filter(|&(number, page)| [saved.get(number), retained.get(number)] != [Some(page); 2]);
        keys.changed = lacking.map(|it| *it.0).collect();
        Ok(keys)
    }

    /// A key's page, and its name there.
    fn hash(&self, request: &Request) -> (u8, String) {
        let named = match request.kind {
            Kind::Input => json!([self.fleet, request.key]),
            Kind::Order => json!([self.fleet, request.key, request.kind]),
        };
        place_of(&named)
    }

    fn hash_of_refusal(&self, request: &Request, error: &str) -> (u8, String) {
        place_of(&json!([self.fleet, request.key, request.kind, error]))
    }

    /// Keeps a request's refusal, if a restored store could otherwise undo it. Returns whether it does.
    pub fn note_refusal(&mut self, request: &Request) -> bool {
        let Some(error) = PASSING
            .into_iter()
            .find(|&it| request.news["error"] == it || request.news["fate"] == it)
        else {
            return false;
        };
        let (number, hash) = self.hash_of_refusal(request, error);
        self.pages
            .entry(number)
            .or_default()
            .insert(hash, Since::Run(0));
        self.changed.insert(number);
        true
    }

    /// The `error` of that refusal.
    pub fn refusal(&self, request: &Request) -> Option<&'static str> {
        PASSING.into_iter().find(|error| {
            let (number, hash) = self.hash_of_refusal(request, error);
            self.pages
                .get(&number)
                .is_some_and(|it| it.contains_key(&hash))
        })
    }

    /// When a request's key first came, if it is known.
    pub fn since(&self, request: &Request) -> Option<Stamp> {
        let (number, hash) = self.hash(request);
        Some((*self.pages.get(&number)?.get(&hash)?).into())
    }

    /// Whether this store noted its key, and did not get to save it.
    pub fn is_arriving(&self, request: &Request) -> bool {
        self.arriving.contains(&self.hash(request).1)
    }

    /// Notes a new key, which has come no earlier than `now`.
    pub fn note(&mut self, request: &Request, now: Stamp) {
        let (number, hash) = self.hash(request);
        self.pages
            .entry(number)
            .or_default()
            .entry(hash.clone())
            .or_insert(now.into());
        self.changed.insert(number);
        self.arriving.insert(hash);
    }

    /// Saves the pages that have changed, and returns them for the broker.
    pub fn save(&mut self) -> Result<Vec<(u8, &Page)>> {
        let changed = std::mem::take(&mut self.changed).into_iter();
        let pages = Vec::from_iter(changed.map(|it| (it, &self.pages[&it])));
        if !pages.is_empty() {
            // Before they were hashes, these were all the keys that had ever come.
            (self.arriving).retain(|hash| self.pages.values().any(|it| it.contains_key(hash)));
            let changes = pages.iter().map(|it| (format!("keys/{}", it.0), json!(it)));
            (self.store).change(changes.chain([(ARRIVING.into(), json!(self.arriving))]))?;
        }
        Ok(pages)
    }

    /// What to write together with these `requests`.
    pub fn have_arrived(&mut self, requests: &[Request]) -> (String, Value) {
        for request in requests {
            self.arriving.remove(&self.hash(request).1);
        }
        (ARRIVING.into(), json!(self.arriving))
    }
}

fn place_of(named: &Value) -> (u8, String) {
    let hash = blake3::hash(named.to_string().as_bytes());
    (hash.as_bytes()[0], hash.to_hex()[2..16].to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Stamp = Stamp { epoch: 2, run: 7 };

    fn input() -> Request {
        Request::parse(Kind::Input, br#"{"add": 5, "key": "a"}"#).unwrap()
    }

    #[test]
    fn a_key_whose_request_was_never_saved_is_new_only_to_the_same_store() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let stores = folders.each_ref().map(|it| Store::open(it.path()).unwrap());
        let mut keys = Keys::load(&stores[0], String::new(), BTreeMap::new()).unwrap();
        keys.note(&input(), NOW);
        let pages = BTreeMap::from_iter(keys.save().unwrap().iter().map(|it| (it.0, it.1.clone())));
        let known = |store| {
            let keys = Keys::load(store, String::new(), pages.clone()).unwrap();
            (
                keys.since(&input()),
                keys.is_arriving(&input()),
                keys.forgotten,
            )
        };
        assert_eq!(
            stores.each_ref().map(known),
            [(Some(NOW), true, 0), (Some(NOW), false, 1)]
        );
        stores[0].change([keys.have_arrived(&[input()])]).unwrap();
        assert_eq!(known(&stores[0]), (Some(NOW), false, 0));
    }

    #[test]
    fn a_store_with_no_pages_gives_the_broker_the_keys_of_its_requests() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path()).unwrap();
        store.set(r#"closed/["input","a"]"#, &input()).unwrap();
        let load = |fleet: &str| Keys::load(&store, fleet.into(), BTreeMap::new()).unwrap();
        assert_eq!(load("ours").save().unwrap().len(), 1);
        assert_eq!(
            ["ours", "other"].map(|it| load(it).since(&input())),
            [Some(Stamp::default()), None]
        );
    }
}
