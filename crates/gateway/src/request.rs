//! One input or order, from its message to its last answer.

use std::time::Duration;

use quiet_mesh_client::{
    Client, Delivery, Error, Fate, NewOrder, OrderId, OrderStatus, Problem, Run, Status,
    Submission, Timestamp,
};
use quiet_mesh_core::{Input, Receipt, Refusal, Resend, Stamp};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::clock::Reading;

/// The station's own limits.
pub(crate) const MAX_BYTES: usize = 8192;
const MAX_KEY_BYTES: usize = 256;

/// A refusal's message may quote the request.
const MAX_MESSAGE_CHARS: usize = 400;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// This refusal is no verdict on a request, which waits until the station is mended.
const DAMAGED: &str = "store-damaged";

/// Nor is this one, on a request that the hardware which now has the id may have too.
const SHUT_OUT: &str = "shut-out";

pub(crate) const WITHDRAWN: &str = "withdrawn";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// No gateway can have sent it earlier than this.
    #[serde(default)]
    pub since: Option<Stamp>,
    /// The earliest that a correction can have been published.
    #[serde(default)]
    date: Option<Stamp>,
    /// The later run that the station's unproven clock had as the next, when an addition's key was new.
    #[serde(default)]
    leap: Option<Run>,
    /// When an order was taken, and the last reading of the station's clock before that.
    #[serde(default)]
    taken: Option<(Timestamp, Reading)>,
    /// Whether it comes from the store, which may be a backup, and has not been sent since.
    #[serde(skip)]
    is_loaded: bool,
    /// Until it has been [heeded](Self::heed_sender).
    #[serde(skip)]
    first: First,
}

