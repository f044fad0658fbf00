//! What one connection has published, and whether the broker has it.
//!
//! A broker may acknowledge what its access list drops, and may reload that list at any time. So the
//! gateway subscribes to all that it publishes, and a message has arrived only once it has come back.
//!
//! While a connection is far behind, Mosquitto leaves out packets of every kind. It keeps the messages
//! among them for the next connection. So a gap in a flood ends this one, once what came before is saved.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rumqttc::QoS;

use crate::wire::{Broker, Heard, Message, PATIENCE, TooLarge, Wire};

/// The most messages that wait for the broker's acknowledgement.
const WINDOW: usize = 16;

/// How long after its acknowledgements a broker may take to send a message back.
const ECHO_PATIENCE: Duration = Duration::from_secs(10);

/// How often a topic that the broker drops is tried again.
const RETEST: Duration = Duration::from_secs(3);

/// The same for a limit on length that it does not announce. Each try costs the connection.
const RETEST_LIMIT: Duration = Duration::from_secs(60);

/// A broker that has crashed publishes no will, and may come back with `online` still true. So that word
/// expires unless it is renewed.
const ONLINE_EXPIRY_S: u32 = 150;
const ONLINE_RENEWAL: Duration = Duration::from_secs(60);

/// So many messages in a row may have filled what the broker buffers for a connection.
const FLOOD: usize = 200;

/// The most that a packet adds to its topic and its payload.
const HEADER_BYTES: usize = 10;

/// A message's topic and payload.
type Sent = (String, Vec<u8>);

pub(crate) struct Link<'a> {
    pub broker: &'a Broker,
    pub wire: Wire,
    /// Whether the broker had kept the gateway's subscriptions.
    pub has_session: bool,
    max_packet_bytes: usize,
    /// The topic `online`, and when it was last said to be true, unless it has since been false.
    online: String,
    online_at: Option<Instant>,
    pub inbox: Vec<Message>,
    /// The id of the last message, and how many have had consecutive ones.
    streak: (u16, usize),
    /// Whether a message was left out. None after it is taken, since readings depend on their order.
    pub has_gap: bool,
    has_answered: bool,
    /// The subscriptions that await an answer: the topic of each that the gateway cannot do without.
    subscribing: VecDeque<Option<String>>,
    unacknowledged: VecDeque<Sent>,
    unechoed: VecDeque<Sent>,
    /// The [families](family) that have lost a message, each with its last, to try it with.
    dropped: BTreeMap<String, Sent>,
    retest_at: Instant,
    opened_at: Instant,
    /// Whether such a family has come to work. What it has lost is to be published again.
    pub is_mended: bool,
    /// The families with a message that the broker cannot take.
    too_large: BTreeSet<String>,
}

/// A topic, less the number of one of many.
fn family(topic: &str) -> &str {
    topic
        .trim_end_matches(|it: char| it.is_ascii_digit())
        .trim_end_matches('/')
}

impl<'a> Link<'a> {
    /// Connects as `id`. When the connection ends, the broker publishes `false` as any `online`.
    pub fn open(broker: &'a Broker, id: &str, online: Option<&str>) -> Result<Self> {
        let (wire, terms) = Wire::open(broker, id, online.map(|it| (it, "false")))?;
        Ok(Link {
            broker,
            wire,
            has_session: terms.has_session,
            max_packet_bytes: terms.max_packet_bytes.map_or(usize::MAX, |it| it as usize),
            online: online.unwrap_or_default().to_owned(),
            online_at: None,
            inbox: Vec::new(),
            streak: (0, 0),
            has_gap: false,
            has_answered: false,
            subscribing: VecDeque::new(),
            unacknowledged: VecDeque::new(),
            unechoed: VecDeque::new(),
            dropped: BTreeMap::new(),
            retest_at: Instant::now(),
            opened_at: Instant::now(),
            is_mended: false,
            too_large: BTreeSet::new(),
        })
    }

    /// The backlog may crowd out the first answers, so it asks until one comes. It asks to leave `online`,
    /// which it does not need queued.
    pub fn await_answer(&mut self) -> Result<()> {
        let began = Instant::now();
        while !self.has_answered {
            ensure!(
                began.elapsed() < PATIENCE || self.inbox.len() >= FLOOD,
                "it does not answer"
            );
            self.wire.unsubscribe(&self.online);
            self.listen(RETEST, |it| it.has_answered)?;
        }
        self.inbox.iter_mut().for_each(|it| it.was_queued = true);
        Ok(())
    }

    /// Returns once the broker has granted them all.
    pub fn subscribe(&mut self, topics: &[String], qos: QoS) -> Result<()> {
        self.subscribing.extend(topics.iter().cloned().map(Some));
        topics.iter().for_each(|it| self.wire.subscribe(it, qos));
        self.await_subscriptions()
    }

