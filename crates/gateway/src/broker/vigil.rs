//! Looks for losses that a broker tells nobody of, beside the full queue that a [probe](crate::probe) shows:
//! a queue that has lost its head, a crash, and an access list that keeps requests back.

use std::time::{Duration, Instant};

use anyhow::Result;
use quiet_mesh_client::Timestamp;
use serde::{Deserialize, Serialize};

use super::Session;
use super::sentry::{GONE, Sentry};
use crate::loss::Loss;
use crate::probe::{EMPTY_ROUNDS, STOPPED};
use crate::store::Store;
use crate::wire::Message;

/// What the gateway sends itself on the topics of requests, to see that it may read them.
pub(super) const TEST: &[u8] = br#"{"probe":true}"#;

pub(super) const UPTIME: &str = "$SYS/broker/uptime";

const REQUESTS: [&str; 2] = ["input", "order"];

/// How often the gateway makes sure that it may still read.
const READ_TEST: Duration = Duration::from_secs(3);

/// How long after an attempt to post a sentry the next is made.
const REPOST: Duration = Duration::from_secs(60);

/// A broker rounds its uptime, and that takes a moment to come.
const UPTIME_SLACK_S: i64 = 3;

/// How old the saved time of contact may grow. It need only outlast a step of this machine's clock.
const CONTACT_S: i64 = 600;

/// What the next connection must know.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Notes {
    has_sentry: bool,
    /// A second of this machine's clock up to which no crash of the broker has gone unreported.
    contact: Option<i64>,
    /// Whether the last test of each topic of requests came back.
    could_read: [Option<bool>; 2],
}

pub(super) struct Vigil {
    /// The name of `notes` in the store.
    name: String,
    notes: Notes,
    saved: Notes,
    sentry_id: String,
    pub sentry: Option<Sentry>,
    post_at: Instant,
    /// While the last sentry's will is awaited, whether a request has come.
    has_queued: Option<bool>,
    has_uptime: bool,
    read_at: Instant,
    /// For each test that is away, how often the queue has been empty since.
    tests: [Option<u32>; 2],
}

impl Vigil {
    pub fn load(store: &Store, name: String, sentry_id: String, has_session: bool) -> Result<Self> {
        let saved: Notes = store.get(&name)?.unwrap_or_default();
        let contact = saved.contact.filter(|_| has_session);
        Ok(Vigil {
            name,
            notes: Notes {
                contact: contact.or(Some(Timestamp::now().as_second())),
                has_sentry: saved.has_sentry && has_session,
                ..saved
            },
            saved,
            sentry_id,
            sentry: None,
            post_at: Instant::now(),
            has_queued: (saved.has_sentry && has_session).then_some(false),
            has_uptime: false,
            read_at: Instant::now(),
            tests: [None; 2],
        })
    }
}

impl Session<'_> {
    /// Takes each message of the session, in its order.
    pub(super) fn watch(&mut self, message: &Message) -> Result<()> {
        let request = REQUESTS
            .iter()
            .position(|it| self.topic(it) == message.topic);
        let (vigil, at) = (&mut self.vigil, message.at.as_second());
        let is_will =
            |it: &str| message.topic == self.probes.topic && message.payload == it.as_bytes();
        match request {
            _ if message.is_replay => {}
            Some(nth) if message.payload == TEST => self.note_reading(nth, true)?,
            Some(_) => vigil.has_queued = vigil.has_queued.and(Some(true)),
            None if is_will(GONE) => {
                (vigil.has_queued, vigil.notes.has_sentry) = (None, vigil.sentry.is_some());
            }
            None if is_will(STOPPED) => vigil.notes.contact = Some(at),
            None if let Some(uptime) = uptime(message) => {
                let away = vigil.notes.contact.map_or(0, |it| at - it);
                if !vigil.has_uptime && away > uptime + UPTIME_SLACK_S {
                    self.gateway.note_loss(Loss::Session)?;
                }
                if !vigil.has_uptime || away.abs() > CONTACT_S {
                    (vigil.has_uptime, vigil.notes.contact) = (true, Some(at));
                }
            }
            None => {}
        }
        Ok(())
    }

    /// Judges the backlog once it is over, and keeps a sentry posted from then on. It comes before
    /// messages are acknowledged, since it saves what they have shown.
    pub(super) fn keep_vigil(&mut self) -> Result<()> {
        let (requests, vigil) = (REQUESTS.map(|it| self.topic(it)), &mut self.vigil);
        if !self.probes.is_in_backlog() {
            if vigil.has_queued.take() == Some(true) && !self.probes.are_denied() {
                self.gateway.note_loss(Loss::Queue)?;
            }
            if vigil.sentry.is_none() && Instant::now() >= vigil.post_at {
                let watched = if self.link.wire.is_old() {
                    &requests[..]
                } else {
                    &[]
                };
                let probes = (&*self.probes.topic, self.probes.next_number());
                vigil.sentry = Sentry::post(self.link.broker, &vigil.sentry_id, probes, watched)
                    .inspect_err(|it| log::warn!("the broker takes no second connection: {it}"))
                    .ok();
                vigil.post_at = Instant::now() + REPOST;
            }
            vigil.notes.has_sentry = vigil.sentry.is_some();
        }
        if std::mem::replace(&mut vigil.saved, vigil.notes) != vigil.notes {
            self.gateway.store.set(&vigil.name, &vigil.notes)?;
        }
        Ok(())
    }

    /// A broker need not say that it denies a reader, so now and then the gateway tries.
    pub(super) fn test_reading(&mut self) -> Result<()> {
        if Instant::now() < self.vigil.read_at {
            return Ok(());
        }
        if !self.link.can_read(self.topic("online"))? {
            self.gateway.note_loss(Loss::Access)?;
            self.say_again(&self.topic("online"));
        }
        let is_empty = self.link.inbox.iter().all(|it| it.id.is_none());
        self.probes.empty_rounds += u32::from(is_empty);
        for (nth, name) in REQUESTS.into_iter().enumerate() {
            match &mut self.vigil.tests[nth] {
                Some(rounds) if *rounds + u32::from(is_empty) < EMPTY_ROUNDS => {
                    *rounds += u32::from(is_empty);
                    continue;
                }
                Some(_) => self.note_reading(nth, false)?,
                None => {}
            }
            self.vigil.tests[nth] = Some(0);
            self.link.send((self.topic(name), TEST.into()), false)?;
        }
        self.vigil.read_at = Instant::now() + READ_TEST;
        Ok(())
    }

    /// Requests may be lost from when a denial begins until it ends. A test that has never come back may
    /// only be one that the gateway may not write.
    fn note_reading(&mut self, nth: usize, can_read: bool) -> Result<()> {
        self.vigil.tests[nth] = None;
        if self.vigil.notes.could_read[nth].replace(can_read) == Some(!can_read) {
            self.gateway.note_loss(Loss::Access)?;
        }
        Ok(())
    }

    /// The topics of requests whose last test did not come back.
    pub(super) fn unread(&self) -> Vec<String> {
        let tested = REQUESTS.into_iter().zip(self.vigil.notes.could_read);
        Vec::from_iter(
            tested
                .filter(|it| it.1 == Some(false))
                .map(|it| self.topic(it.0)),
        )
    }
}

fn uptime(message: &Message) -> Option<i64> {
    let text = str::from_utf8(&message.payload)
        .ok()
        .filter(|_| message.topic == UPTIME)?;
    text.strip_suffix(" seconds")?
        .parse::<u32>()
        .ok()
        .map(i64::from)
}