/// What a message says of its key's first sending, which another gateway may have taken.
#[derive(Clone, Debug, Default, PartialEq)]
struct First {
    since: Option<Stamp>,
    date: Option<Box<Receipt>>,
    given: Option<Run>,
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
            }
            Body::Order(it) => first.given = it.given.take(),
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
        let own = ["replaces", "receipt"];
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
            first: body.take_first(),
            body,
            news: json!({"fate": "queued"}),
            is_over: false,
            delivery: None,
            order: (None, None),
            since: None,
            date: None,
            leap: None,
            taken: None,
            is_loaded: false,
        })
    }

    /// Its key first came at `since`, and this message no earlier than `now`. At the broker, it may have
    /// `waited_since` an earlier time.
    pub fn arrive(
        &mut self,
        [since, now]: [Stamp; 2],
        waited_since: Option<Stamp>,
        reading: Option<Reading>,
    ) {
        self.since = Some(since);
        // A station waits for a date's epoch, and the whole queue with it.
        if let Some(date) = self
            .first
            .date
            .as_mut()
            .filter(|it| it.since().epoch > now.epoch)
        {
            **date = Receipt::unanswered(date.since().run);
        }
        self.date = self.is_correction().then(|| waited_since.unwrap_or(now));
        let reading = reading.filter(|_| self.kind == Kind::Order);
        self.taken = reading.map(|it| (Timestamp::now(), it));
    }

    /// Its key is new, so no gateway has sent it before this `reading`.
    pub fn date_by_clock(&mut self, reading: Option<Reading>) {
        let leap = reading
            .map(|it| it.next_run)
            .filter(|_| self.amount() > 0 && self.delivery.is_none());
        self.leap = leap.filter(|&leap| self.since.is_some_and(|it| leap > it.run));
    }

    /// The earliest of its dates, which is what a gateway that knows only its key must go by.
    pub fn earliest(&self) -> Stamp {
        let told = self.first.date.as_ref().map(|it| it.since());
        let dates = [self.since, self.date, self.first.since, told];
        let meet = |a: Stamp, b: Stamp| Stamp {
            epoch: a.epoch.min(b.epoch),
            run: a.run.min(b.run),
        };
        dates.into_iter().flatten().reduce(meet).unwrap_or_default()
    }

    /// Takes what its sender knows of an earlier sending.
    pub fn heed_sender(&mut self) {
        let First { since, date, given } = std::mem::take(&mut self.first);
        self.order.1 = given.or(self.order.1);
        if let Some(submission) = self
            .submission()
            .filter(|_| since.is_some() || date.is_some())
        {
            // Of two dates in one run the first stays, and a station's says more than the gateway's.
            let mut delivery = Delivery::new(Submission {
                date: date.clone(),
                ..submission.clone()
            });
            let own = self.since.unwrap_or_default();
            for it in self.date.into_iter().chain([own]) {
                delivery.may_have_been_sent(&sent(own, Some(Receipt::sent(it))));
            }
            delivery.may_have_been_sent(&sent(since.unwrap_or(own), date.map(|it| *it)));
            self.delivery = Some(delivery);
        }
    }

    /// Whether it is a correction from before the next run, which nobody is known to have sent.
    pub fn is_late_correction(&self, status: &Status) -> bool {
        let runs = self.date.zip(Reading::of(status));
        self.delivery.is_none()
            && self.is_correction()
            && runs.is_none_or(|it| it.0.run < it.1.next_run)
    }

    /// Dates a new correction with the additions that waited ahead of it, if those cover it. No earlier
    /// run can count them, so it takes only from what they bring to their season.
    pub fn follow<'a>(&mut self, ahead: impl Iterator<Item = &'a Request>) {
        let Some(date) = self.date else { return };
        let (mut sum, mut run) = (self.amount(), Run::MAX);
        for other in ahead.filter(|it| it.field() == self.field() && it.amount() != 0) {
            if let Some(ack) = other.delivery.as_ref().and_then(Delivery::ack)
                && ack.first_run > date.run
            {
                (sum, run) = (sum + other.amount(), run.min(ack.first_run));
            }
        }
        if sum >= 0 {
            self.date = Some(Stamp { run, ..date });
        }
    }

    /// What it adds to a tally.
    fn amount(&self) -> i64 {
        self.submission().and_then(|it| it.add).unwrap_or(0)
    }

    fn field(&self) -> Option<&str> {
        self.submission()?.field.as_deref()
    }

    /// It comes from the store. If that is a backup, it has been sent since, perhaps more than once.
    pub fn load(&mut self) {
        self.is_loaded = true;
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

    /// An earlier gateway took it, and may have sent it before or after any other.
    pub fn resume(&mut self) {
        let since = self.since.unwrap_or_default();
        match self.delivery() {
            Some(it) => it.may_have_been_sent(&sent(since, Some(Receipt::sent(since)))),
            None => self.order.1 = self.order.1.or(Some(since.run)),
        }
    }

    fn delivery(&mut self) -> Option<&mut Delivery> {
        let Body::Input(submission) = &self.body else {
            return None;
        };
        let date = self.date.map(|it| Receipt::sent(it).into());
        let new = || {
            Delivery::new(Submission {
                date,
                ..submission.clone()
            })
        };
        Some(self.delivery.get_or_insert_with(new))
    }

    fn leapt(&self) -> Option<Receipt> {
        let (since, leap) = self.since.zip(self.leap)?;
        let mut date = Receipt::sent(since);
        date.set_since(since, Some(leap));
        Some(date)
    }

    /// Has it say how long it has waited, and that it may have been sent: by a later state of this
    /// gateway, or in a later epoch by other hardware's. No order before it was given after `last_given`.
    pub fn date(
        &mut self,
        station: &Client,
        status: &Status,
        last_given: Option<Run>,
    ) -> Result<(), Error> {
        let since = self.since.unwrap_or_default();
        let is_new = self.delivery.is_none() && self.order.1.is_none();
        let (mut given, mut has_waited) = (None, since.epoch != status.epoch);
        if let Some((at, before)) = self.taken.filter(|_| is_new)
            && let now = Reading::of(status).ok_or_else(no_clock)?
            && self.kind == Kind::Order
        {
            given = Some(before.next_run_at(at, now).max(since.run));
            has_waited = given < Some(now.next_run);
        } else if is_new && self.is_loaded {
            // An earlier release noted no time of day.
            given = Some(since.run);
        }
        // A wrong clock may have given the leap. Then a station must hear of it with every sending.
        let leapt = self.leapt();
        if let Some(submission) = self.submission().filter(|_| is_new && leapt.is_some()) {
            let told = status.resend.iter().flat_map(|it| &it.date);
            let date = leapt.iter().chain(told).max_by_key(|it| it.leap());
            self.delivery = Some(Delivery::new(Submission {
                date: date.cloned().map(Box::new),
                first_date: true,
                ..submission.clone()
            }));
        }
        if !(self.is_loaded || is_new && has_waited) {
            return Ok(());
        }
        // A log that takes it vouches that this is its first sending, so a reading keeps its place in the queue.
        let date = match is_new && self.reading().is_some() {
            true => station.status()?.resend.ok_or_else(no_clock)?.date,
            false => None,
        };
        match self.delivery() {
            Some(it) if it.receipt().is_none() && it.submission().unanswered.is_some() => {}
            Some(it) if leapt.is_some() => it.was_noted(&sent(since, leapt), true),
            Some(it) => it.may_have_been_sent(&sent(since, date)),
            None => self.order.1 = self.order.1.or(given.and(last_given.max(given))),
        }
        self.is_loaded = false;
        Ok(())
    }

    pub fn answer(&self) -> Answer {
        self.answer_with(self.news.clone(), self.is_over || self.is_stranded())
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
            Body::Order(_) => None,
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
        self.order.0.is_none() && self.delivery.as_ref().and_then(Delivery::receipt).is_none()
    }

    /// A reading that is about to be sent, as it stands if the gateway dies before it saves the answer.
    pub fn unanswered(&self, station: &Client) -> Result<Option<Self>, Error> {
        let (mut request, is_unsent) = (self.clone(), self.is_unsent() && self.reading().is_some());
        let Some(delivery) = request.delivery().filter(|_| is_unsent) else {
            return Ok(None);
        };
        let now = station.prepare(delivery)?;
        delivery.unanswered(now.run);
        Ok(Some(request))
    }

    /// Sends it or asks after it, once. A correction that does not fit waits if its tally `may_grow`.
    pub fn advance(
        &mut self,
        station: &Client,
        wait: Duration,
        may_grow: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let is_unsent = self.is_unsent();
        let news = match self.body.clone() {
            Body::Input(_) => self.advance_input(station, wait),
            Body::Order(order) => self.advance_order(order, station, wait),
        };
        (self.news, self.is_over) = match news {
            Err(Error::Refused(it)) if it.error == "underflow" && may_grow() => {
                return Err(it.into());
            }
            Err(Error::Refused(it))
                if it.error == SHUT_OUT && (!is_unsent || self.may_have_been_sent()) =>
            {
                let mut news = refusal(
                    SHUT_OUT,
                    "this hardware is retired or replaced, and will not hear what became of it: send it again with its key once any hardware has the id",
                );
                news["fate"] = "unknown".into();
                (news, false)
            }
            Err(Error::Refused(it)) if is_unsent && !it.retry && it.error != DAMAGED => {
                (refusal(&it.error, &it.message), true)
            }
            news => news?.unwrap_or((json!({"fate": "queued"}), false)),
        };
        Ok(())
    }

    fn advance_input(&mut self, station: &Client, wait: Duration) -> News {
        let delivery = self.delivery().expect("it is an input");
        station.advance(delivery, wait)?;
        // A sender that is told `lost` might send it again under another key.
        let fate = (delivery.fate()).filter(|it| !matches!(it, Fate::Lost { .. }));
        Ok(fate.map(|it| (json!(it), delivery.is_over())))
    }

    fn advance_order(&mut self, order: NewOrder, station: &Client, wait: Duration) -> News {
        let (id, given) = self.order;
        let report = match id {
            Some(id) => station.wait_for_order(id, wait)?,
            None => station.offer_order(&mut NewOrder { given, ..order })?,
        };
        let is_held = report.status != OrderStatus::NoRecord;
        self.order = (is_held.then_some(report.id), given.or(report.given));
        let mut news = json!(report);
        news["fate"] = json!(news.as_object_mut().and_then(|it| it.remove("status")));
        Ok(is_held.then_some((news, report.status.is_over())))
    }
}

fn no_clock() -> Problem {
    Problem {
        error: "no-time-lock".into(),
        message: Refusal::NoTimeLock.to_string(),
        retry: true,
        ..Problem::default()
    }
}

pub(crate) fn sent(since: Stamp, date: Option<Receipt>) -> Resend {
    Resend {
        unanswered: since.run,
        epoch: since.epoch,
        date,
    }
}

/// The station's word of a request that it has taken, and whether that is the last.
type News = Result<Option<(Value, bool)>, Error>;