    /// The same at QoS 1, [with the flag](Wire::subscribe_with_retain_flag).
    pub fn subscribe_with_retain_flag(&mut self, topics: &[String]) -> Result<()> {
        self.subscribing.extend(topics.iter().cloned().map(Some));
        (topics.iter()).for_each(|it| self.wire.subscribe_with_retain_flag(it));
        self.await_subscriptions()
    }

    /// Subscribes at QoS 1, and returns once the broker has granted or refused each.
    pub fn subscribe_if_allowed(&mut self, topics: &[String]) -> Result<()> {
        self.ask_for(topics, QoS::AtLeastOnce);
        self.await_subscriptions()
    }

    /// Subscribes to topics that it can do without. The next subscription waits for these answers too.
    pub fn ask_for(&mut self, topics: &[String], qos: QoS) {
        self.subscribing.extend(topics.iter().map(|_| None));
        (topics.iter()).for_each(|it| self.wire.subscribe(it, qos));
    }

    /// The same as [`Self::subscribe_if_allowed`]. A broker may end the connection at one that it denies, and the next then does without.
    pub fn subscribe_or_do_without(&mut self, topics: &[String]) -> Result<()> {
        if !self.broker.owes_answer.swap(true, Relaxed) {
            self.subscribe_if_allowed(topics)?;
        }
        self.broker.owes_answer.store(false, Relaxed);
        Ok(())
    }

    fn await_subscriptions(&mut self) -> Result<()> {
        self.wait_until("it does not answer", |it| it.subscribing.is_empty())
    }

    /// The longest payload that the broker may take on `topic`.
    pub fn room(&self, topic: &str) -> usize {
        let told = self
            .max_packet_bytes
            .saturating_sub(topic.len() + HEADER_BYTES);
        told.min(self.broker.too_large.load(Relaxed).saturating_sub(1))
    }

    /// Publishes on a topic that it has subscribed to at QoS 0. [`Self::confirm`] waits for the echo.
    pub fn publish(
        &mut self,
        topic: &str,
        retain: bool,
        payload: impl Into<Vec<u8>>,
    ) -> Result<()> {
        let sent = (topic.to_owned(), payload.into());
        match self.await_echo(&sent) {
            true => self.send(sent, retain),
            false => Ok(()),
        }
    }

    /// Has [`Self::confirm`] wait for a message that any connection sends. Returns whether it has room.
    pub fn await_echo(&mut self, sent: &Sent) -> bool {
        let (family, has_room) = (family(&sent.0), sent.1.len() <= self.room(&sent.0));
        match self.dropped.get_mut(family) {
            _ if !has_room => _ = self.too_large.insert(family.into()),
            Some(last) => *last = sent.clone(),
            None => self.unechoed.push_back(sent.clone()),
        }
        has_room
    }

    /// Has the broker retain a message that is not too long for it, and looks for no echo.
    pub fn send_if_room(&mut self, sent: Sent) -> Result<()> {
        match sent.1.len() <= self.room(&sent.0) {
            true => self.send(sent, true),
            false => Ok(()),
        }
    }

    fn send(&mut self, sent: Sent, retain: bool) -> Result<()> {
        self.wait_until("it acknowledges nothing", |it| {
            it.unacknowledged.len() < WINDOW
        })?;
        let (topic, payload) = (&sent.0, sent.1.clone());
        let is_online = *topic == self.online && payload == b"true";
        if *topic == self.online {
            self.online_at = is_online.then(Instant::now);
        }
        match is_online {
            true => (self.wire).publish_expiring(topic, payload, QoS::AtLeastOnce, ONLINE_EXPIRY_S),
            false => self.wire.publish(topic, retain, payload),
        }
        self.unacknowledged.push_back(sent);
        Ok(())
    }

    /// At QoS 0, it fills no absent subscriber's queue.
    pub fn renew_online(&mut self) {
        if let Some(at) = self
            .online_at
            .as_mut()
            .filter(|it| it.elapsed() > ONLINE_RENEWAL)
        {
            *at = Instant::now();
            (self.wire).publish_expiring(
                &self.online,
                b"true".into(),
                QoS::AtMostOnce,
                ONLINE_EXPIRY_S,
            );
        }
    }

    /// Returns once each message has come back, or is taken to be dropped.
    pub fn confirm(&mut self) -> Result<()> {
        self.wait_until("it acknowledges nothing", |it| it.unacknowledged.is_empty())?;
        // Once one topic is dropped, all is to be published again anyway.
        let patience = if self.dropped.is_empty() {
            ECHO_PATIENCE
        } else {
            ECHO_PATIENCE / 10
        };
        self.listen(patience, |it| it.unechoed.is_empty())?;
        let lost = self.unechoed.drain(..);
        (self.dropped).extend(lost.map(|it| (family(&it.0).to_owned(), it)));
        Ok(())
    }

