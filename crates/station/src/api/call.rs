//! What a request asks for.

use std::time::Duration;

use quiet_mesh_client::{
    MAX_WAIT_S, NewCondition, NewOrder, NewRecord, Settlement, Submission, Total,
};
use quiet_mesh_core::reports::{Acknowledgement, Position};
use quiet_mesh_core::{Input, OrderId, Receipt, Run};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};

use super::cause::{Cause, Failure, bad_request};
use super::events::Cursor;
use super::http::Request;

pub(super) const MAX_KEY_BYTES: usize = 256;

/// Every method and path.
pub(super) const ROUTES: [(&str, &str); 26] = [
    ("POST", "/v1/total"),
    ("POST", "/v1/inputs"),
    ("GET", "/v1/fate"),
    ("GET", "/v1/keys"),
    ("GET", "/v1/dropped"),
    ("POST", "/v1/dropped"),
    ("POST", "/v1/orders"),
    ("GET", "/v1/orders/{id}"),
    ("DELETE", "/v1/orders/{id}"),
    ("POST", "/v1/records"),
    ("GET", "/v1/records"),
    ("POST", "/v1/condition"),
    ("GET", "/v1/reports"),
    ("POST", "/v1/reports/acknowledgement"),
    ("GET", "/v1/events"),
    ("GET", "/v1/runs"),
    ("GET", "/v1/runs/{run}"),
    ("GET", "/v1/status"),
    ("GET", "/v1/roster"),
    ("GET", "/v1/fence"),
    ("GET", "/v1/map"),
    ("GET", "/v1/batteries"),
    ("GET", "/v1/rows"),
    ("POST", "/v1/reload"),
    ("GET", "/metrics"),
    ("GET", "/openapi.json"),
];

