//! Which messages become requests, and what the others are told.

use std::collections::HashMap;

use anyhow::Result;
use quiet_mesh_core::{Receipt, Stamp};

use crate::clock::Reading;
use crate::keys::Keys;
use crate::message::number_of;
use crate::request::{Answer, Kind, Request, refusal};
use crate::requests::Requests;

const MAX_OPEN: usize = 10_000;

/// What is known of when a message was published.
#[derive(Default)]
pub(crate) struct Origin {
    pub not_before: Receipt,
    pub retention: Retention,
}

/// Whether the broker retains a message, perhaps for another fleet, which has counted it.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Retention {
    #[default]
    None,
    /// It has just been published, by its sender or by a bridge that has connected.
    Published,
    /// No sender has sent it now.
    Replayed,
}

/// The messages that one write saves.
#[derive(Default)]
pub(crate) struct Batch {
    fleet: String,
    /// The name of this process in its dates.
    pub process: String,
    /// The latest of those.
    pub date: Receipt,
    /// None of them came to the gateway earlier than this.
    now: Stamp,
    reading: Option<Reading>,
    /// The new requests, and those that take the place of one with their key.
    pub new: Vec<Request>,
    places: HashMap<(Kind, String), usize>,
    pub answers: Vec<Answer>,
    /// The sender and the `seq` of each that has them.
    pub numbers: Vec<(String, u64)>,
    /// How many were refused as retained.
    pub retained: usize,
}

