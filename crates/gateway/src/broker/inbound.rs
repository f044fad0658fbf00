//! The inputs and orders that come from the broker, and when they came.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use quiet_mesh_client::Timestamp;

use super::{Session, date};
use crate::clock::Reading;
use crate::inbox::to_clear;
use crate::intake::{Batch, Origin, Retention};
use crate::loss::Loss;
use crate::message::{asks_for_date, is_sender};
use crate::request::{Answer, Kind};
use crate::senders::SENDERS;
use crate::wire::Message;

/// About the most messages that one write saves.
const MESSAGES: usize = 2048;

/// What Mosquitto queues by default. A backlog that long has probably lost its end.
const USUAL_QUEUE: usize = 1000;

/// The names in the store of the retained messages that were refused.
const RETAINED: &str = "retained/";

impl Session<'_> {
    /// A message is on the disk before the broker may forget it.
    pub(super) fn take_messages(&mut self) -> Result<()> {
        self.link
            .listen(Duration::ZERO, |it| it.inbox.len() >= MESSAGES)?;
        let messages = std::mem::take(&mut self.link.inbox);
        self.link.end_streak(&messages);
        if messages.iter().any(|it| self.kind(it).is_some()) {
            self.gateway.ask_the_time()?;
            self.dating.idle_tries = 0;
        }
        self.hear_records(&messages)?;
        let newest = self.results.newest.as_ref();
        let reading = (*self.gateway.reading()).or(newest.and_then(Reading::at_start_of));
        let mut batch = Batch::new(self.fleet_id.clone(), self.now(), reading);
        (batch.process, batch.date) = (self.link.broker.process.clone(), self.date());
        let mut latest_sent = Vec::new();
        for message in &messages {
            if let Some(kind) = self.kind(message) {
                self.take_request(kind, message, &mut batch)?;
            } else if message.topic == self.topic(date::TOPIC) {
                self.heed_rival(message)?;
                self.hear_date(message)?;
            } else if let Some(sender) = message.topic.strip_prefix(&self.topic("sent/")) {
                let number = serde_json::from_slice::<u64>(&message.payload).ok();
                latest_sent.extend(number.filter(|_| is_sender(sender)).map(|it| (sender, it)));
            } else {
                self.compare(message);
            }
        }
        self.gateway.requests.take(batch.new)?;
        self.note_numbers(&batch.numbers, &latest_sent)?;
        // If the queue is full, it is so until these are acknowledged, and the date shows that.
        self.publish_date()?;
        // An answer that ends the connection must not bring its message back.
        messages
            .iter()
            .for_each(|it| self.link.wire.acknowledge(it));
        (batch.answers.into_iter()).try_for_each(|it| self.answer(it))
    }

    fn take_request(&mut self, kind: Kind, message: &Message, batch: &mut Batch) -> Result<()> {
        if asks_for_date(&message.payload) {
            self.dating.is_due = true;
            return Ok(());
        }
        if let Some(id) = to_clear(&message.payload).filter(|_| kind == Kind::Order) {
            return self.gateway.clear(&id).map(drop);
        }
        let is_catching_up = self.dating.is_catching_up();
        if is_catching_up && self.link.broker.backlog.fetch_add(1, Relaxed) + 1 == USUAL_QUEUE {
            self.gateway.note_loss(Loss::Queue)?;
        }
        // A bridge brings a retained message again whenever it reconnects, as if it were just published.
        // Under 3.1.1 that has no flag, and only what comes with a subscription has.
        let (store, is_old) = (&self.gateway.store, self.link.wire.is_old());
        let name = format!("{RETAINED}{}", blake3::hash(&message.payload));
        let was_refused = (message.is_retained || is_old) && store.get::<bool>(&name)?.is_some();
        let is_replayed = is_old || is_catching_up && !message.was_queued || was_refused;
        let origin = Origin {
            not_before: self.dating.heard.clone(),
            retention: match message.is_retained {
                true if is_replayed => Retention::Replayed,
                true => Retention::Published,
                // Its sender may have sent it again as advised, which looks the same as a bridge's copy.
                false if was_refused => Retention::Published,
                false => Retention::None,
            },
        };
        let (requests, keys) = (&self.gateway.requests, &self.gateway.keys);
        let refused = batch.retained;
        batch.add((kind, &message.payload), origin, requests, keys)?;
        if batch.retained > refused {
            store.set(&name, &true)?;
        }
        Ok(())
    }

    /// Subscribes to the requests, so that the broker queues them while the gateway is away.
    ///
    /// Mosquitto changes the options of no subscription, so one that `is_of_earlier_release` is made anew.
    pub(super) fn subscribe_to_requests(&mut self, is_of_earlier_release: bool) -> Result<()> {
        for topic in ["input", "order"].map(|it| self.topic(it)) {
            if is_of_earlier_release {
                self.link.wire.unsubscribe(&topic);
            }
            self.link.subscribe_with_retain_flag(&[topic])?;
        }
        Ok(())
    }

    pub(super) fn subscribe_to_dates_and_numbers(&mut self) -> Result<()> {
        (self.link).subscribe_if_allowed(&[self.topic(date::TOPIC)])?;
        // RabbitMQ gives no retained message to a wildcard.
        let names = Vec::from_iter(self.gateway.view().senders.names().cloned());
        let senders = names.iter().map(String::as_str).chain(["+"]);
        let topics = Vec::from_iter(senders.map(|it| self.topic(&format!("sent/{it}"))));
        self.link.subscribe_or_do_without(&topics)
    }

    /// Saves which numbers have `come`, and how far each sender says that it has `sent`.
    fn note_numbers(&mut self, come: &[(String, u64)], sent: &[(&str, u64)]) -> Result<()> {
        if come.is_empty() && sent.is_empty() {
            return Ok(());
        }
        let (mut view, now) = (self.gateway.view(), Timestamp::now());
        come.iter()
            .for_each(|(name, seq)| view.senders.has_come(name, *seq, now));
        sent.iter()
            .for_each(|(name, seq)| view.senders.has_sent(name, *seq, now));
        view.edition += 1;
        self.gateway.store.set(SENDERS, &view.senders)
    }

    /// Which request a message is, if any. An empty one is how a retained message is cleared.
    fn kind(&self, message: &Message) -> Option<Kind> {
        match message.topic.strip_prefix(&self.own)? {
            _ if message.payload.is_empty() => None,
            "/input" => Some(Kind::Input),
            "/order" => Some(Kind::Order),
            _ => None,
        }
    }

    pub(super) fn answer(&mut self, answer: Answer) -> Result<()> {
        let topic = self.topic("fate");
        self.link
            .publish(&topic, false, answer.within(self.link.room(&topic)))
    }
}
