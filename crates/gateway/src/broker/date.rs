//! The fleet's time, which the gateway publishes for senders to date their messages with.
//!
//! It comes back through the same queue as their messages. So what follows it there was published after it.

use std::collections::VecDeque;
use std::sync::MutexGuard;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quiet_mesh_core::{Lapse, Receipt, Run, Stamp};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::Session;
use crate::loss::Loss;
use crate::wire::{Message, lock};

pub(super) const TOPIC: &str = "keys/date";

/// How long a date may be away before another follows it.
const PAUSE: Duration = Duration::from_secs(2);

/// So many in a row that stay away from an idle queue show that the broker drops the topic.
const TRIES: usize = 3;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Resend {
    fleet: String,
    unanswered: Run,
    epoch: u32,
    date: Receipt,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    after: Vec<String>,
    gateway: String,
}

#[derive(Serialize, Deserialize)]
struct Date {
    fleet: String,
    /// What a message that is first sent now carries whenever it is sent again.
    resend: Resend,
    /// Whether its station was silent, so that `resend` may be too early.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    stale: bool,
    /// Whether an input with a new key and no date may end `unknown`.
    needs_dates: bool,
    /// With that, when the keys were sent that the station may lack.
    #[serde(default)]
    lapse: Option<Lapse>,
    /// Whether it is known to lack some.
    #[serde(default)]
    forgot_keys: bool,
    /// Earlier dates, each with its age in seconds.
    dates: Vec<(Receipt, u64)>,
    /// How many its process, the `gateway` of `resend`, had published before.
    number: u64,
    /// How many requests its state has taken.
    taken: u64,
    /// The epoch of its station's last commit.
    tenure: Option<u32>,
}

/// The dates of one connection.
pub(super) struct Dating {
    /// No message that comes now was published before this date. The store has it under the name `mark`.
    pub heard: Receipt,
    pub mark: String,
    /// Whether a message that comes now may have waited since the last connection.
    is_in_backlog: bool,
    /// Whether a sender has asked for one, or the broker holds another.
    pub is_due: bool,
    /// The `resend` and `taken` of the last, and whether it was stale.
    last: Option<(Resend, u64, bool)>,
    published_at: Instant,
    /// By number, those that have yet to come back.
    away: VecDeque<(u64, Receipt)>,
    /// How many of those found no request ahead of them.
    pub idle_tries: usize,
    /// Whether the broker has dropped other topics since the last came back.
    pub may_be_denied: bool,
}

impl Dating {
    pub fn new(heard: Receipt, mark: String) -> Self {
        Dating {
            heard,
            mark,
            is_in_backlog: true,
            is_due: true,
            last: None,
            published_at: Instant::now(),
            away: VecDeque::new(),
            idle_tries: 0,
            may_be_denied: false,
        }
    }

    pub fn is_catching_up(&self) -> bool {
        self.is_in_backlog && !self.is_dropped()
    }

    pub fn is_dropped(&self) -> bool {
        self.idle_tries >= TRIES
    }
}

impl<'a> Session<'a> {
    /// The latest time that is known to have come. No wrong clock can have put a committed run too late.
    pub(super) fn now(&self) -> Stamp {
        let heard = self.dating.heard.since();
        let told = self.gateway.dates().latest().map_or(heard, Receipt::since);
        // A result that the broker has retained may be another fleet's, and proves nothing.
        let committed = self.results.newest.iter().map(|it| it.run + 1);
        Stamp {
            epoch: told.epoch,
            run: committed.fold(told.run.max(heard.run), Run::max),
        }
    }

    /// The station's own date if that is of now, since it also names the season.
    pub(super) fn date(&self) -> Receipt {
        let now = self.now();
        let told = self.gateway.dates().latest().cloned();
        (told.filter(|it| it.since() == now)).unwrap_or(Receipt::sent(now))
    }

    pub(super) fn note_heard(&mut self, date: Receipt) -> Result<()> {
        if self.dating.heard != date {
            self.gateway.store.set(&self.dating.mark, &date)?;
            self.dating.heard = date;
        }
        Ok(())
    }

    /// Learns from the last gateway's date whether this one should give way, or raise an alarm.
    /// Nothing that is counted depends on that.
    pub(super) fn heed_rival(&mut self, message: &Message) -> Result<()> {
        let broker = self.link.broker;
        if let Ok(date) = serde_json::from_slice::<Date>(&message.payload)
            && date.resend.gateway != broker.process
            && date.fleet == self.fleet_id
        {
            if message.is_retained {
                // Another name of the same broker gets past the first lock.
                lock(&date.resend.gateway)?;
            }
            (broker.rival_epoch).fetch_max(date.tenure.unwrap_or(0), Relaxed);
            broker.give_way(self.now().epoch)?;
            if self.dating.is_in_backlog && date.taken > self.gateway.requests.taken() {
                self.gateway.note_loss(Loss::State)?;
            }
        }
        Ok(())
    }

