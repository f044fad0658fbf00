//! Seeded fuzzing of the calls, and their agreement with the OpenAPI description.

use std::collections::BTreeSet;

use rand::prelude::*;
use serde_json::Value;
use strum::VariantArray;

use super::OPENAPI;
use super::call::{Call, MAX_KEY_BYTES, ROUTES};
use super::cause::Cause;
use super::http::Request;

const SEEDS: [(&str, &str); 8] = [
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
    ("GET /v1/events?from=7-1f", ""),
    ("GET /v1/status", ""),
    ("POST /v1/reload", ""),
];

#[rustfmt::skip]
const SPLICES: [&str; 13] = [
    "\r\n", "\0", "-1", "1e999", "NaN", "%", "%ff", "&", "\u{feff}", "\\ud800", "null",
    "99999999999999999999", "[[[[[[[[",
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

#[test]
fn any_request_is_a_call_or_gets_a_refusal() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut codes = BTreeSet::new();
    for _ in 0..100_000 {
        let (line, body) = SEEDS.choose(&mut rng).unwrap();
        let mut parts = [line, body].map(|part| part.as_bytes().to_vec());
        for _ in 0..rng.random_range(0..3) {
            mutate(parts.choose_mut(&mut rng).unwrap(), &mut rng);
        }
        let line = String::from_utf8_lossy(&parts[0]);
        let (method, target) = line.split_once(' ').unwrap_or_default();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let call = Call::of(&Request {
            method,
            path,
            query,
            idempotency_key: None,
            last_event_id: None,
            body: &parts[1],
        });
        codes.insert(call.as_ref().map_or_else(|failure| failure.code, |_| 200));
        if let Ok(Call::Submit(input)) = call {
            assert!(input.key.is_none_or(|key| key.len() <= MAX_KEY_BYTES));
        }
    }
    assert_eq!(Vec::from_iter(codes), [200, 400, 404, 405]);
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

#[test]
fn the_description_has_every_error_under_its_code() {
    let description: Value = serde_json::from_str(OPENAPI).unwrap();
    let names = Vec::from_iter(Cause::VARIANTS.iter().map(Cause::to_string));
    let components = &description["components"];
    let listed = &components["schemas"]["Problem"]["properties"]["error"]["enum"];
    assert_eq!(*listed, Value::from(names));
    for cause in Cause::VARIANTS {
        let response = &components["responses"][format!("Status{}", cause.code())];
        let text = response["description"].as_str().unwrap();
        assert!(text.contains(&format!("`{cause}`")), "{cause}");
    }
}
