//! Requests from bytes, and responses to bytes.

use quiet_mesh_client::Problem;
use quiet_mesh_core::{Refusal, StoreError};
use serde::Serialize;

pub(super) const MAX_HEAD: usize = 4096;
pub(super) const MAX_BODY: usize = 2048;
const MAX_HEADERS: usize = 32;

pub(super) const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Request<'a> {
    pub method: &'a str,
    pub path: &'a str,
    pub query: &'a str,
    pub idempotency_key: Option<&'a [u8]>,
    pub body: &'a [u8],
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Parsed<'a> {
    Whole(Request<'a>),
    Partial { expects_continue: bool },
}

#[derive(Debug)]
pub(super) struct Response {
    code: Code,
    content_type: &'static str,
    issued_key: Option<String>,
    body: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Code(pub u16, &'static str);

/// A response that is not a success.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Failure {
    pub code: Code,
    pub problem: Problem,
}

impl Code {
    const OK: Code = Code(200, "OK");
    pub const BAD_REQUEST: Code = Code(400, "Bad Request");
    pub const NOT_FOUND: Code = Code(404, "Not Found");
    pub const WRONG_METHOD: Code = Code(405, "Method Not Allowed");
    pub const TIMEOUT: Code = Code(408, "Request Timeout");
    pub const CONFLICT: Code = Code(409, "Conflict");
    pub const LENGTH_REQUIRED: Code = Code(411, "Length Required");
    pub const TOO_LARGE: Code = Code(413, "Content Too Large");
    pub const UNPROCESSABLE: Code = Code(422, "Unprocessable Content");
    pub const HEAD_TOO_LARGE: Code = Code(431, "Request Header Fields Too Large");
    pub const INTERNAL: Code = Code(500, "Internal Server Error");
    pub const UNAVAILABLE: Code = Code(503, "Service Unavailable");

    pub fn because(self, error: &str, message: impl ToString) -> Failure {
        let problem = Problem {
            error: error.to_owned(),
            message: message.to_string(),
            retry: matches!(self, Code::UNAVAILABLE | Code::TIMEOUT),
        };
        Failure {
            code: self,
            problem,
        }
    }
}

/// Parses what has arrived. A request that is going to be too large fails at once.
pub(super) fn parse(bytes: &[u8]) -> Result<Parsed<'_>, Failure> {
    let head_too_large = || {
        let limit = format!("a request's head is at most {MAX_HEAD} bytes and {MAX_HEADERS} lines");
        Code::HEAD_TOO_LARGE.because("too-large", limit)
    };
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut head = httparse::Request::new(&mut headers);
    let head_len = match head.parse(&bytes[..bytes.len().min(MAX_HEAD)]) {
        Ok(httparse::Status::Complete(len)) => len,
        Ok(httparse::Status::Partial) if bytes.len() < MAX_HEAD => {
            let expects_continue = false;
            return Ok(Parsed::Partial { expects_continue });
        }
        Ok(_) | Err(httparse::Error::TooManyHeaders) => return Err(head_too_large()),
        Err(error) => return Err(bad_request(format!("this is not HTTP: {error}"))),
    };
    let header = |name: &str| {
        let mut found = (head.headers.iter()).filter(|it| it.name.eq_ignore_ascii_case(name));
        match (found.next(), found.next()) {
            (_, Some(_)) => Err(bad_request(format!("`{name}` is given twice"))),
            (only, None) => Ok(only.map(|header| header.value)),
        }
    };
    if header("Transfer-Encoding")?.is_some() {
        let message = "send the body with a `Content-Length`, not in chunks";
        return Err(Code::LENGTH_REQUIRED.because("bad-request", message));
    }
    let length = header("Content-Length")?.map_or(Ok(0), body_length)?;
    let Some(body) = bytes[head_len..].get(..length) else {
        let expects_continue = header("Expect")?.is_some();
        return Ok(Parsed::Partial { expects_continue });
    };
    let target = head.path.unwrap_or_default();
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    Ok(Parsed::Whole(Request {
        method: head.method.unwrap_or_default(),
        path,
        query,
        idempotency_key: header("Idempotency-Key")?,
        body,
    }))
}

fn body_length(digits: &[u8]) -> Result<usize, Failure> {
    if digits.is_empty() || !digits.iter().all(u8::is_ascii_digit) {
        return Err(bad_request("`Content-Length` is not a number"));
    }
    let length = String::from_utf8_lossy(digits).parse().ok();
    length.filter(|&length| length <= MAX_BODY).ok_or_else(|| {
        let limit = format!("a request's body is at most {MAX_BODY} bytes");
        Code::TOO_LARGE.because("too-large", limit)
    })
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

    pub fn into_bytes(self) -> Vec<u8> {
        let Code(code, reason) = self.code;
        let key = self.issued_key.map(|key| format!("Fate-Key: {key}\r\n"));
        let head = format!(
            "HTTP/1.1 {code} {reason}\r\nContent-Type: {}\r\nContent-Length: {}\r\n\
             {}Connection: close\r\n\r\n",
            self.content_type,
            self.body.len(),
            key.unwrap_or_default()
        );
        [head.as_bytes(), &self.body].concat()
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
            Refusal::KeyReused => (Code::CONFLICT, "key-reused"),
            Refusal::UnknownField { .. } => (Code::UNPROCESSABLE, "unknown-field"),
            Refusal::WrongChange { .. } => (Code::UNPROCESSABLE, "wrong-change"),
            Refusal::Overflow { .. } => (Code::UNPROCESSABLE, "overflow"),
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