    /// Takes a message on the date's topic, in its turn among the requests.
    pub(super) fn hear_date(&mut self, message: &Message) -> Result<()> {
        let date = serde_json::from_slice::<Date>(&message.payload).ok();
        let own = date.filter(|it| it.resend.gateway == self.link.broker.process);
        let mut owed = self.owed_dates();
        owed.retain(|&it| own.as_ref().is_none_or(|own| own.number != it));
        let away = &mut self.dating.away;
        let is_own = own.is_some();
        let place = own.and_then(|own| away.iter().position(|it| it.0 == own.number));
        let Some(overtaken) = place.filter(|_| message.id.is_some()) else {
            let is_displaced = away.is_empty() && !self.was_last_date(message);
            self.dating.is_due |= is_displaced;
            // A bridge has brought an old one back, which passes for current. So it is replaced even by a stale one.
            self.dating.last.take_if(|_| is_displaced && is_own);
            return Ok(());
        };
        let (_, date) = away.drain(..=overtaken).next_back().expect("it is away");
        let may_be_denied =
            std::mem::take(&mut self.dating.may_be_denied) || self.dating.is_dropped();
        if overtaken + owed.drain(..).count() > 0 && !may_be_denied {
            self.gateway.note_loss(Loss::Queue)?;
        }
        (self.dating.is_in_backlog, self.dating.idle_tries) = (false, 0);
        self.note_heard(date)
    }

    fn owed_dates(&self) -> MutexGuard<'a, Vec<u64>> {
        (self.link.broker.owed_dates.lock()).expect("a panic ends the gateway")
    }

    /// Ends a connection from which the broker has left out messages.
    pub(super) fn check_for_gap(&self) -> Result<()> {
        if self.link.has_gap && !self.dating.is_dropped() {
            self.owed_dates()
                .extend(self.dating.away.iter().map(|it| it.0));
        }
        ensure!(
            !self.link.has_gap,
            "it has left out messages, which the next connection brings"
        );
        Ok(())
    }

    /// Whether it is a second copy of the last. If another gateway insists on its own, they take slow turns.
    fn was_last_date(&self, message: &Message) -> bool {
        let (broker, date) = (
            self.link.broker,
            serde_json::from_slice::<Date>(&message.payload),
        );
        date.is_ok_and(|it| match it.resend.gateway == broker.process {
            true => it.number + 1 == broker.dates_sent.load(Relaxed),
            false => {
                self.dating.published_at.elapsed() < PAUSE
                    && it.taken > self.gateway.requests.taken()
            }
        })
    }

    /// Publishes the date if it has changed or is asked for, or if the last has not come back.
    ///
    /// A station that is silent may have gone on, and a date that is too early can leave an input `unknown`.
    /// So senders that ask then get none, and keep their inputs. Those that only test the queue are `stale`.
    pub(super) fn publish_date(&mut self) -> Result<()> {
        let stale = !self.gateway.dates().is_current;
        let (date, requests) = (self.date(), &self.gateway.requests);
        let resend = Resend {
            fleet: self.fleet_id.clone(),
            unanswered: date.since().run,
            epoch: date.since().epoch,
            date: date.clone(),
            after: requests.waiting_readings(),
            gateway: self.link.broker.process.clone(),
        };
        let dating = &mut self.dating;
        let news = Some((resend.clone(), requests.taken(), stale));
        let is_late = !dating.away.is_empty() && dating.published_at.elapsed() > PAUSE;
        let is_asked = !stale && std::mem::take(&mut dating.is_due);
        if !(is_asked || is_late || dating.last != news) {
            return Ok(());
        }
        if dating.is_dropped() {
            dating.away.truncate(TRIES);
        }
        let (broker, dates) = (self.link.broker, self.gateway.dates().ages());
        let number = broker.dates_sent.fetch_add(1, Relaxed);
        dating.away.push_back((number, date));
        dating.idle_tries += usize::from(is_late);
        (dating.last, dating.published_at) = (news, Instant::now());
        let view = self.gateway.view();
        let tenure = (view.status.as_ref()).and_then(|it| Some(it.last_commit.as_ref()?.epoch));
        drop(view);
        let needs_dates = self.gateway.keys.doubt().is_some();
        let known = self.gateway.dates();
        let (lapse, forgot_keys) = (known.lapse.filter(|_| needs_dates), known.forgot_keys);
        drop(known);
        let date = Date {
            fleet: self.fleet_id.clone(),
            resend,
            stale,
            needs_dates,
            lapse,
            forgot_keys,
            dates,
            number,
            taken: requests.taken(),
            tenure,
        };
        (self.link).send_if_room((self.topic(TOPIC), json!(date).to_string().into()))
    }
}
