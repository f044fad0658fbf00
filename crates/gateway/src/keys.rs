//! Every input's key that the rover's gateways have taken. The store and the broker each have all of them,
//! and give the other what it lacks, so a key is known for a repeat after the rover's whole disk is lost.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use quiet_mesh_client::Run;
use serde_json::json;

use crate::request::{Kind, Request};
use crate::store::Store;

const ARRIVING: &str = "arriving";

/// The hashes with the same first byte, each with the earliest run that could have counted its input.
pub(crate) type Page = BTreeMap<String, Run>;

pub(crate) struct Keys<'a> {
    store: &'a Store,
    fleet: String,
    pages: BTreeMap<u8, Page>,
    /// The pages that the broker or the store may lack something of.
    changed: BTreeSet<u8>,
    /// New keys whose requests are yet to be saved. A death in between leaves no doubt about them.
    pub arriving: BTreeSet<String>,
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
        };
        if saved.is_empty() {
            let taken = [store.under::<Request>("open/")?, store.under("closed/")?];
            (taken.iter().flatten()).for_each(|it| _ = keys.note(it, 0));
            keys.arriving.clear();
        }
        for (&number, page) in &retained {
            let own = keys.pages.entry(number).or_default();
            for (hash, &run) in page {
                let first = own.entry(hash.clone()).or_insert(run);
                *first = run.min(*first);
            }
        }
        let lacking = (keys.pages.iter())
            .filter(|&(number, page)| [saved.get(number), retained.get(number)] != [Some(page); 2]);
        keys.changed = lacking.map(|it| *it.0).collect();
        Ok(keys)
    }

    /// Notes an input that no run before `run` can count. If its key is known, this returns the run that it has.
    pub fn note(&mut self, request: &Request, run: Run) -> Option<Run> {
        let hash = blake3::hash(json!([self.fleet, request.key]).to_string().as_bytes());
        let (number, hash) = (hash.as_bytes()[0], &hash.to_hex()[2..16]);
        let known = self.pages.get(&number).and_then(|it| it.get(hash)).copied();
        if known.is_none() && request.kind == Kind::Input {
            self.pages
                .entry(number)
                .or_default()
                .insert(hash.into(), run);
            self.changed.insert(number);
            self.arriving.insert(request.key.clone());
        }
        known.filter(|_| !self.arriving.contains(&request.key))
    }

    /// Saves the pages that have changed, and returns them for the broker.
    pub fn save(&mut self) -> Result<Vec<(u8, &Page)>> {
        let changed = std::mem::take(&mut self.changed).into_iter();
        let pages = Vec::from_iter(changed.map(|it| (it, &self.pages[&it])));
        if !pages.is_empty() {
            let changes = pages.iter().map(|it| (format!("keys/{}", it.0), json!(it)));
            (self.store).change(changes.chain([(ARRIVING.into(), json!(self.arriving))]))?;
        }
        Ok(pages)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_whose_request_was_never_saved_is_new_only_to_the_same_store() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let stores = folders.each_ref().map(|it| Store::open(it.path()).unwrap());
        let request = Request::parse(Kind::Input, br#"{"add": 5, "key": "a"}"#).unwrap();
        let mut keys = Keys::load(&stores[0], String::new(), BTreeMap::new()).unwrap();
        keys.note(&request, 7);
        let pages = BTreeMap::from_iter(keys.save().unwrap().iter().map(|it| (it.0, it.1.clone())));
        let load = |store| Keys::load(store, String::new(), pages.clone()).unwrap();
        assert_eq!(
            stores.each_ref().map(|it| load(it).note(&request, 9)),
            [None, Some(7)]
        );
    }

    #[test]
    fn a_store_with_no_pages_gives_the_broker_the_keys_of_its_requests() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path()).unwrap();
        let request = Request::parse(Kind::Input, br#"{"add": 5, "key": "a"}"#).unwrap();
        store.set(r#"closed/["input","a"]"#, &request).unwrap();
        let load = |fleet: &str| Keys::load(&store, fleet.into(), BTreeMap::new()).unwrap();
        assert_eq!(load("ours").save().unwrap().len(), 1);
        assert_eq!(
            ["ours", "other"].map(|it| load(it).note(&request, 7)),
            [Some(0), None]
        );
    }
}
