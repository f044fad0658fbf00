//! One input or order, from its message to its last answer.

use std::time::Duration;

use quiet_mesh_client::{
    Client, Delivery, Error, Fate, NewOrder, OrderId, OrderStatus, Receipt, Submission,
};
use quiet_mesh_core::Input;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// The station's own limits.
const MAX_BYTES: usize = 8192;
const MAX_KEY_BYTES: usize = 256;

/// This refusal is no verdict on a request, which waits until the station is mended.
const DAMAGED: &str = "store-damaged";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Kind {
    Input,
    Order,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Body {
    Input(Submission),
    Order(NewOrder),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    /// Its place among the open requests. Readings and corrections depend on their order.
    pub place: u64,
    pub kind: Kind,
    pub key: String,
    pub body: Body,
    /// What the sender is told.
    pub answer: Value,
    /// What to resume an input with. It is on the disk before the input is first sent.
    pub receipt: Option<Receipt>,
    /// The input as it was last sent, while `receipt` answers that. It is gone from the disk before
    /// the input is sent again.
    sent: Option<Submission>,
    /// An order's id while the station holds it, and its `given` from then on.
    order: (Option<OrderId>, Option<u64>),
    #[serde(skip)]
    delivery: Option<Delivery>,
}

/// The last answer to a request that changes nothing.
pub(crate) fn refusal(kind: Kind, key: Option<&str>, error: &str, message: &str) -> Value {
    json!({"kind": kind, "key": key, "fate": "refused", "final": true, "error": error, "message": message})
}

impl Request {
    /// The request in a message, or the answer that refuses it.
    pub fn parse(kind: Kind, message: &[u8]) -> Result<Self, Value> {
        if message.len() > MAX_BYTES {
            return Err(refusal(
                kind,
                None,
                "too-large",
                &format!("a message has at most {MAX_BYTES} bytes"),
            ));
        }
        let message = message
            .strip_prefix("\u{feff}".as_bytes())
            .unwrap_or(message);
        let json: Value = serde_json::from_slice(message).map_err(|it| {
            refusal(
                kind,
                None,
                "bad-request",
                &format!("the message is not JSON: {it}"),
            )
        })?;
        let key = json["key"].as_str();
        let bad = |message: String| refusal(kind, key, "bad-request", &message);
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
            answer: json!({"kind": kind, "key": key, "fate": "queued", "final": false}),
            receipt: None,
            sent: None,
            order: (None, None),
            delivery: None,
        })
    }

    pub fn is_over(&self) -> bool {
        self.answer["final"] == true
    }

    /// Whether its next step is to be sent, and not to be asked after.
    pub fn is_unsent(&self) -> bool {
        self.order.0.is_none() && self.sent.is_none()
    }

    /// Takes one step. The caller saves the request before it takes another.
    pub fn advance(&mut self, station: &Client) -> Result<(), Error> {
        let is_unsent = self.is_unsent();
        let news = match self.body.clone() {
            Body::Input(submission) => self.advance_input(submission, station),
            Body::Order(order) => self.advance_order(order, station),
        };
        match news {
            Ok(None) => {}
            Ok(Some((mut answer, is_over))) => {
                (answer["kind"], answer["key"]) = (json!(self.kind), json!(self.key));
                answer["final"] = is_over.into();
                self.answer = answer;
            }
            Err(Error::Refused(it)) if is_unsent && !it.retry && it.error != DAMAGED => {
                self.answer = refusal(self.kind, Some(&self.key), &it.error, &it.message);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn advance_input(&mut self, submission: Submission, station: &Client) -> News {
        let Some(receipt) = self.receipt.clone() else {
            self.receipt = Some(Receipt::sent(station.now(false)?));
            self.delivery = Some(Delivery::new(submission));
            return Ok(None);
        };
        let delivery = (self.delivery).get_or_insert_with(|| match self.sent.clone() {
            Some(sent) => Delivery::follow(sent, receipt.clone()),
            None => Delivery::resume(submission, receipt.clone()),
        });
        station.advance(delivery, Duration::ZERO)?;
        self.sent = delivery.receipt().map(|_| delivery.submission().clone());
        self.receipt = (delivery.receipt().cloned())
            .or(delivery.resume_with())
            .or(Some(receipt));
        Ok(match delivery.fate() {
            // A sender that is told `lost` might send it again under another key.
            Some(Fate::Lost { .. }) => Some((json!({"fate": "queued"}), false)),
            fate => fate.map(|fate| (json!(fate), delivery.is_over())),
        })
    }

    fn advance_order(&mut self, order: NewOrder, station: &Client) -> News {
        let (id, given) = self.order;
        let report = match id {
            Some(id) => station.wait_for_order(id, Duration::ZERO)?,
            None => station.order(&NewOrder { given, ..order })?,
        };
        let is_held = report.status != OrderStatus::NoRecord;
        self.order = (is_held.then_some(report.id), given.or(report.given));
        let mut answer = json!(report);
        let status = answer.as_object_mut().and_then(|it| it.remove("status"));
        answer["fate"] = status.filter(|_| is_held).unwrap_or("queued".into());
        Ok(Some((answer, report.status.is_over())))
    }
}

/// What there is to tell, and whether it is the last word.
type News = Result<Option<(Value, bool)>, Error>;
