//! Requests and responses, between hyper's types and the API's.

use http_body_util::channel::{Channel, Sender};
use http_body_util::{BodyExt, Either, Full, LengthLimitError, Limited};
use hyper::body::{Body, Bytes, Incoming};
use hyper::header::{CONTENT_TYPE, HeaderMap};
use serde::Serialize;

use super::cause::{Cause, Failure, bad_request};
use super::events::Cursor;

pub(super) const MAX_HEAD: usize = 4096;
pub(super) const MAX_BODY: usize = 8192;
/// That of a record in base64, or of the answers to the largest fleet.
const MAX_LONG_BODY: usize = 96 << 10;
pub(super) const MAX_HEADERS: usize = 32;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Request<'a> {
    pub method: &'a str,
    pub path: &'a str,
    pub query: &'a str,
    pub idempotency_key: Option<&'a [u8]>,
    pub last_event_id: Option<&'a str>,
    pub body: &'a [u8],
}

#[derive(Debug)]
pub(super) struct Response {
    code: u16,
    content_type: &'static str,
    header: Option<(&'static str, String)>,
    body: Vec<u8>,
    /// If the body is a stream of events instead, where it starts.
    events: Option<Cursor>,
}

/// A stream of events that is yet to be written.
pub(super) type Feed = (Cursor, Sender<Bytes>);

type ResponseBody = Either<Full<Bytes>, Channel<Bytes>>;

/// Reads a request's body, and has `interpret` say what the whole asks for.
pub(super) async fn read<T>(
    request: hyper::Request<Incoming>,
    interpret: impl FnOnce(&Request) -> Result<T, Failure>,
) -> Result<T, Failure> {
    let is_long = ["/v1/records", "/v1/reports/acknowledgement"].contains(&request.uri().path());
    let most = if is_long { MAX_LONG_BODY } else { MAX_BODY };
    let too_large = || {
        let limit = format!("a request's body is at most {most} bytes");
        Cause::TooLarge.because(limit)
    };
    let (head, body) = request.into_parts();
    if body.size_hint().lower() > most as u64 {
        return Err(too_large());
    }
    let body = match Limited::new(body, most).collect().await {
        Err(error) if error.is::<LengthLimitError>() => return Err(too_large()),
        body => body.map_err(bad_request)?.to_bytes(),
    };
    interpret(&Request {
        method: head.method.as_str(),
        path: head.uri.path(),
        query: head.uri.query().unwrap_or_default(),
        idempotency_key: idempotency_key(&head.headers)?.as_deref(),
        last_event_id: (head.headers.get("Last-Event-ID")).map(|it| it.to_str().unwrap_or("?")),
        body: &body,
    })
}

/// The standard has the key as a quoted string. Many clients send it bare.
fn idempotency_key(headers: &HeaderMap) -> Result<Option<Vec<u8>>, Failure> {
    let given = Vec::from_iter(headers.get_all("Idempotency-Key"));
    match given[..] {
        [] => Ok(None),
        [quoted] if quoted.as_bytes().starts_with(b"\"") => {
            let item = sfv::Parser::new(quoted.as_bytes()).parse::<sfv::Item>();
            let item = item.map_err(|error| bad_request(format!("`Idempotency-Key`: {error}")))?;
            Ok(item.bare_item.as_string().map(|key| key.as_str().into()))
        }
        [bare] => Ok(Some(bare.as_bytes().into())),
        _ => Err(bad_request("`Idempotency-Key` is given twice")),
    }
}

impl Response {
    pub fn text(content_type: &'static str, body: impl Into<Vec<u8>>) -> Self {
        Response {
            code: 200,
            content_type,
            header: None,
            body: body.into(),
            events: None,
        }
    }

    pub fn events(from: Cursor) -> Self {
        Response {
            events: Some(from),
            ..Response::text("text/event-stream", "")
        }
    }

    pub fn json(value: &impl Serialize) -> Self {
        let mut body = serde_json::to_vec(value).expect("plain data");
        body.push(b'\n');
        Response::text("application/json", body)
    }

    pub fn with_header(self, name: &'static str, value: Option<String>) -> Self {
        let header = value.map(|value| (name, value));
        Response { header, ..self }
    }

    pub fn into_http(self) -> (hyper::Response<ResponseBody>, Option<Feed>) {
        let mut head = hyper::Response::builder().status(self.code);
        if let Some((name, value)) = self.header {
            head = head.header(name, value);
        }
        let head = head.header(CONTENT_TYPE, self.content_type);
        let (body, feed) = match self.events {
            None => (Either::Left(self.body.into()), None),
            Some(from) => {
                let (sender, body) = Channel::new(1);
                (Either::Right(body), Some((from, sender)))
            }
        };
        (head.body(body).expect("a valid head"), feed)
    }
}

impl From<Failure> for Response {
    fn from(failure: Failure) -> Self {
        let response = Response::json(&failure.problem).with_header("Allow", failure.allow);
        Response {
            code: failure.code,
            ..response
        }
    }
}
