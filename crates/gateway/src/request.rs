//! One input or order, from its message to its last answer.

use std::time::Duration;

use quiet_mesh_client::{
    Client, Delivery, Error, Fate, NewOrder, OrderId, OrderStatus, Run, Submission,
};
use quiet_mesh_core::Input;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// The station's own limits.
const MAX_BYTES: usize = 8192;
const MAX_KEY_BYTES: usize = 256;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// This refusal is no verdict on a request, which waits until the station is mended.
const DAMAGED: &str = "store-damaged";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Kind {
    Input,
    Order,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Body {
    Input(Submission),
    Order(NewOrder),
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
}

pub(crate) fn refusal(error: &str, message: &str) -> Value {
    json!({"fate": "refused", "error": error, "message": message})
}

/// What a sender is told. It repeats the `request`, since two can come with one key.
pub(crate) fn answer(kind: Kind, request: Value, mut news: Value, is_final: bool) -> String {
    (news["kind"], news["key"]) = (json!(kind), json!(request["key"].as_str()));
    (news["request"], news["final"]) = (request, is_final.into());
    news.to_string()
}

impl Request {
    /// The request in a message, or the answer that refuses it.
    pub fn parse(kind: Kind, message: &[u8]) -> Result<Self, String> {
        let refuse = |json, error, why: String| answer(kind, json, refusal(error, &why), true);
        if message.len() > MAX_BYTES {
            let why = format!("a message has at most {MAX_BYTES} bytes");
            return Err(refuse(Value::Null, "too-large", why));
        }
        let message = message.strip_prefix(BYTE_ORDER_MARK).unwrap_or(message);
        let json: Value = serde_json::from_slice(message)
            .map_err(|it| refuse(Value::Null, "bad-request", format!("it is not JSON: {it}")))?;
        let key = json["key"].as_str();
        let bad = |why| refuse(json.clone(), "bad-request", why);
        let key = key.filter(|it| (1..=MAX_KEY_BYTES).contains(&it.len())).ok_or_else(|| {
            bad(format!("MQTT can deliver a message twice, so each needs a `key`: a text of 1 to {MAX_KEY_BYTES} bytes"))
        })?;
        let fields = &mut serde_json::Deserializer::from_slice(message);
        let body = match kind {
            Kind::Input => serde_path_to_error::deserialize(fields).map(Body::Input),
            Kind::Order => serde_path_to_error::deserialize(fields).map(Body::Order),
        };
        let mut body = body.map_err(|it| bad(it.to_string()))?;
        let own = ["unanswered", "epoch", "replaces", "receipt", "given"];
        if let Some(field) = own.iter().find(|it| !json[it].is_null()) {
            return Err(bad(format!(
                "the gateway does the resending: leave out `{field}`"
            )));
        }
        if let Body::Input(submission) = &mut body {
            *submission = (&Input::try_from(&*submission).map_err(bad)?).into();
        }
        Ok(Request {
            place: 0,
            kind,
            key: key.to_owned(),
            body,
            news: json!({"fate": "queued"}),
            is_over: false,
            delivery: None,
            order: (None, None),
        })
    }

    /// An earlier gateway may have sent this input, for run `since` or a later one.
    pub fn resume(&mut self, since: Run) {
        if let Body::Input(mut submission) = self.body.clone() {
            submission.unanswered = Some(since);
            self.delivery = Some(Delivery::new(submission));
        }
    }

    pub fn answer(&self) -> String {
        answer(self.kind, json!(self.body), self.news.clone(), self.is_over)
    }

    /// Whether its next step is to be sent, and not to be asked after.
    pub fn is_unsent(&self) -> bool {
        self.order.0.is_none() && self.delivery.as_ref().and_then(Delivery::receipt).is_none()
    }

    /// An input that is about to be sent, as it stands if the gateway dies before it saves the answer.
    pub fn unanswered(&self, station: &Client) -> Result<Option<Self>, Error> {
        let (Body::Input(submission), true) = (&self.body, self.is_unsent()) else {
            return Ok(None);
        };
        let mut request = self.clone();
        let delivery = (request.delivery).get_or_insert(Delivery::new(submission.clone()));
        let now = station.now(delivery.submission().unanswered.is_some())?;
        delivery.sending(now);
        delivery.unanswered(now.run);
        Ok(Some(request))
    }

    /// Sends it or asks after it, once.
    pub fn advance(&mut self, station: &Client) -> Result<(), Error> {
        let is_unsent = self.is_unsent();
        let news = match self.body.clone() {
            Body::Input(submission) => self.advance_input(submission, station),
            Body::Order(order) => self.advance_order(order, station),
        };
        (self.news, self.is_over) = match news {
            Err(Error::Refused(it)) if is_unsent && !it.retry && it.error != DAMAGED => {
                (refusal(&it.error, &it.message), true)
            }
            news => news?.unwrap_or((json!({"fate": "queued"}), false)),
        };
        Ok(())
    }

    fn advance_input(&mut self, submission: Submission, station: &Client) -> News {
        let delivery = self.delivery.get_or_insert(Delivery::new(submission));
        station.advance(delivery, Duration::ZERO)?;
        // A sender that is told `lost` might send it again under another key.
        let fate = (delivery.fate()).filter(|it| !matches!(it, Fate::Lost { .. }));
        Ok(fate.map(|it| (json!(it), delivery.is_over())))
    }

    fn advance_order(&mut self, order: NewOrder, station: &Client) -> News {
        let (id, given) = self.order;
        let report = match id {
            Some(id) => station.wait_for_order(id, Duration::ZERO)?,
            None => station.order(&NewOrder { given, ..order })?,
        };
        let is_held = report.status != OrderStatus::NoRecord;
        self.order = (is_held.then_some(report.id), given.or(report.given));
        let mut news = json!(report);
        news["fate"] = json!(news.as_object_mut().and_then(|it| it.remove("status")));
        Ok(is_held.then_some((news, report.status.is_over())))
    }
}

/// The station's word of a request that it has taken, and whether that is the last.
type News = Result<Option<(Value, bool)>, Error>;