impl Batch {
    pub fn new(fleet: String, now: Stamp, reading: Option<Reading>) -> Self {
        Batch {
            fleet,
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
        keys: &Keys,
    ) -> Result<()> {
        self.numbers.extend(number_of(message));
        let request = match Request::parse(kind, message) {
            Ok(request) => request,
            Err(answer) => {
                self.answers.push(answer);
                return Ok(());
            }
        };
        let place = self
            .places
            .get(&(request.kind, request.key.clone()))
            .copied();
        let first = match place {
            Some(place) => Some(self.new[place].clone()),
            None => requests.first(&request)?,
        };
        let (fleet, since) = (&request.envelope.fleet, keys.since(&self.fleet, &request)?);
        let refuse =
            |error, why: &str, is_final| request.answer_with(refusal(error, why), is_final);
        // Urgent orders have room of their own.
        let reserve = request.queue().map_or(0, |it| usize::from(it.1) * MAX_OPEN);
        let may_be_foreign = match origin.retention {
            Retention::None => false,
            Retention::Published => fleet.is_none(),
            Retention::Replayed => true,
        };
        let answer = match first {
            _ if fleet.as_ref().is_some_and(|it| *it != self.fleet) => {
                refuse("other-fleet", "its `fleet` is not this gateway's", true)
            }
            Some(first) if first.body == request.body => {
                let mended = first.mended_by(&request, (self.now, &self.process), self.reading);
                match mended.filter(|_| !may_be_foreign) {
                    Some(mended) => {
                        self.push(mended);
                        return Ok(());
                    }
                    None => first.answer(),
                }
            }
            // A correction may have been refused, and a replay is no word of its sender's.
            _ if may_be_foreign
                && (fleet.is_none() || request.is_correction())
                && (since.is_none() || first.is_some()) =>
            {
                self.retained += 1;
                let why = "the broker had retained this, perhaps for another fleet: if it is for this one, send it again with no retain flag, and with the `fleet` of keys/date";
                refuse("retained", why, false)
            }
            Some(_) => refuse(
                "key-reused",
                "this key came before with another body, which stands",
                true,
            ),
            None if requests.lock().len() + self.new.len() >= MAX_OPEN + reserve => refuse(
                "busy",
                &format!("{MAX_OPEN} requests are open: send this again later"),
                false,
            ),
            None => return self.open(request, since, origin.not_before, requests, keys),
        };
        self.answers.push(answer);
        Ok(())
    }

    /// Opens a request whose key the store has no request for, though it may know it to be sent `since` some time.
    fn open(
        &mut self,
        mut request: Request,
        since: Option<Stamp>,
        not_before: Receipt,
        requests: &Requests,
        keys: &Keys,
    ) -> Result<()> {
        request.note_publishing(not_before.since().run);
        // This process would have any key that was first sent after a date of its own.
        let is_own = since.is_none() && request.envelope.gateway.as_ref() == Some(&self.process);
        // A reading needs to say no more than that, and so takes its place in the queue.
        let is_dated = request.is_dated(self.reading) || is_own && request.reading().is_some();
        let may_be_repeat = request.kind == Kind::Input && !is_dated;
        if is_own {
            // An unproven clock's date is too early. A reading needs none if no other has come since.
            let is_last = self.is_after_last_reading(&request, requests) != Some(false);
            let is_in_order = is_last && self.reading.is_some_and(|it| it.next_run > self.now.run);
            request.forget_sending_of(self.now, is_in_order.then_some(&self.date));
            if is_last {
                request.forget_date_if(&not_before);
            }
        }
        let doubt = keys.doubt().filter(|_| may_be_repeat && since.is_none());
        let first_sent = since.or(doubt).unwrap_or(self.now);
        request.arrive([first_sent, self.now], self.reading);
        if since.is_none() && self.is_after_last_reading(&request, requests) == Some(true) {
            request.follow_readings();
        }
        if doubt.is_some() {
            request.doubt(self.now, self.reading);
        }
        request.heed_sender();
        match (since, doubt) {
            (Some(_), _) => request.resume(),
            (None, Some(_)) => {}
            (None, None) => request.date_by_clock(self.reading),
        }
        requests.recall_refusal(&self.fleet, &mut request)?;
        self.push(request);
        Ok(())
    }

    /// Whether a reading's date names the last open one of its field, which no station's date could. None with none.
    fn is_after_last_reading(&self, request: &Request, requests: &Requests) -> Option<bool> {
        let field = request.reading()?;
        let (open, mut new) = (requests.lock(), self.new.iter());
        let last = (new.rfind(|it| it.reading() == Some(field))).or(open.last_reading(field))?;
        Some(request.envelope.after.contains(&last.digest()))
    }

    fn push(&mut self, request: Request) {
        let name = (request.kind, request.key.clone());
        match *self.places.entry(name).or_insert(self.new.len()) {
            place if place < self.new.len() => self.new[place] = request,
            _ => self.new.push(request),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::store::Store;

    #[test]
    fn only_a_key_that_is_sure_to_be_new_is_dated_by_the_clock() {
        let leaps = [true, false].map(|is_whole| {
            let folder = tempfile::tempdir().unwrap();
            let store = Arc::new(Store::open(folder.path()).unwrap());
            let requests = Requests::open(store.clone()).unwrap();
            let keys = Keys::compared(store, is_whole);
            let reading = serde_json::json!({"next_run": 9, "at": "2027-01-01T00:00:00Z"});
            let reading = serde_json::from_value(reading).ok();
            let mut batch = Batch::new(String::new(), Stamp::default(), reading);
            let message = (Kind::Input, &br#"{"add": 5, "key": "a"}"#[..]);
            (batch.add(message, Origin::default(), &requests, &keys)).unwrap();
            serde_json::json!(batch.new[0])["leap"].as_u64()
        });
        assert_eq!(leaps, [Some(9), None]);
    }

    #[test]
    fn a_repeat_opens_a_request_again_that_was_only_shut_out() {
        let parse = || Request::parse(Kind::Input, br#"{"add": 5, "key": "a"}"#).unwrap();
        let is_opened = ["shut-out", "overflow"].map(|error| {
            let mut first = parse();
            (first.news, first.is_over) = (refusal(error, ""), true);
            let mended = first.mended_by(&parse(), (Stamp::default(), ""), None);
            mended.is_some_and(|it| !it.is_over)
        });
        assert_eq!(is_opened, [true, false]);
    }

    #[test]
    fn a_key_opens_one_request_through_restarts_and_a_bad_message_none() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Arc::new(Store::open(folder.path()).unwrap());
        let start = || Requests::open(open()).unwrap();
        let take = |text: &str| {
            let (store, mut batch) = (open(), Batch::default());
            let requests = Requests::open(store.clone()).unwrap();
            let keys = &Keys::open(store).unwrap();
            batch
                .add(
                    (Kind::Input, text.as_bytes()),
                    Origin::default(),
                    &requests,
                    keys,
                )
                .unwrap();
            requests.take(batch.new).unwrap();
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
            (r#"{"add": 5, "key": "b", "fleet": "x"}"#, "other-fleet"),
            (r#"{"add": 5, "key": "b", "seq": 1}"#, "goes with a `seq`"),
            (
                r##"{"add": 5, "key": "b", "seq": 1, "sender": "#"}"##,
                "letters",
            ),
            ("five", "not JSON"),
            (&" ".repeat(8193), "too-large"),
        ] {
            let answer = take(message).unwrap();
            assert!(answer.contains(words), "{answer}");
        }
        assert_eq!(start().lock().len(), 1);
    }
}
