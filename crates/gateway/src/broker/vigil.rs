//! Looks for losses that a broker tells nobody of, beside the full queue that a [probe](crate::probe) shows:
//! a crash, an access list that no longer lets the gateway read, and a queue that drops its oldest message.
//!
//! For the last, the gateway subscribes to its own will, which is then the oldest message of each absence.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use quiet_mesh_client::Timestamp;
use rumqttc::QoS;
use serde::{Deserialize, Serialize};

use super::Session;
use crate::loss::Loss;
use crate::probe::STOPPED;
use crate::store::Store;
use crate::wire::Message;

const UPTIME: &str = "$SYS/broker/uptime";

/// How often the gateway makes sure that it may still read.
const READ_TEST: Duration = Duration::from_secs(3);

/// A broker rounds its uptime, and that takes a moment to come.
const UPTIME_SLACK_S: i64 = 3;

/// How old the saved time of contact may grow. It need only outlast a step of this machine's clock.
const CONTACT_S: i64 = 600;

/// What the next connection must know.
#[derive(Default, Serialize, Deserialize)]
struct Notes {
    /// A second of this machine's clock up to which no crash of the broker has gone unreported.
    contact: Option<i64>,
    /// Whether the broker queues the last connection's will.
    #[serde(default)]
    queues_will: bool,
}

pub(super) struct Vigil {
    /// The name of its [`Notes`] in the store.
    name: String,
    contact: i64,
    has_uptime: bool,
    read_at: Instant,
    pub queues_will: bool,
    /// Whether the backlog has yet to bring the last connection's will, and whether that was published.
    awaits_will: bool,
    was_offline: bool,
    /// Whether a request has come.
    pub has_requests: bool,
}

impl Vigil {
    pub fn load(store: &Store, name: String, has_session: bool) -> Result<Self> {
        let saved: Notes = store.get(&name)?.unwrap_or_default();
        let mut vigil = Vigil {
            name,
            contact: saved.contact.unwrap_or_default(),
            has_uptime: false,
            read_at: Instant::now(),
            queues_will: saved.queues_will,
            awaits_will: saved.queues_will && has_session,
            was_offline: false,
            has_requests: false,
        };
        vigil.note_will(store, false)?;
        if saved.contact.is_none() || !has_session {
            vigil.note_contact(store, Timestamp::now().as_second())?;
        }
        Ok(vigil)
    }

    fn note_contact(&mut self, store: &Store, at: i64) -> Result<()> {
        self.contact = at;
        self.save(store)
    }

    pub fn note_will(&mut self, store: &Store, is_queued: bool) -> Result<()> {
        match std::mem::replace(&mut self.queues_will, is_queued) == is_queued {
            true => Ok(()),
            false => self.save(store),
        }
    }

    fn save(&self, store: &Store) -> Result<()> {
        let notes = Notes {
            contact: Some(self.contact),
            queues_will: self.queues_will,
        };
        store.set(&self.name, &notes)
    }
}

impl Session<'_> {
    /// A broker may end the connection at a subscription that it denies. The next one then does without.
    pub(super) fn ask_for_uptime(&mut self) -> Result<()> {
        let is_unanswered = &self.link.broker.owes_uptime;
        if !is_unanswered.swap(true, Relaxed) {
            self.link.subscribe(&[UPTIME.into()], QoS::AtMostOnce)?;
        }
        is_unanswered.store(false, Relaxed);
        Ok(())
    }

    /// Takes each message of the session, in its order.
    pub(super) fn watch(&mut self, message: &Message) -> Result<()> {
        if message.topic == self.topic("online") && message.payload == b"false" {
            self.vigil.was_offline |= message.is_replay;
            self.vigil.awaits_will &= message.id.is_none();
        }
        let (vigil, at) = (&mut self.vigil, message.at.as_second());
        if message.is_replay {
            return Ok(());
        }
        if message.topic == self.probes.topic && message.payload == STOPPED.as_bytes() {
            vigil.note_contact(&self.gateway.store, at)?;
        } else if let Some(uptime) = uptime(message) {
            let away = at - vigil.contact;
            let is_first = !std::mem::replace(&mut vigil.has_uptime, true);
            if is_first && away > uptime + UPTIME_SLACK_S {
                self.gateway.note_loss(Loss::Session)?;
            }
            if is_first || away.abs() > CONTACT_S {
                vigil.note_contact(&self.gateway.store, at)?;
            }
        }
        Ok(())
    }

    /// Once the backlog is whole, sees whether it has lost its head, and provides one for the next.
    /// A broker that missed the end of a connection publishes no will.
    pub(super) fn judge_backlog(&mut self) -> Result<()> {
        if self.vigil.queues_will || self.probes.is_in_backlog() {
            return Ok(());
        }
        let vigil = &mut self.vigil;
        if std::mem::take(&mut vigil.awaits_will) && vigil.was_offline && vigil.has_requests {
            self.gateway.note_loss(Loss::Queue)?;
        }
        self.link
            .subscribe(&[self.topic("online")], QoS::AtLeastOnce)?;
        self.vigil.note_will(&self.gateway.store, true)
    }

    /// A broker need not say that it denies a reader, so now and then the gateway tries.
    pub(super) fn test_reading(&mut self) -> Result<()> {
        if Instant::now() < self.vigil.read_at {
            return Ok(());
        }
        let (online, qos) = match self.vigil.queues_will {
            true => (self.topic("online"), QoS::AtLeastOnce),
            false => (self.topic("online"), QoS::AtMostOnce),
        };
        if !self.link.can_read(online.clone(), qos)? {
            self.gateway.note_loss(Loss::Access)?;
            self.say_again(&online);
        }
        let is_empty = self
            .link
            .inbox
            .iter()
            .all(|it| it.id.is_none() || it.topic == online);
        self.probes.empty_rounds += u32::from(is_empty);
        self.vigil.read_at = Instant::now() + READ_TEST;
        Ok(())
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