    /// Whether the broker has every message of a `family`, since all was last published again.
    pub fn has_all(&mut self, family: &str) -> Result<bool> {
        self.confirm()?;
        Ok(!self.is_mended
            && !self.dropped.contains_key(family)
            && !self.too_large.contains(family))
    }

    /// Now and then, repeats the last message of each family that the broker drops.
    pub fn retest(&mut self) -> Result<()> {
        if !self.too_large.is_empty() && self.opened_at.elapsed() > RETEST_LIMIT {
            self.is_mended |= self.broker.too_large.swap(usize::MAX, Relaxed) < usize::MAX;
            self.too_large.retain(|_| !self.is_mended);
        }
        if Instant::now() >= self.retest_at {
            self.retest_at = Instant::now() + RETEST;
            for sent in Vec::from_iter(self.dropped.values().cloned()) {
                self.send(sent, false)?;
            }
        }
        Ok(())
    }

    /// A topic of each family that has lost a message.
    pub fn dropped(&self) -> impl Iterator<Item = &str> {
        let last = self.dropped.values().map(|it| &it.0);
        last.chain(&self.too_large).map(String::as_str)
    }

    fn wait_until(&mut self, otherwise: &str, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let queued = |it: &Self| it.inbox.iter().filter(|it| it.id.is_some()).count();
        let progress = |it: &Self| (it.streak, it.unacknowledged.len(), it.subscribing.len());
        let mut silence = Duration::ZERO;
        loop {
            let before = progress(self);
            if self.listen(RETEST, &is_done)? {
                return Ok(());
            }
            // On a slow link, the answer may lie behind a long backlog. After a flood, it may be left out.
            silence = if progress(self) == before {
                silence + RETEST
            } else {
                Duration::ZERO
            };
            let patience = if queued(self) >= FLOOD {
                RETEST
            } else {
                PATIENCE
            };
            ensure!(silence < patience, "{otherwise}");
        }
    }

    /// Takes what the broker sends until it `is_done`, or for `wait`. Returns whether it is.
    pub fn listen(&mut self, wait: Duration, is_done: impl Fn(&Self) -> bool) -> Result<bool> {
        let began = Instant::now();
        while !is_done(self) {
            match self.wire.hear(wait.saturating_sub(began.elapsed())) {
                Ok(None) => return Ok(false),
                Ok(Some(heard)) => self.take(heard)?,
                Err(error) => {
                    if let Some(sent) = self
                        .unacknowledged
                        .front()
                        .filter(|_| error.is::<TooLarge>())
                    {
                        self.broker.too_large.fetch_min(sent.1.len(), Relaxed);
                    } else {
                        // It may come back with other settings.
                        self.broker.too_large.store(usize::MAX, Relaxed);
                    }
                    return Err(error);
                }
            }
        }
        Ok(true)
    }

    fn take(&mut self, heard: Heard) -> Result<()> {
        match heard {
            Heard::Accepted(_) => {}
            Heard::Unsubscribed => self.has_answered = true,
            Heard::Message(Message { id: Some(id), .. }) if self.follows_gap(id) => {}
            Heard::Subscribed { is_refused } => {
                if let Some(topic) = self.subscribing.pop_front().flatten() {
                    ensure!(
                        !is_refused,
                        "it refuses a subscription to {topic}: see its access list"
                    );
                }
            }
            Heard::Published { is_refused } => {
                if let Some(sent) = self.unacknowledged.pop_front().filter(|_| is_refused)
                    && self.stop_awaiting(|it| *it == sent)
                {
                    self.dropped.insert(family(&sent.0).into(), sent);
                }
            }
            Heard::Message(mut message) => {
                let is_echo = |it: &Sent| it.0 == message.topic && it.1 == message.payload;
                let family = family(&message.topic);
                let is_awaited = !message.is_retained && self.stop_awaiting(is_echo);
                if !message.is_retained
                    && !is_awaited
                    && self.dropped.get(family).is_some_and(is_echo)
                {
                    self.dropped.remove(family);
                    self.is_mended = true;
                }
                message.is_echo = is_awaited;
                self.inbox.push(message);
            }
        }
        Ok(())
    }

    /// Under 3.1.1, messages that are `taken` a few at a time are no flood. A gap after them is an overflow.
    pub fn end_streak(&mut self, taken: &[Message]) {
        if self.wire.is_old() && taken.iter().filter(|it| it.id.is_some()).count() < FLOOD {
            self.streak.1 = 0;
        }
    }

    fn follows_gap(&mut self, id: u16) -> bool {
        let (last, len) = self.streak;
        let is_next = id == last.checked_add(1).unwrap_or(1);
        self.has_gap |= !is_next && len >= FLOOD;
        self.streak = (id, if is_next { len + 1 } else { 1 });
        self.has_gap
    }

    fn stop_awaiting(&mut self, is_it: impl Fn(&Sent) -> bool) -> bool {
        let place = self.unechoed.iter().position(is_it);
        place.and_then(|it| self.unechoed.remove(it)).is_some()
    }
}
