//! Requests and responses, between hyper's types and the API's.

use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::{Body, Bytes, Incoming};
use hyper::header::{CONTENT_TYPE, HeaderMap};
use quiet_mesh_client::Problem;
use quiet_mesh_core::{Refusal, StoreError};
use serde::Serialize;

pub(super) const MAX_HEAD: usize = 4096;
pub(super) const MAX_BODY: usize = 8192;
pub(super) const MAX_HEADERS: usize = 32;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Request<'a> {
    pub method: &'a str,
    pub path: &'a str,
    pub query: &'a str,
    pub idempotency_key: Option<&'a [u8]>,
    pub body: &'a [u8],
}

#[derive(Debug)]
pub(super) struct Response {
    code: Code,
    content_type: &'static str,
    issued_key: Option<String>,
    body: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Code(pub u16);

/// A response that is not a success.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Failure {
    pub code: Code,
    pub problem: Problem,
}

impl Code {
    const OK: Code = Code(200);
    pub const BAD_REQUEST: Code = Code(400);
    pub const NOT_FOUND: Code = Code(404);
    pub const WRONG_METHOD: Code = Code(405);
    pub const CONFLICT: Code = Code(409);
    pub const TOO_LARGE: Code = Code(413);
    pub const UNPROCESSABLE: Code = Code(422);
    pub const INTERNAL: Code = Code(500);
    pub const UNAVAILABLE: Code = Code(503);

    pub fn because(self, error: &str, message: impl ToString) -> Failure {
        let problem = Problem {
            error: error.to_owned(),
            message: message.to_string(),
            retry: self == Code::UNAVAILABLE,
        };
        Failure {
            code: self,
            problem,
        }
    }
}

/// Reads a request's body, and has `interpret` say what the whole asks for.
pub(super) async fn read<T>(
    request: hyper::Request<Incoming>,
    interpret: impl FnOnce(&Request) -> Result<T, Failure>,
) -> Result<T, Failure> {
    let too_large = || {
        let limit = format!("a request's body is at most {MAX_BODY} bytes");
        Code::TOO_LARGE.because("too-large", limit)
    };
    let (head, body) = request.into_parts();
    if body.size_hint().lower() > MAX_BODY as u64 {
        return Err(too_large());
    }
    let body = match Limited::new(body, MAX_BODY).collect().await {
        Err(error) if error.is::<LengthLimitError>() => return Err(too_large()),
        body => body.map_err(bad_request)?.to_bytes(),
    };
    interpret(&Request {
        method: head.method.as_str(),
        path: head.uri.path(),
        query: head.uri.query().unwrap_or_default(),
        idempotency_key: idempotency_key(&head.headers)?.as_deref(),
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

pub(super) fn bad_request(message: impl ToString) -> Failure {
    Code::BAD_REQUEST.because("bad-request", message)
}

impl Response {
    pub fn text(content_type: &'static str, body: impl Into<Vec<u8>>) -> Self {
        Response {
            code: Code::OK,
            content_type,
            issued_key: None,
            body: body.into(),
        }
    }

    pub fn json(value: &impl Serialize) -> Self {
        let mut body = serde_json::to_vec(value).expect("plain data");
        body.push(b'\n');
        Response::text("application/json", body)
    }

    pub fn with_issued_key(self, issued_key: Option<String>) -> Self {
        Response { issued_key, ..self }
    }

    pub fn into_http(self) -> hyper::Response<Full<Bytes>> {
        let mut head = hyper::Response::builder().status(self.code.0);
        if let Some(key) = self.issued_key {
            head = head.header("Fate-Key", key);
        }
        let head = head.header(CONTENT_TYPE, self.content_type);
        head.body(self.body.into()).expect("a valid head")
    }
}

impl From<Failure> for Response {
    fn from(Failure { code, problem }: Failure) -> Self {
        Response {
            code,
            ..Response::json(&problem)
        }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let (code, error) = match refusal {
            Refusal::NoTimeLock => (Code::UNAVAILABLE, "no-time-lock"),
            Refusal::Busy => (Code::UNAVAILABLE, "busy"),
            Refusal::NotSaved => (Code::UNAVAILABLE, "not-saved"),
            Refusal::NotARover => (Code::CONFLICT, "not-a-rover"),
            Refusal::Unsettled => (Code::CONFLICT, "unsettled"),
            Refusal::KeyReused => (Code::CONFLICT, "key-reused"),
            Refusal::UnknownField { .. } => (Code::UNPROCESSABLE, "unknown-field"),
            Refusal::WrongChange { .. } => (Code::UNPROCESSABLE, "wrong-change"),
            Refusal::Overflow { .. } => (Code::UNPROCESSABLE, "overflow"),
            Refusal::Underflow { .. } => (Code::UNPROCESSABLE, "underflow"),
        };
        code.because(error, refusal)
    }
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Backend(_) => Code::UNAVAILABLE.because("store-unreadable", error),
            _ => Code::INTERNAL.because("store-damaged", error),
        }
    }
}