#[derive(Debug, PartialEq)]
pub(super) enum Call {
    Total(Total, Duration),
    Submit(Input),
    Fate(FateQuery),
    Keys(KeysQuery),
    Dropped(PageQuery),
    Settle(Settlement),
    Order(NewOrder),
    OrderFate(OrderId, Duration),
    Withdraw(OrderId),
    Record(String, Vec<u8>, Duration),
    RecordFate(RecordQuery),
    Condition(Option<Position>, Option<u8>),
    Windows(WindowQuery),
    Acknowledge(Acknowledgement),
    Events(Option<Cursor>),
    Page(PageQuery),
    Run(WhichRun, Duration),
    Status,
    Roster,
    Fence,
    Map,
    Batteries,
    Rows,
    Reload,
    Metrics,
    OpenApi,
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct KeysQuery {
    #[serde(default)]
    pub run: Run,
    #[serde(default)]
    pub epoch: u32,
    pub before: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WhichRun {
    Number(Run),
    Latest,
    Next,
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FateQuery {
    pub receipt: Option<Receipt>,
    pub first_run: Option<Run>,
    pub key: Option<String>,
    #[serde(default)]
    pub known_exclusions: usize,
    #[serde(default, deserialize_with = "seconds")]
    pub wait: Duration,
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PageQuery {
    #[serde(default)]
    pub from: Run,
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RecordQuery {
    pub key: String,
    #[serde(default, deserialize_with = "seconds")]
    pub wait: Duration,
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct WindowQuery {
    #[serde(default)]
    pub from: Run,
    #[serde(default, deserialize_with = "seconds")]
    pub wait: Duration,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WaitQuery {
    #[serde(default, deserialize_with = "seconds")]
    wait: Duration,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EventQuery {
    from: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoQuery {}

impl Call {
    pub fn of(request: &Request) -> Result<Self, Failure> {
        let (path, last) = match request.path.rsplit_once('/') {
            Some(("/v1/runs", run)) => ("/v1/runs/{run}", run),
            Some(("/v1/orders", id)) => ("/v1/orders/{id}", id),
            _ => (request.path, ""),
        };
        let methods = Vec::from_iter(ROUTES.iter().filter(|it| it.1 == path).map(|it| it.0));
        if methods.is_empty() {
            let message = format!("there is no {path:?}: /openapi.json lists the paths");
            return Err(Cause::NotFound.because(message));
        } else if !methods.contains(&request.method) {
            let methods = methods.join(", ");
            return Err(Failure {
                allow: Some(methods.clone()),
                ..Cause::WrongMethod.because(format!("{path} takes {methods}"))
            });
        }
        let plain = |call| query(request).map(|NoQuery {}| call);
        let wait = || query(request).map(|WaitQuery { wait }| wait);
        match path {
            "/v1/runs/{run}" => Ok(Call::Run(which(last)?, wait()?)),
            "/v1/orders" => plain(Call::Order(order(request)?)),
            "/v1/orders/{id}" if request.method == "DELETE" => {
                plain(Call::Withdraw(order_id(last)?))
            }
            "/v1/events" => cursor(request).map(Call::Events),
            "/v1/orders/{id}" => Ok(Call::OrderFate(order_id(last)?, wait()?)),
            "/v1/total" => Ok(Call::Total(body(request, r#"{"total": 125}"#)?, wait()?)),
            "/v1/inputs" => plain(Call::Submit(input(request)?)),
            "/v1/records" if request.method == "GET" => query(request).map(Call::RecordFate),
            "/v1/records" => record(request, wait()?),
            "/v1/condition" => plain(condition(request)?),
            "/v1/reports" => query(request).map(Call::Windows),
            "/v1/reports/acknowledgement" => {
                plain(Call::Acknowledge(body(request, "a gateway makes")?))
            }
            "/v1/fate" => query(request).map(Call::Fate),
            "/v1/keys" => query(request).map(Call::Keys),
            "/v1/dropped" if request.method == "GET" => query(request).map(Call::Dropped),
            "/v1/dropped" => plain(Call::Settle(body(request, r#"{"dismiss": [7]}"#)?)),
            "/v1/runs" => query(request).map(Call::Page),
            "/v1/status" => plain(Call::Status),
            "/v1/roster" => plain(Call::Roster),
            "/v1/fence" => plain(Call::Fence),
            "/v1/map" => plain(Call::Map),
            "/v1/batteries" => plain(Call::Batteries),
            "/v1/rows" => plain(Call::Rows),
            "/v1/reload" => plain(Call::Reload),
            "/metrics" => plain(Call::Metrics),
            _ => plain(Call::OpenApi),
        }
    }
}

fn which(run: &str) -> Result<WhichRun, Failure> {
    match run {
        "latest" => Ok(WhichRun::Latest),
        "next" => Ok(WhichRun::Next),
        number => number.parse().map(WhichRun::Number).map_err(|_| {
            bad_request(format!(
                "`run` is {number:?}, not a number, `latest` or `next`"
            ))
        }),
    }
}

/// A client that reconnects by itself repeats its first query, and adds the header.
fn cursor(request: &Request) -> Result<Option<Cursor>, Failure> {
    let EventQuery { from } = query(request)?;
    let parse = |text: &str| {
        (text.parse()).map_err(|_| bad_request(format!("{text:?} is not a run or an event's id")))
    };
    (request.last_event_id.or(from.as_deref()).map(parse)).transpose()
}

fn input(request: &Request) -> Result<Input, Failure> {
    let mut submission: Submission = body(request, r#"{"add": 5}"#)?;
    submission.key = key(request, submission.key)?;
    Input::try_from(&submission).map_err(bad_request)
}

fn order(request: &Request) -> Result<NewOrder, Failure> {
    let mut order: NewOrder = body(request, r#"{"text": "return to camp"}"#)?;
    order.key = key(request, order.key)?;
    Ok(order)
}

fn record(request: &Request, wait: Duration) -> Result<Call, Failure> {
    let record: NewRecord = body(request, r#"{"key": "sample-17", "data": "aGVsbG8="}"#)?;
    let key = key(request, record.key)?.ok_or_else(|| bad_request("a record needs a `key`"))?;
    Ok(Call::Record(key, record.data, wait))
}

fn condition(request: &Request) -> Result<Call, Failure> {
    let it: NewCondition = body(request, r#"{"lat": 36.1, "lon": -112.1, "battery": 80}"#)?;
    let position = match [it.lat, it.lon, it.x_m, it.y_m] {
        [None, None, None, None] if it.battery.is_some() => None,
        [Some(lat), Some(lon), None, None] if lat.abs() <= 90.0 && lon.abs() <= 180.0 => {
            Some(Position::Degrees { lat, lon })
        }
        [None, None, Some(x_m), Some(y_m)] if x_m.abs().max(y_m.abs()) <= 2e7 => {
            Some(Position::Metres { x_m, y_m })
        }
        _ => {
            return Err(bad_request(
                "give a `battery`, or `lat` and `lon` within 90 and 180 degrees, or `x_m` and `y_m` within 20,000 km",
            ));
        }
    };
    match it.battery {
        Some(101..) => Err(bad_request("`battery` must be from 0 to 100")),
        battery => Ok(Call::Condition(position, battery)),
    }
}

fn order_id(id: &str) -> Result<OrderId, Failure> {
    (id.parse()).map_err(|_| bad_request(format!("`id` is {id:?}, not an order's 16 hex digits")))
}

fn body<T: DeserializeOwned>(request: &Request, example: &str) -> Result<T, Failure> {
    // Windows tools put a byte-order mark before a file's JSON.
    let body = (request.body.strip_prefix("\u{feff}".as_bytes())).unwrap_or(request.body);
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(bad_request(format!(
            "the body must be JSON, such as {example}"
        )));
    }
    let mut json = serde_json::Deserializer::from_slice(body);
    let value = named("the body", &mut json)?;
    (json.end()).map_err(|error| bad_request(format!("the body: {error}")))?;
    Ok(value)
}

/// The key in the body or the header.
fn key(request: &Request, in_body: Option<String>) -> Result<Option<String>, Failure> {
    let header = request.idempotency_key.map(str::from_utf8).transpose();
    let header = header.map_err(|_| bad_request("`Idempotency-Key` is not UTF-8"))?;
    let key = match (in_body, header) {
        (Some(key), Some(header)) if key != header => {
            return Err(bad_request("`key` and `Idempotency-Key` differ"));
        }
        (key, header) => key.or(header.map(str::to_owned)),
    };
    if (key.as_ref()).is_some_and(|key| !(1..=MAX_KEY_BYTES).contains(&key.len())) {
        return Err(bad_request(format!(
            "`key` must be 1 to {MAX_KEY_BYTES} bytes"
        )));
    }
    Ok(key)
}

fn query<T: DeserializeOwned>(request: &Request) -> Result<T, Failure> {
    let pairs = form_urlencoded::parse(request.query.as_bytes());
    named("the query", serde_urlencoded::Deserializer::new(pairs))
}

/// Deserializes, and names the field at fault.
fn named<'a, T: Deserialize<'a>>(whole: &str, from: impl Deserializer<'a>) -> Result<T, Failure> {
    serde_path_to_error::deserialize(from).map_err(|error| match &*error.path().to_string() {
        "." | "?" => bad_request(format!("{whole}: {}", error.inner())),
        field => bad_request(format!("`{field}`: {}", error.inner())),
    })
}

fn seconds<'a, D: Deserializer<'a>>(from: D) -> Result<Duration, D::Error> {
    let wait = Duration::try_from_secs_f64(f64::deserialize(from)?).ok();
    let wait = wait.filter(|&wait| wait <= Duration::from_secs(MAX_WAIT_S));
    wait.ok_or_else(|| serde::de::Error::custom(format!("expected 0 to {MAX_WAIT_S} seconds")))
}
