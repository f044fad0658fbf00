//! The inputs and orders that the gateway has taken on.
//!
//! A request is on the disk before the broker is told that it arrived. It stays open until the
//! broker has its last answer, and its key is kept for good, so no repeat reaches the station.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::{Value, json};

use crate::Gateway;
use crate::request::{Body, Kind, Request, refusal};
use crate::store::Store;
use crate::view::Part;

const MAX_OPEN: usize = 10_000;

/// The least pause between two passes over the open requests.
const PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Requests {
    store: Arc<Store>,
    /// By place. The store has the same, under `open/`.
    open: Mutex<BTreeMap<u64, Request>>,
}

fn name(shelf: &str, request: &Request) -> String {
    format!("{shelf}/{}", json!([request.kind, request.key]))
}

impl Requests {
    pub fn open(store: Arc<Store>) -> Result<Self> {
        let open = store.under::<Request>("open/")?.into_iter();
        let open = Mutex::new(open.map(|it| (it.place, it)).collect());
        Ok(Requests { store, open })
    }

    pub fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, Request>> {
        self.open.lock().expect("a panic ends the gateway")
    }

    /// Takes a message. If it opens no request, as a repeat does not, this returns its answer.
    pub fn take(&self, kind: Kind, message: &[u8]) -> Result<Option<Value>> {
        let mut request = match Request::parse(kind, message) {
            Ok(request) => request,
            Err(refusal) => return Ok(Some(refusal)),
        };
        let mut open = self.lock();
        let refuse = |error, message: &str| refusal(kind, Some(&request.key), error, message);
        let find = |shelf| self.store.get::<Request>(&name(shelf, &request));
        Ok(Some(match find("open")?.or(find("closed")?) {
            Some(first) if first.body == request.body => first.answer,
            Some(_) => refuse(
                "key-reused",
                "this key came before with another body, which stands",
            ),
            None if open.len() >= MAX_OPEN => refuse(
                "busy",
                &format!("{MAX_OPEN} requests are open: send this again later"),
            ),
            None => {
                request.place = open.last_key_value().map_or(0, |it| it.0 + 1);
                self.store.set(&name("open", &request), &request)?;
                open.insert(request.place, request);
                return Ok(None);
            }
        }))
    }

    /// The broker has the last answers of the requests in these `places`.
    pub fn close(&self, places: &[u64]) -> Result<()> {
        let mut open = self.lock();
        let closed = places.iter().filter_map(|place| open.remove(place));
        self.store.change(closed.flat_map(|it| {
            assert!(it.is_over());
            [
                (name("open", &it), Value::Null),
                (name("closed", &it), json!(it)),
            ]
        }))
    }

    fn advance(&self, request: &mut Request, gateway: &Gateway) -> Result<()> {
        let before = json!(request);
        let step = request.advance(&gateway.station);
        if json!(request) != before {
            self.store.set(&name("open", request), request)?;
        }
        self.lock().insert(request.place, request.clone());
        Ok(step?)
    }
}

/// Sends the open requests to the station in their order, and follows them.
pub(crate) fn deliver(gateway: &Gateway) -> Result<()> {
    let requests = &gateway.requests;
    loop {
        let open = Vec::from_iter(requests.lock().values().filter(|it| !it.is_over()).cloned());
        if !open.is_empty() {
            gateway.status()?;
        }
        let (mut held_up, mut trouble, mut asking) = (Vec::new(), None, Duration::ZERO);
        for mut request in open {
            let mut step = Ok(());
            // None overtakes one of its kind that the station cannot take yet.
            let is_free = !held_up.contains(&request.kind);
            while is_free && step.is_ok() && request.is_unsent() && !request.is_over() {
                step = requests.advance(&mut request, gateway);
            }
            if !request.is_unsent() && !request.is_over() {
                let began = Instant::now();
                step = requests.advance(&mut request, gateway);
                asking += began.elapsed();
            }
            // A lost correction waits for the input that it corrects, which may come after it.
            let is_correction =
                matches!(&request.body, Body::Input(it) if it.add.is_some_and(i64::is_negative));
            if request.is_unsent() && !request.is_over() && !is_correction {
                held_up.extend(is_free.then_some(request.kind));
            }
            match step.map_err(anyhow::Error::downcast) {
                Ok(()) => {}
                Err(Ok(quiet_mesh_client::Error::Refused(it))) => trouble = Some(it.message),
                Err(error) => return Err(error?.into()),
            }
        }
        gateway.view().report(Part::Delivery, trouble);
        // Asking after many takes a small share of the station's time.
        std::thread::sleep((10 * asking).clamp(PAUSE, 100 * PAUSE));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_opens_one_request_through_restarts_and_a_bad_message_none() {
        let folder = tempfile::tempdir().unwrap();
        let start = || Requests::open(Arc::new(Store::open(folder.path()).unwrap())).unwrap();
        let take = |text: &str| start().take(Kind::Input, text.as_bytes()).unwrap();
        assert_eq!(take(r#"{"add": 5, "key": "a"}"#), None);
        for (message, words) in [
            (r#"{"key": "a", "field": "tally", "add": 5}"#, "queued"),
            (r#"{"add": 6, "key": "a"}"#, "key-reused"),
            (r#"{"add": 5}"#, "needs a `key`"),
            (r#"[5, "b"]"#, "needs a `key`"),
            (r#"{"key": "b"}"#, "either `add` or `set`"),
            (r#"{"add": 1.5, "key": "b"}"#, "add: invalid type"),
            (r#"{"add": 1, "add": 2, "key": "b"}"#, "duplicate field"),
            (r#"{"ad": 5, "key": "b"}"#, "unknown field"),
            (r#"{"add": 5, "key": "b", "replaces": 1}"#, "leave out"),
            ("five", "not JSON"),
            (&" ".repeat(8193), "too-large"),
        ] {
            let answer = take(message).unwrap().to_string();
            assert!(answer.contains(words), "{answer}");
        }
        assert_eq!(start().lock().len(), 1);
    }
}
