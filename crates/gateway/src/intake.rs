//! Which messages become requests, and what the others are told.

use std::collections::HashMap;

use anyhow::Result;
use quiet_mesh_core::Stamp;

use crate::clock::Reading;
use crate::keys::Keys;
use crate::request::{Answer, Kind, Request, refusal};
use crate::requests::Requests;

const MAX_OPEN: usize = 10_000;

/// What is known of when a message was published.
#[derive(Default)]
pub(crate) struct Origin {
    /// Since when it may have waited at the broker, if it is not new.
    pub waited_since: Option<Stamp>,
    /// Whether it was retained, perhaps for another fleet, which has counted it.
    pub may_be_foreign: bool,
}

/// The messages that one write saves.
#[derive(Default)]
pub(crate) struct Batch {
    /// None of them came to the gateway earlier than this.
    now: Stamp,
    reading: Option<Reading>,
    pub new: Vec<Request>,
    places: HashMap<(Kind, String), usize>,
    pub answers: Vec<Answer>,
}

impl Batch {
    pub fn new(now: Stamp, reading: Option<Reading>) -> Self {
        Batch {
            now,
            reading,
            ..Batch::default()
        }
    }

    pub fn add(
        &mut self,
        (kind, message): (Kind, &[u8]),
        origin: Origin,
        requests: &Requests,
        keys: &mut Keys,
    ) -> Result<()> {
        let mut request = match Request::parse(kind, message) {
            Ok(request) => request,
            Err(answer) => {
                self.answers.push(answer);
                return Ok(());
            }
        };
        let name = (kind, request.key.clone());
        let (saved, since) = (requests.first(&request)?, keys.since(&request));
        let first = saved
            .as_ref()
            .or(self.places.get(&name).map(|&it| &self.new[it]));
        let refuse =
            |error, why: &str, is_final| request.answer_with(refusal(error, why), is_final);
        self.answers.push(match first {
            Some(first) if first.body == request.body => first.answer(),
            _ if origin.may_be_foreign && (since.is_none() || first.is_some()) => {
                let why = "the broker had retained this, perhaps for another fleet: send it again if it is for this one";
                refuse("retained", why, false)
            }
            Some(_) => refuse("key-reused", "this key came before with another body, which stands", true),
            None if requests.lock().len() + self.new.len() >= MAX_OPEN => {
                refuse("busy", &format!("{MAX_OPEN} requests are open: send this again later"), false)
            }
            None => {
                request.arrive([since.unwrap_or(self.now), self.now], origin.waited_since, self.reading);
                let earliest = request.earliest();
                request.heed_sender();
                match since {
                    None => {
request.date_by_clock(self.reading);
keys.note(&request, earliest);
}
                    Some(_) if keys.is_arriving(&request) => request.load(),
                    Some(_) => request.resume(),
                }
                keys.refusal(&request).inspect(|it| request.refuse_again(it));
                self.places.insert(name, self.new.len());
                self.new.push(request);
                return Ok(());
            }
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::store::Store;

    #[test]
    fn only_a_new_key_is_dated_by_the_clock() {
        let folder = tempfile::tempdir().unwrap();
        let store = Arc::new(Store::open(folder.path()).unwrap());
        let requests = Requests::open(store.clone()).unwrap();
        let keys = &mut Keys::load(&store, String::new(), Default::default()).unwrap();
        // The first request is not saved, as in a backup from just before that.
        let leaps = [9, 17].map(|next_run| {
            let reading = serde_json::json!({"next_run": next_run, "at": "2027-01-01T00:00:00Z"});
            let mut batch = Batch::new(Stamp::default(), serde_json::from_value(reading).ok());
            let message = (Kind::Input, &br#"{"add": 5, "key": "a"}"#[..]);
            batch
                .add(message, Origin::default(), &requests, keys)
                .unwrap();
            serde_json::json!(batch.new[0])["leap"].as_u64()
        });
        assert_eq!(leaps, [Some(9), None]);
    }

    #[test]
    fn a_key_opens_one_request_through_restarts_and_a_bad_message_none() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Arc::new(Store::open(folder.path()).unwrap());
        let start = || Requests::open(open()).unwrap();
        let take = |text: &str| {
            let (store, mut batch) = (open(), Batch::default());
            let requests = Requests::open(store.clone()).unwrap();
            let keys = &mut Keys::load(&store, String::new(), Default::default()).unwrap();
            batch
                .add(
                    (Kind::Input, text.as_bytes()),
                    Origin::default(),
                    &requests,
                    keys,
                )
                .unwrap();
            requests.take(batch.new, keys).unwrap();
            batch.answers.pop().map(|it| it.within(usize::MAX))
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
