//! When a request was first sent, by what its message says and by when it came.

use quiet_mesh_client::{
    Client, Delivery, Error, KeyPage, Problem, Run, Status, Submission, Timestamp,
};
use quiet_mesh_core::{Receipt, Refusal, Resend, Stamp};
use serde_json::json;

use super::{Body, First, Kind, Request, SHUT_OUT};
use crate::clock::Reading;

impl Request {
    /// Its message was published `not_before` some run. Call it while it has all that its sender said.
    pub fn note_publishing(&mut self, not_before: Run) {
        let date = self.first.date.as_ref().map(|it| it.since());
        let own = date.or(self.first.since).map_or(0, |it| it.run);
        self.not_before = own.max(if self.is_correction() { 0 } else { not_before });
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
        let since = self.first.since.filter(|_| !self.first.is_unsure);
        since.is_some_and(|since| reading.is_none_or(|it| since.run <= it.next_run))
    }

    /// No other gateway can have sent it. If it is dated `now`, the clock may then [date it](Self::date_by_clock) better.
    /// A reading must also have the `latest` date.
    pub fn forget_sending_of(&mut self, now: Stamp, latest: Option<&Receipt>) {
        let is_latest = latest.is_some() && self.first.date.as_deref() == latest;
        let needs_no_date = self.amount() > 0 || self.reading().is_some() && is_latest;
        if needs_no_date && self.first.since == Some(now) {
            self.first = First::default();
        } else if self.is_correction() {
            // It keeps the date of its season.
            self.first.since.take_if(|&mut it| it == now);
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

    /// It has no sure date, and came `now`. Its key may have been sent ever since its own `since`. Call it while it
    /// has all that its sender said.
    pub fn doubt(&mut self, now: Stamp, reading: Option<Reading>) {
        // Even if the station takes undated keys, it may have lost the sending that an unsure sender knows of.
        let known = self.first.since.filter(|_| self.first.is_unsure);
        self.undated_at = Some(known.map_or(now, |it| it.meet(now)));
        (self.arrival, self.is_loaded) = (reading.filter(|_| known.is_none()), true);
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
            is_unsure: _,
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
    /// run or season can count them, so it takes only from what they bring to theirs.
    ///
    /// While they are all uncounted, the station's date of `now` says how much goes on into a new season.
    pub fn follow<'a>(&mut self, ahead: impl Iterator<Item = &'a Request>, now: Option<Receipt>) {
        let Some(date) = self.date else { return };
        let (mut sum, mut run, mut season) = (self.amount(), Run::MAX, Some(u32::MAX));
        for other in ahead.filter(|it| it.field() == self.field() && it.amount() != 0) {
            let delivery = other.delivery.as_ref();
            // A correction that was long on its way cannot be meant for an addition from after its date.
            let is_meant = other.is_correction() || other.not_before <= self.not_before;
            match delivery.and_then(Delivery::ack) {
                Some(ack) if ack.first_run > date.run && is_meant => {
                    (sum, run) = (sum + other.amount(), run.min(ack.first_run));
                    season =
                        season.min(delivery.and_then(Delivery::season).filter(|_| !ack.repeat));
                }
                None if other.is_correction() && !other.is_over => sum += other.amount(),
                _ => {}
            }
        }
        if sum >= 0 {
            self.season_date = now.filter(|it| it.leap().unwrap_or(it.since().run) <= run);
            (self.date, self.covered_in) = (Some(Stamp { run, ..date }), season);
        }
    }

    /// Gives a correction the date of this `status`, if it is yet to be sent and its cover is of that season.
    /// Returns false while the station recovers: it may put the correction off until its first commit of
    /// the season, and after that it refuses any date from before.
    pub fn date_if_covered(&mut self, status: &Status) -> bool {
        if self.delivery.is_some() || self.covered_in != Some(status.season) {
            return true;
        }
        let now = status.resend.clone().filter(|_| !status.recovering);
        let now = now.and_then(|it| it.date);
        now.map(|it| self.season_date = Some(it)).is_some()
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

    /// An earlier gateway took it, and may have sent it before or after any other.
    pub fn resume(&mut self) {
        let since = self.since.unwrap_or_default();
        match self.delivery() {
            Some(it) => it.may_have_been_sent(&sent(since, Some(Receipt::sent(since)))),
            None => self.order.1 = self.order.1.or(Some(since.run)),
        }
    }

    pub(super) fn delivery(&mut self) -> Option<&mut Delivery> {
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
}

fn no_clock() -> Problem {
    Problem {
        error: "no-time-lock".into(),
        message: Refusal::NoTimeLock.to_string(),
        retry: true,
        ..Problem::default()
    }
}

fn sent(since: Stamp, date: Option<Receipt>) -> Resend {
    Resend {
        unanswered: since.run,
        epoch: since.epoch,
        date,
    }
}
