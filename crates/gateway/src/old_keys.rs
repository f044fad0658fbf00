//! The hashes that a store of 0.14.0 or before has of its keys and its refusals. Some came from a broker,
//! and have no request beside them. They are only read.

use std::collections::BTreeMap;

use anyhow::Result;
use quiet_mesh_core::{Run, Stamp};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::request::{Kind, Request, WITHDRAWN};
use crate::store::Store;

const REFUSALS: [&str; 5] = [
    WITHDRAWN,
    "underflow",
    "overflow",
    "unknown-field",
    "superseded",
];

#[derive(Deserialize)]
#[serde(untagged)]
enum Since {
    Run(Run),
    RunAndEpoch(Run, u32),
}

/// When a request's key first came.
pub(crate) fn since(store: &Store, fleet: &str, request: &Request) -> Result<Option<Stamp>> {
    match request.kind {
        Kind::Input => find(store, &json!([fleet, request.key])),
        Kind::Order | Kind::Total => find(store, &json!([fleet, request.key, request.kind])),
    }
}

/// The `error` with which its key was refused for good.
pub(crate) fn refusal(
    store: &Store,
    fleet: &str,
    request: &Request,
) -> Result<Option<&'static str>> {
    for error in REFUSALS {
        if find(store, &json!([fleet, request.key, request.kind, error]))?.is_some() {
            return Ok(Some(error));
        }
    }
    Ok(None)
}

/// A page has the hashes with one first byte.
fn find(store: &Store, named: &Value) -> Result<Option<Stamp>> {
    let hash = blake3::hash(named.to_string().as_bytes());
    let page =
        store.get::<(u8, BTreeMap<String, Since>)>(&format!("keys/{}", hash.as_bytes()[0]))?;
    let since = page.and_then(|(_, mut page)| page.remove(&hash.to_hex()[2..16]));
    Ok(since.map(|it| match it {
        Since::Run(run) => Stamp { epoch: 0, run },
        Since::RunAndEpoch(run, epoch) => Stamp { epoch, run },
    }))
}
