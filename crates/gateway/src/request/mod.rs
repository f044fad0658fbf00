//! One input or order, from its message to its last answer.

mod dating;
mod sending;

use std::time::{Duration, Instant};

use quiet_mesh_client::{
    Delivery, Fate, NewOrder, OrderId, Run, StationId, Submission, Timestamp, Total,
};
use quiet_mesh_core::{Input, Receipt, Stamp};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::clock::Reading;
use crate::message::{Envelope, Fields};

/// The station's own limits.
pub(crate) const MAX_BYTES: usize = 8192;
const MAX_KEY_BYTES: usize = 256;

/// A refusal's message may quote the request.
const MAX_MESSAGE_CHARS: usize = 400;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// This refusal is no verdict on a request, which other hardware with the id may have, or this may take later.
const SHUT_OUT: &str = "shut-out";

pub(crate) const WITHDRAWN: &str = "withdrawn";

/// The error of an `unknown` that its sender can mend with a date.
const UNDATED: &str = "undated";

/// Such an answer is final only after this, so that a sender that repeats until then does mend it.
const REPEAT_PATIENCE: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Kind {
    Input,
    Order,
    /// It comes as an input, and needs neither a key nor a date.
    Total,
}

impl Kind {
    pub const ALL: [Kind; 3] = [Kind::Input, Kind::Order, Kind::Total];
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Body {
    Input(Submission),
    Order(NewOrder),
    Total(Total),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Request {
    /// Its place among the open requests. Readings and corrections depend on their order.
    pub place: u64,
    pub kind: Kind,
    pub key: String,
    pub body: Body,
    /// Its `fate` and the fields that go with that.
    pub news: Value,
    pub is_over: bool,
    /// An input's, once it has been sent.
    delivery: Option<Delivery>,
    /// An order's id while the station holds it, and its `given` from then on.
    order: (Option<OrderId>, Option<u64>),
    /// Its `place` among the orders with that `given`, and whether it is being withdrawn. A lost log forgets both.
    #[serde(default)]
    order_place: Option<u32>,
    #[serde(default)]
    is_withdrawn: bool,
    /// No gateway can have sent it earlier than this.
    #[serde(default)]
    pub since: Option<Stamp>,
    /// The earliest that a correction can have been published.
    #[serde(default)]
    date: Option<Stamp>,
    /// The station's own date of that time, which also names the season.
    #[serde(default)]
    season_date: Option<Receipt>,
    /// It was first published after a date of this run. For a correction, that is its sender's own.
    #[serde(default)]
    not_before: Run,
    /// No earlier season can count the additions that waited ahead of a correction, and cover it.
    #[serde(default)]
    covered_in: Option<u32>,
    /// When it came, if it had no date and its key may have been sent before. Until the station takes it.
    #[serde(default)]
    undated_at: Option<Stamp>,
    /// How often a repeat has taken its place in this process.
    #[serde(skip)]
    pub edition: u32,
    /// Since when it awaits such a repeat.
    #[serde(skip)]
    asked_at: Option<Instant>,
    #[serde(skip)]
    pub envelope: Envelope,
    /// The later run that the station's unproven clock had as the next, when an addition's key was new.
    #[serde(default)]
    leap: Option<Run>,
    /// When an order was taken, and the last reading of the station's clock before that.
    #[serde(default)]
    taken: Option<(Timestamp, Reading)>,
    /// Whether another state of the gateway may have sent it, and this one has not since.
    #[serde(skip)]
    is_loaded: bool,
    /// Whether it is a correction whose message had no date.
    #[serde(default)]
    is_bare_correction: bool,
    /// The station's clock when it came to this process, if it was in doubt.
    #[serde(skip)]
    arrival: Option<Reading>,
    /// Whether it was refused as shut out, and is only tried again for a repeat.
    #[serde(skip)]
    was_shut_out: bool,
    /// Until it has been [heeded](Self::heed_sender).
    #[serde(skip)]
    first: First,
}

/// What a message says of its key's first sending, which another gateway may have taken.
#[derive(Clone, Debug, Default, PartialEq)]
struct First {
    since: Option<Stamp>,
    /// Whether there may have been one before that.
    is_unsure: bool,
    date: Option<Box<Receipt>>,
    given: Option<Run>,
    place: Option<u32>,
    is_withdrawn: bool,
}

impl Body {
    /// Leaves what every sending has in common.
    fn take_first(&mut self) -> First {
        let mut first = First::default();
        match self {
            Body::Input(it) => {
                let epoch = it.epoch.take().unwrap_or(0);
                first.since = it.unanswered.take().map(|run| Stamp { epoch, run });
                (first.date, it.first_date) = (it.date.take(), false);
                first.is_unsure = std::mem::take(&mut it.unsure);
            }
            Body::Order(it) => {
                (first.given, first.place) = (it.given.take(), it.place.take());
                (first.is_withdrawn, it.first) = (std::mem::take(&mut it.withdrawn), false);
            }
            Body::Total(_) => {}
        }
        first
    }
}

/// What a sender is told. It repeats the request, since two can come with one key.
#[derive(Debug)]
pub(crate) struct Answer(Value);

pub(crate) fn refusal(error: &str, message: &str) -> Value {
    let message = match message.char_indices().nth(MAX_MESSAGE_CHARS) {
        Some((end, _)) => format!("{}…", &message[..end]),
        None => message.to_owned(),
    };
    json!({"fate": "refused", "error": error, "message": message})
}

impl Answer {
    fn new(kind: Kind, request: Value, mut news: Value, is_final: bool) -> Self {
        let key = request["key"]
            .as_str()
            .filter(|it| it.len() <= MAX_BYTES / 8);
        (news["kind"], news["key"]) = (json!(kind), json!(key));
        (news["request"], news["final"]) = (request, is_final.into());
        Answer(news)
    }

    /// Its text, without the request if there is no `room` for that.
    pub fn within(mut self, room: usize) -> String {
        let whole = self.0.to_string();
        if whole.len() <= room {
            return whole;
        }
        self.0["request"] = Value::Null;
        self.0.to_string()
    }
}

impl Request {
    /// The request in a message, or the answer that refuses it.
    pub fn parse(kind: Kind, message: &[u8]) -> Result<Self, Answer> {
        let refuse = |json, error, why: String| Answer::new(kind, json, refusal(error, &why), true);
        if message.len() > MAX_BYTES {
            let why = format!("a message has at most {MAX_BYTES} bytes");
            return Err(refuse(Value::Null, "too-large", why));
        }
        let message = message.strip_prefix(BYTE_ORDER_MARK).unwrap_or(message);
        let json: Value = serde_json::from_slice(message)
            .map_err(|it| refuse(Value::Null, "bad-request", format!("it is not JSON: {it}")))?;
        let is_total = kind == Kind::Input && json.get("total").is_some();
        let kind = if is_total { Kind::Total } else { kind };
        let bad = |why: String| Answer::new(kind, json.clone(), refusal("bad-request", &why), true);
        let key = json["key"]
            .as_str()
            .filter(|it| (1..=MAX_KEY_BYTES).contains(&it.len()));
        if key.is_none() && !is_total {
            return Err(bad(format!(
                "MQTT can deliver a message twice, so each needs a `key`: a text of 1 to {MAX_KEY_BYTES} bytes"
            )));
        }
        let fields: Fields = serde_json::from_slice(message).map_err(|it| bad(it.to_string()))?;
        let body = match kind {
            Kind::Input => fields.body().map(Body::Input),
            Kind::Order => fields.body().map(Body::Order),
            Kind::Total => fields.body().map(Body::Total),
        };
        let (mut body, envelope) = (body.map_err(bad)?, fields.envelope().map_err(bad)?);
        let own = ["replaces", "receipt"];
        if let Some(field) = own.iter().find(|it| !json[it].is_null()) {
            return Err(bad(format!(
                "the gateway does the resending: leave out `{field}`"
            )));
        }
        if let Body::Input(submission) = &mut body {
            *submission = (&Input::try_from(&*submission).map_err(bad)?).into();
        }
        if let Body::Total(total) = &mut body {
            total.field.get_or_insert(Input::add(0).field);
        }
        Ok(Request {
            place: 0,
            kind,
            key: key.map_or_else(|| json!(body).to_string(), str::to_owned),
            first: body.take_first(),
            body,
            news: json!({"fate": "queued"}),
            is_over: false,
            delivery: None,
            order: (None, None),
            order_place: None,
            is_withdrawn: false,
            since: None,
            date: None,
            leap: None,
            taken: None,
            season_date: None,
            not_before: 0,
            covered_in: None,
            undated_at: None,
            edition: 0,
            asked_at: None,
            envelope,
            is_loaded: false,
            is_bare_correction: false,
            was_shut_out: false,
            arrival: None,
        })
    }

    pub fn total(&self) -> Option<&Total> {
        match &self.body {
            Body::Total(total) => Some(total),
            _ => None,
        }
    }

    /// What it adds to a tally.
    fn amount(&self) -> i64 {
        self.submission().and_then(|it| it.add).unwrap_or(0)
    }

    pub fn field(&self) -> Option<&str> {
        self.submission()?.field.as_deref()
    }

    /// It comes from the store. If that is a backup, it has been sent since, perhaps more than once.
    pub fn load(&mut self) {
        self.is_loaded = true;
        // The process that asked for a repeat may have died before its sender heard that.
        let has_asked = self.undated_at.is_some() && self.news["error"] == UNDATED;
        self.asked_at = (self.is_over && has_asked).then(Instant::now);
    }

    /// Whether it has no trace of a sending.
    pub fn has_no_sending(&self) -> bool {
        self.is_unsent() && !self.is_over && !self.is_lost() && !self.may_have_been_sent()
    }

    /// Its sender has been told that it is refused for good, with this `error`.
    pub fn refuse_again(&mut self, error: &str) {
        let why = "the station has refused this key before: use a new one";
        self.news = match error {
            WITHDRAWN => json!({"fate": WITHDRAWN, "id": OrderId::of_key(&self.key)}),
            _ => refusal(error, why),
        };
        self.is_over = true;
    }

    pub fn answer(&self) -> Answer {
        self.answer_with(self.news.clone(), self.is_final())
    }

    pub fn is_final(&self) -> bool {
        let awaits_repeat = self
            .asked_at
            .is_some_and(|it| it.elapsed() < REPEAT_PATIENCE);
        self.is_over && !awaits_repeat || self.is_stranded()
    }

    /// Whether its answer is still the one that was `told`.
    pub fn was_told(&self, (news, is_final): &(Value, bool)) -> bool {
        self.news == *news && self.is_final() == *is_final
    }

    /// Whether it is open at hardware that is shut out. It goes on only if an epoch takes that back.
    pub fn is_stranded(&self) -> bool {
        !self.is_over && self.news["error"] == SHUT_OUT
    }

    pub fn answer_with(&self, news: Value, is_final: bool) -> Answer {
        Answer::new(self.kind, json!(self.body), news, is_final)
    }

    fn submission(&self) -> Option<&Submission> {
        match &self.body {
            Body::Input(submission) => Some(submission),
            Body::Order(_) | Body::Total(_) => None,
        }
    }

    pub fn is_correction(&self) -> bool {
        self.submission()
            .and_then(|it| it.add)
            .is_some_and(i64::is_negative)
    }

    /// The field that it sets, if it is a reading.
    pub fn reading(&self) -> Option<&str> {
        self.submission()
            .filter(|it| it.add.is_none())?
            .field
            .as_deref()
    }

    fn may_have_been_sent(&self) -> bool {
        self.given().is_some()
            || (self.delivery.as_ref()).is_some_and(|it| it.submission().unanswered.is_some())
    }

    /// An order's addressee and id, while the station offers it.
    pub fn offered(&self) -> Option<(StationId, OrderId)> {
        match &self.body {
            Body::Order(order) if !self.is_withdrawn => order.to.zip(self.order.0),
            _ => None,
        }
    }

    /// An order's addressee and urgency. The station has room of its own for each such queue.
    pub fn queue(&self) -> Option<(Option<StationId>, bool)> {
        match &self.body {
            Body::Order(order) => Some((order.to, order.urgent)),
            _ => None,
        }
    }

    /// Refuses an order that the station had no room for, if an inbox would list it after the `later` one that the
    /// station has now taken. Returns whether it has.
    pub fn give_way_to(&mut self, later: &Request) -> bool {
        let shares_inbox = (self.queue().zip(later.queue()))
            .is_some_and(|((own, _), (other, _))| own.zip(other).is_none_or(|it| it.0 == it.1));
        let has_rank =
            self.order_place.is_some() || self.given().is_some() && self.given() < later.given();
        let yields = shares_inbox && !has_rank && self.is_unsent() && !self.is_over;
        if yields {
            let why = "the station had no room for it, and a later order to the same rover has gone ahead: if it still holds, give it again with a new key";
            (self.news, self.is_over) = (refusal("overtaken", why), true);
        }
        yields
    }

    /// An order's `given`.
    pub fn given(&self) -> Option<Run> {
        self.order.1
    }

    /// Whether the station has called it lost, and has yet to take it again.
    pub fn is_lost(&self) -> bool {
        self.is_unsent()
            && matches!(
                self.delivery.as_ref().and_then(Delivery::fate),
                Some(Fate::Lost { .. })
            )
    }

    /// Whether it is an addition that a run before `next_run` could count. It may be about to be called lost.
    pub fn is_overdue(&self, next_run: Run) -> bool {
        let receipt = self.delivery.as_ref().and_then(Delivery::receipt);
        self.submission()
            .and_then(|it| it.add)
            .is_some_and(i64::is_positive)
            && !self.is_over
            && receipt.is_some_and(|it| it.first_run < next_run)
    }

    /// Whether its next step is to be sent, and not to be asked after.
    pub fn is_unsent(&self) -> bool {
        match self.kind {
            Kind::Total => self.news["fate"] == "queued",
            _ => {
                self.order.0.is_none()
                    && self.delivery.as_ref().and_then(Delivery::receipt).is_none()
            }
        }
    }
}
