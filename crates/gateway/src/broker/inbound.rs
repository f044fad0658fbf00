//! The inputs and orders that come from the broker, and when they came.

use std::time::Duration;

use anyhow::Result;

use super::Session;
use crate::clock::Reading;
use crate::intake::{Batch, Origin};
use crate::keys::Keys;
use crate::loss::Loss;
use crate::request::{Answer, Kind};
use crate::wire::Message;

/// About the most messages that one write saves.
const MESSAGES: usize = 2048;

impl<'a> Session<'a> {
    /// The store's keys, with those that came with the greeting.
    pub(super) fn keys(&self) -> Result<Keys<'a>> {
        let pages = self
            .link
            .inbox
            .iter()
            .filter(|it| it.is_replay)
            .filter_map(|it| {
                let number = it.topic.strip_prefix(&self.topic("keys/"))?.parse().ok()?;
                Some((number, serde_json::from_slice(&it.payload).ok()?))
            });
        Keys::load(&self.gateway.store, self.fleet_id.clone(), pages.collect())
    }

    /// The broker has a key before the store has its request, and forgets the message only after that.
    pub(super) fn take_messages(&mut self, keys: &mut Keys) -> Result<()> {
        self.link
            .listen(Duration::ZERO, |it| it.inbox.len() >= MESSAGES)?;
        let has_requests = self.link.inbox.iter().any(|it| self.kind(it).is_some());
        self.vigil.has_requests |= has_requests;
        if has_requests {
            self.gateway.ask_the_time()?;
        }
        let tenure = (self.gateway.view().status.as_ref())
            .and_then(|it| Some((it.fleet.clone(), it.last_commit.as_ref()?.epoch)));
        self.probes
            .send_if_due(&mut self.link, has_requests, tenure)?;
        let messages = std::mem::take(&mut self.link.inbox);
        self.link.end_streak(&messages);
        for message in &messages {
            self.compare(message);
            self.watch(message)?;
        }
        let reading = (*self.gateway.reading()).or(self
            .results
            .newest
            .as_ref()
            .and_then(Reading::at_start_of));
        let mut batch = Batch::new(self.now(), reading);
        for message in &messages {
            if let Some(kind) = self.kind(message) {
                self.probes.hear_request();
                let origin = Origin {
                    waited_since: self.probes.is_in_backlog().then_some(self.heard),
                    may_be_foreign: message.is_replay && !self.is_first,
                };
                batch.add(
                    (kind, &message.payload),
                    origin,
                    &self.gateway.requests,
                    keys,
                )?;
            } else if message.topic == self.probes.topic && self.probes.hear(message) {
                self.gateway.note_loss(Loss::Queue)?;
            }
        }
        self.share(keys)?;
        if !batch.new.is_empty() {
            self.gateway.requests.take(batch.new, keys)?;
        }
        // An answer that ends the connection must not bring its message back.
        messages
            .iter()
            .for_each(|it| self.link.wire.acknowledge(it));
        (batch.answers.into_iter()).try_for_each(|it| self.answer(it))
    }

    /// Gives the store and the broker the keys that they lack.
    pub(super) fn share(&mut self, keys: &mut Keys) -> Result<()> {
        for (number, page) in keys.save()? {
            let topic = self.topic(&format!("keys/{number}"));
            self.link.publish(&topic, true, serde_json::to_vec(page)?)?;
        }
        self.link.confirm()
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
