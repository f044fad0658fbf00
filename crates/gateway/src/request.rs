//! One input or order, from its message to its last answer.

use std::time::{Duration, Instant};

use quiet_mesh_client::{
    Client, Delivery, Error, Fate, KeyPage, NewOrder, OrderId, OrderStatus, Problem, Run,
    StationId, Status, Submission, Timestamp, Total,
};
use quiet_mesh_core::{Input, Receipt, Refusal, Resend, Stamp, TotalFate};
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

/// This refusal is no verdict on a request, which waits until the station is mended.
const DAMAGED: &str = "store-damaged";

/// Nor is this one, on a request that the hardware which now has the id may have too.
const SHUT_OUT: &str = "shut-out";

pub(crate) const WITHDRAWN: &str = "withdrawn";

/// The error of an `unknown` that its sender can mend with a date.
const UNDATED: &str = "undated";

/// Such an answer is final only after this, so that a sender that repeats until then does mend it.
const REPEAT_PATIENCE: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Kind {
    Input,
    Order,
    /// It comes as an input, and needs neither a key nor a date.
    Total,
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

    /// Its key first came at `since`, and this message no earlier than `now`.
    pub fn arrive(&mut self, [since, now]: [Stamp; 2], reading: Option<Reading>) {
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
        if self.is_correction() {
            self.season_date = self.first.date.take().map(|it| *it);
            self.date = self.season_date.as_ref().map(Receipt::since);
            self.is_bare_correction = self.date.is_none();
        }
        let reading = reading.filter(|_| self.kind == Kind::Order);
        self.taken = reading.map(|it| (Timestamp::now(), it));
    }

    /// Whether its sender says when its key was first sent. A run that is yet to come is another fleet's.
    pub fn is_dated(&self, reading: Option<Reading>) -> bool {
        (self.first.since).is_some_and(|since| reading.is_none_or(|it| since.run <= it.next_run))
    }

    /// No other gateway can have sent it. If it is dated `now`, the clock may then [date it](Self::date_by_clock) better.
    /// A reading must also have the `latest` date.
    pub fn forget_sending_of(&mut self, now: Stamp, latest: Option<&Receipt>) {
        let is_latest = latest.is_some() && self.first.date.as_deref() == latest;
        let needs_no_date = self.amount() > 0 || self.reading().is_some() && is_latest;
        if needs_no_date && self.first.since == Some(now) {
            self.first = First::default();
        }
    }

    /// It is a reading whose date was the latest that its sender could have had. That dates it no better than its
    /// place in the queue does, and much worse if the gateway has been held up since.
    pub fn forget_date_if(&mut self, latest: &Receipt) {
        if self.reading().is_some() && self.first.date.as_deref() == Some(latest) {
            self.first = First::default();
        }
    }

    /// The station takes undated keys after all, so only this gateway's own sendings are in doubt.
    pub fn trust(&mut self) {
        if let Some(arrival) = self.undated_at.take() {
            (self.since, self.delivery, self.is_loaded) = (Some(arrival), None, true);
            self.date_by_clock(self.arrival);
        }
    }

    /// It has no date, and came `now`. Its key may have been sent ever since its own `since`.
    pub fn doubt(&mut self, now: Stamp, reading: Option<Reading>) {
        (self.undated_at, self.arrival, self.is_loaded) = (Some(now), reading, true);
    }

    /// It is a reading that came after all of its field that are ahead of it, whatever the date that it carries.
    pub fn follow_readings(&mut self) {
        self.first.date = None;
    }

    /// Its name among the readings that a date comes after.
    pub fn digest(&self) -> String {
        KeyPage::digest(&self.key)
    }

    /// What takes its place if a `repeat`, which comes `now`, tells more than it did.
    pub fn mended_by(
        &self,
        repeat: &Request,
        (now, process): (Stamp, &str),
        reading: Option<Reading>,
    ) -> Option<Request> {
        let mut mended = self.clone();
        if let Some(arrival) = self.undated_at.filter(|_| repeat.is_dated(reading)) {
            // This gateway's own sendings came after its arrival.
            (mended.since, mended.undated_at, mended.delivery) = (Some(arrival), None, None);
            // No other gateway has had a key that was first sent after a date of this process.
            let is_own =
                repeat.envelope.gateway.as_deref() == Some(process) && self.arrival.is_some();
            mended.first.since = repeat.first.since.filter(|_| !is_own || self.amount() <= 0);
            mended.date_by_clock(self.arrival.filter(|_| is_own));
            // Later readings have not waited for one that was sent.
            if self.reading().is_some() && (self.is_over || !self.is_unsent()) {
                mended.first.date.clone_from(&repeat.first.date);
            }
            mended.heed_sender();
        } else if self.kind == Kind::Total && self.is_over {
            mended.since = Some(now);
        } else if self.is_over && self.news["error"] == SHUT_OUT {
            // The id may have come back to this hardware.
            mended.was_shut_out = true;
        } else {
            return None;
        }
        (mended.news, mended.is_over) = (json!({"fate": "queued"}), false);
        (mended.edition, mended.asked_at) = (self.edition + 1, None);
        mended.is_loaded = true;
        Some(mended)
    }

    /// Its key is new, so no gateway has sent it before this `reading`.
    pub fn date_by_clock(&mut self, reading: Option<Reading>) {
        let leap = reading
            .map(|it| it.next_run)
            .filter(|_| self.amount() > 0 && self.delivery.is_none());
        self.leap = leap.filter(|&leap| self.since.is_some_and(|it| leap > it.run));
    }

    /// Takes what its sender knows of an earlier sending.
    pub fn heed_sender(&mut self) {
        let First {
            since,
            date,
            given,
            place,
            is_withdrawn,
        } = std::mem::take(&mut self.first);
        (self.order_place, self.is_withdrawn) = (given.and(place), is_withdrawn);
        self.order.1 = given.or(self.order.1);
        let Some(submission) = self
            .submission()
            .filter(|_| since.is_some() || date.is_some())
        else {
            return;
        };
        let date = date.or(self.date_of_correction());
        let mut delivery = Delivery::new(Submission {
            date,
            ..submission.clone()
        });
        for it in self.since.into_iter().chain(since) {
            delivery.may_have_been_sent(&sent(it, None));
        }
        self.delivery = Some(delivery);
    }

    fn date_of_correction(&self) -> Option<Box<Receipt>> {
        let date = self.season_date.clone();
        date.or(self.date.map(Receipt::sent)).map(Box::new)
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
    ///
    /// While they are all uncounted, the station's date of `now` says how much goes on into a new season.
    pub fn follow<'a>(&mut self, ahead: impl Iterator<Item = &'a Request>, now: Option<Receipt>) {
        let Some(date) = self.date else { return };
        let (mut sum, mut run) = (self.amount(), Run::MAX);
        for other in ahead.filter(|it| it.field() == self.field() && it.amount() != 0) {
            match other.delivery.as_ref().and_then(Delivery::ack) {
                Some(ack) if ack.first_run > date.run => {
                    (sum, run) = (sum + other.amount(), run.min(ack.first_run));
                }
                None if other.is_correction() && !other.is_over => sum += other.amount(),
                _ => {}
            }
        }
        if sum >= 0 {
            self.season_date = now.filter(|it| it.leap().unwrap_or(it.since().run) <= run);
            self.date = Some(Stamp { run, ..date });
        }
    }

    /// Dates a correction that came with no date. A bridge may have held it since any season, so only the
    /// first can take it. Returns false if the station has no clock yet.
    pub fn date_if_bare(&mut self, status: &Status) -> bool {
        if !self.is_bare_correction || self.season_date.is_some() {
            return true;
        }
        self.season_date = match status.season {
            0 => status.resend.clone().and_then(|it| it.date),
            _ => Some(Receipt::unanswered(0)),
        };
        let first = sent(self.since.unwrap_or_default(), self.season_date.clone());
        (self.delivery.iter_mut()).for_each(|it| it.may_have_been_sent(&first));
        self.season_date.is_some()
    }

    /// Whether it is a correction that its tally, as the `status` has it, may not cover.
    pub fn may_not_fit(&self, status: &Status) -> bool {
        let tally = (status.input.iter()).find(|it| Some(&*it.field) == self.field());
        let value = tally.and_then(|it| it.value).unwrap_or(0);
        self.is_correction() && (status.recovering || i64::from(value) + self.amount() < 0)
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
        let date = self.date_of_correction();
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
        if self.kind == Kind::Total {
            return Ok(());
        }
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
        let needs_date = self.reading().is_some()
            && (self.delivery.as_ref()).is_some_and(|it| {
                it.submission().date.is_none()
                    && it.submission().unanswered.is_some()
                    && it.fate().is_none()
                    && it.receipt().is_none()
            });
        if !(self.is_loaded || is_new && has_waited || needs_date) {
            return Ok(());
        }
        // A log that takes it vouches that this is its first sending, so a reading keeps its place in the queue.
        let has_date = (self.delivery.as_ref())
            .is_some_and(|it| it.submission().date.is_some() || it.fate().is_some());
        let date = match !has_date && self.reading().is_some() {
            true => station.status()?.resend.ok_or_else(no_clock)?.date,
            false => None,
        };
        match self.delivery() {
            Some(it)
                if it.receipt().is_none()
                    && it.submission().unanswered.is_some()
                    && date.is_none() => {}
            Some(it) if leapt.is_some() => it.was_noted(&sent(since, leapt), true),
            Some(it) => it.may_have_been_sent(&sent(since, date)),
            None => self.order.1 = self.order.1.or(given.and(last_given.max(given))),
        }
        self.is_loaded = false;
        Ok(())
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

    /// Sends it or asks after it, once.
    pub fn advance(&mut self, station: &Client, wait: Duration) -> Result<(), Error> {
        let (is_unsent, was_shut_out) = (self.is_unsent(), std::mem::take(&mut self.was_shut_out));
        let news = match self.body.clone() {
            Body::Input(_) => self.advance_input(station, wait),
            Body::Order(order) => self.advance_order(order, station, wait),
            Body::Total(total) => advance_total(&total, station, wait),
        };
        (self.news, self.is_over) = match news {
            Err(Error::Refused(it))
                if it.error == SHUT_OUT
                    && !was_shut_out
                    && (!is_unsent || self.may_have_been_sent()) =>
            {
                let mut news = refusal(
                    SHUT_OUT,
                    "this hardware is retired or replaced, and will not hear what became of it: send it again with its key once any hardware has the id",
                );
                news["fate"] = "unknown".into();
                (news, false)
            }
            Err(Error::Refused(it))
                if it.error == "superseded"
                    && self.is_bare_correction
                    && self.season_date == Some(Receipt::unanswered(0)) =>
            {
                let why = "after the first season a correction needs the `date` that keys/date had before its first sending, or it could take from another season. Send it with that, under a new key";
                (refusal(&it.error, why), true)
            }
            Err(Error::Refused(it)) if is_unsent && !it.retry && it.error != DAMAGED => {
                (refusal(&it.error, &it.message), true)
            }
            news => news?.unwrap_or((json!({"fate": "queued"}), false)),
        };
        let receipt = self.delivery.as_ref().and_then(Delivery::receipt);
        if receipt.is_some_and(|it| it.number.is_some()) || self.news["fate"] == "refused" {
            self.undated_at = None;
        } else if self.undated_at.is_some() && self.is_over && self.news["fate"] == "unknown" {
            let why = "the rover and its gateway have lost keys within the last day, so an input with no date may be a repeat. Send it again with the `resend` that keys/date had before its first sending, or send a `total`";
            (self.news["error"], self.news["message"]) = (UNDATED.into(), why.into());
            self.asked_at = Some(Instant::now());
        }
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
            None => station.offer_order(&mut NewOrder {
                given,
                place: self.order_place,
                withdrawn: self.is_withdrawn,
                ..order
            })?,
        };
        let is_held = report.status != OrderStatus::NoRecord;
        self.order = (is_held.then_some(report.id), given.or(report.given));
        self.order_place = self
            .order_place
            .or(report.place.filter(|_| report.given == self.order.1));
        self.is_withdrawn |= report.status == OrderStatus::Withdrawing;
        let mut news = json!(report);
        news["fate"] = json!(news.as_object_mut().and_then(|it| it.remove("status")));
        Ok(is_held.then_some((news, report.status.is_over())))
    }
}

/// A total is followed by sending it again.
fn advance_total(total: &Total, station: &Client, wait: Duration) -> News {
    match station.send_total(total, wait) {
        Ok(report) => Ok(Some((json!(report), report.fate == TotalFate::Counted))),
        Err(Error::Refused(it)) if !it.retry && it.error != DAMAGED => {
            let mut news = json!(it);
            news["fate"] = "refused".into();
            Ok(Some((news, true)))
        }
        Err(error) => Err(error),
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
