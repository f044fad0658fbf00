//! Seeded fuzzing of the request parser, and its agreement with the OpenAPI description.

use std::collections::BTreeSet;

use rand::prelude::*;
use serde_json::Value;

use super::OPENAPI;
use super::call::{Call, MAX_KEY_BYTES, ROUTES};
use super::http::{self, Failure, MAX_BODY, MAX_HEAD, Parsed, Response};

const SEEDS: [(&str, &str); 7] = [
    ("POST /v1/inputs", r#"{"add":5,"key":"sample-17"}"#),
    (
        "POST /v1/inputs",
        r#"{"field":"priority","set":4294967295}"#,
    ),
    (
        "GET /v1/fate?first_run=3&key=a%20b&known_exclusions=1&wait=1.5",
        "",
    ),
    ("GET /v1/runs/18446744073709551615?wait=86400", ""),
    ("GET /v1/runs?from=7", ""),
    ("GET /v1/status", ""),
    ("POST /v1/reload", ""),
];

#[rustfmt::skip]
const SPLICES: [&str; 18] = [
    "\r\n", "\r\n\r\n", "\0", "-1", "1e999", "NaN", "%", "%ff", "&", "\u{feff}", "\\ud800", "null",
    "99999999999999999999", "[[[[[[[[", "Content-Length: 2049\r\n", "Expect: 100-continue\r\n",
    "Transfer-Encoding: chunked\r\n", "Idempotency-Key: \u{e9}\r\n",
];

fn mutate(bytes: &mut Vec<u8>, rng: &mut StdRng) {
    let at = rng.random_range(0..=bytes.len());
    let to = bytes.len().min(at + rng.random_range(0..6));
    let new = match rng.random_range(0..20) {
        0 => bytes[at..to].repeat(rng.random_range(0..3000)),
        1..8 => SPLICES.choose(rng).unwrap().as_bytes().to_vec(),
        8..14 => vec![rng.random()],
        _ => Vec::new(),
    };
    bytes.splice(at..to, new);
}

fn request(rng: &mut StdRng) -> Vec<u8> {
    let (line, body) = SEEDS.choose(rng).unwrap();
    let mut body = body.as_bytes().to_vec();
    if rng.random() {
        mutate(&mut body, rng);
    }
    let head = format!(
        "{line} HTTP/1.1\r\nHost: s\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let mut bytes = [head.as_bytes(), &body].concat();
    for _ in 0..rng.random_range(0..3) {
        mutate(&mut bytes, rng);
    }
    bytes
}

fn decide(bytes: &[u8]) -> Option<Result<Call, Failure>> {
    match http::parse(bytes) {
        Ok(Parsed::Whole(request)) => Some(Call::of(&request)),
        Ok(Parsed::Partial { .. }) => None,
        Err(failure) => Some(Err(failure)),
    }
}

#[test]
fn any_bytes_get_a_bounded_answer_that_no_split_changes() {
    let cases = std::env::var("FUZZ_CASES").map_or(100_000, |it| it.parse().unwrap());
    let mut rng = StdRng::seed_from_u64(1);
    let mut codes = BTreeSet::new();
    for _ in 0..cases {
        let bytes = request(&mut rng);
        let shown = || bytes.escape_ascii().to_string();
        let whole = decide(&bytes);
        if let Some(early) = decide(&bytes[..rng.random_range(0..=bytes.len())]) {
            let whole = whole.as_ref().map(|it| it.as_ref().ok());
            assert_eq!(Some(early.as_ref().ok()), whole, "{}", shown());
        }
        match whole {
            None => assert!(bytes.len() < MAX_HEAD + MAX_BODY, "{}", shown()),
            Some(Ok(call)) => {
                codes.insert(200);
                if let Call::Submit(input) = call {
                    assert!(input.key.is_none_or(|key| key.len() <= MAX_KEY_BYTES));
                }
            }
            Some(Err(failure)) => {
                codes.insert(failure.code.0);
                assert!(Response::from(failure).into_bytes().len() < 64 << 10);
            }
        }
    }
    assert_eq!(Vec::from_iter(codes), [200, 400, 404, 405, 411, 413, 431]);
}

#[test]
fn the_description_has_every_route_and_no_other() {
    let description: Value = serde_json::from_str(OPENAPI).unwrap();
    let mut described = BTreeSet::new();
    for (path, methods) in description["paths"].as_object().unwrap() {
        let methods = methods.as_object().unwrap().keys();
        described.extend(methods.map(|method| (method.to_uppercase(), &**path)));
    }
    let served = ROUTES.map(|(method, path)| (method.to_owned(), path));
    assert_eq!(described, served.into());
}
