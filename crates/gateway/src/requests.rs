//! The inputs and orders that the gateway has taken on.
//!
//! A request is on the disk before the broker is told that it arrived. It stays open until the
//! broker has its last answer, and its key is kept for good, so no repeat reaches the station.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use quiet_mesh_client::{Client, Error};
use serde_json::{Value, json};

use crate::Gateway;
use crate::request::{Body, Request, answer, refusal};
use crate::store::Store;
use crate::view::Part;

const MAX_OPEN: usize = 10_000;

/// A fate can change while the status stays, as when a slow disk saves an outcome.
const ASK_AGAIN: Duration = Duration::from_secs(2);

/// The most answers of the station that one write saves.
const BATCH: usize = 64;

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

    /// Opens a request. If it does not, as for a repeat, this returns the answer.
    pub fn take(&self, mut request: Request) -> Result<Option<String>> {
        let mut open = self.lock();
        let refuse = |news, is_final| answer(request.kind, json!(request.body), news, is_final);
        let find = |shelf| self.store.get::<Request>(&name(shelf, &request));
        Ok(Some(match find("open")?.or(find("closed")?) {
            Some(first) if first.body == request.body => first.answer(),
            Some(_) => {
                let why = "this key came before with another body, which stands";
                refuse(refusal("key-reused", why), true)
            }
            None if open.len() >= MAX_OPEN => {
                let why = format!("{MAX_OPEN} requests are open: send this again later");
                refuse(refusal("busy", &why), false)
            }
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
            assert!(it.is_over);
            [
                (name("open", &it), Value::Null),
                (name("closed", &it), json!(it)),
            ]
        }))
    }

    fn save(&self, changed: &mut Vec<Request>) -> Result<()> {
        if !changed.is_empty() {
            (self.store).change(changed.iter().map(|it| (name("open", it), json!(it))))?;
            (self.lock()).extend(changed.drain(..).map(|it| (it.place, it)));
        }
        Ok(())
    }

    /// Takes one step with each request, or only with the queued ones. Returns whether any has moved,
    /// and why one could not.
    ///
    /// Each sending has a write of its own before it. So a death leaves one input at most in doubt,
    /// and only that can end as `unknown` if the rover's disk is lost too.
    fn advance(&self, station: &Client, asks: bool) -> Result<(bool, Option<Error>)> {
        let is_due = |it: &&Request| !it.is_over && (asks || it.news["fate"] == "queued");
        let due = Vec::from_iter(self.lock().values().filter(is_due).map(|it| it.place));
        let (mut changed, mut held_up, mut trouble) = (Vec::new(), Vec::new(), None);
        let (mut has_moved, mut first_sent) = (false, None);
        for place in due {
            let (was_unsent, kind) = {
                let request = &self.lock()[&place];
                (request.is_unsent(), request.kind)
            };
            // None overtakes one of its kind that the station has yet to take. A long queue takes
            // turns with the asking.
            if was_unsent
                && (held_up.contains(&kind)
                    || has_moved && first_sent.get_or_insert_with(Instant::now).elapsed() > PAUSE)
            {
                continue;
            }
            let mut request = self.lock()[&place].clone();
            let mut saved = request.clone();
            let in_doubt = request.unanswered(station);
            if let Ok(Some(in_doubt)) = &in_doubt {
                saved = in_doubt.clone();
                changed.push(saved.clone());
            }
            if was_unsent || changed.len() >= BATCH {
                self.save(&mut changed)?;
            }
            let error = in_doubt.and_then(|_| request.advance(station)).err();
            has_moved |= error.is_none() && (was_unsent || request.is_unsent());
            trouble = error.or(trouble);
            // A lost correction waits for the input that it corrects, which may come after it.
            let is_correction =
                matches!(&request.body, Body::Input(it) if it.add.is_some_and(i64::is_negative));
            if request.is_unsent() && !request.is_over && !is_correction {
                held_up.push(request.kind);
            }
            changed.extend((request != saved).then_some(request));
            if !matches!(trouble, None | Some(Error::Refused(_))) {
                break;
            }
        }
        self.save(&mut changed)?;
        Ok((has_moved, trouble))
    }
}

/// Sends the open requests to the station in their order, and follows them.
///
/// It asks after each one as soon as the station's state changes. A receipt then has all that the
/// station would forget with its disk, and a loss is told as such, and not as `unknown`.
pub(crate) fn deliver(gateway: &Gateway) -> Result<()> {
    let (mut asked_in, mut ask_at) = (None, Instant::now());
    loop {
        let (mut has_moved, mut trouble) = (false, None);
        if gateway.requests.lock().values().any(|it| !it.is_over) {
            let it = gateway.status()?;
            let state = Some((it.clock.map(|it| it.run), it.last_run, it.recovering));
            let began = Instant::now();
            let asks = asked_in != state || began > ask_at;
            (has_moved, trouble) = gateway.requests.advance(&gateway.station, asks)?;
            if asks {
                // Thousands of open inputs must not keep a rover busy until its next run.
                (asked_in, ask_at) = (state, began + ASK_AGAIN + 10 * began.elapsed());
            }
        }
        gateway
            .view()
            .report(Part::Delivery, trouble.map(|it| it.to_string()));
        if !has_moved {
            std::thread::sleep(PAUSE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::Kind;

    #[test]
    fn a_key_opens_one_request_through_restarts_and_a_bad_message_none() {
        let folder = tempfile::tempdir().unwrap();
        let start = || Requests::open(Arc::new(Store::open(folder.path()).unwrap())).unwrap();
        let take = |text: &str| {
            Request::parse(Kind::Input, text.as_bytes())
                .map_or_else(Some, |it| start().take(it).unwrap())
        };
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
            let answer = take(message).unwrap();
            assert!(answer.contains(words), "{answer}");
        }
        assert_eq!(start().lock().len(), 1);
    }
}
