//! A second connection, which sees what the session's queue at the broker may drop.
//!
//! Its last will is the first message in that queue whenever the gateway goes. So if the queue comes
//! without it, the broker has dropped its oldest messages.
//!
//! Under MQTT 3.1.1 a burst overflows the queue of a gateway that is up. There the sentry also gets a
//! copy of each request, at QoS 0, which waits for no acknowledgement. The first of the two is taken.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result};
use rumqttc::QoS;

use crate::link::Broker;
use crate::wire::{Heard, Message, PATIENCE, Purpose, Wire};

pub(super) const GONE: &str = r#"{"gone":"gateway"}"#;

pub(super) struct Sentry {
    wire: Wire,
    has_copies: bool,
    copies: Vec<Message>,
    /// For each request, how many more copies of it have come than originals.
    lead: HashMap<blake3::Hash, i64>,
    /// The next probe after its subscriptions. Until that is back, a copy could overtake an earlier request.
    pub first_probe: u64,
}

impl Sentry {
    /// Its will goes to `probes`, and it gets copies of what is `watched`.
    pub fn post(
        broker: &Broker,
        id: &str,
        (probes, first_probe): (&str, u64),
        watched: &[String],
    ) -> Result<Self> {
        let mut sentry = Sentry {
            wire: Wire::open(broker, id, Purpose::Sentry, (probes, GONE))?.0,
            has_copies: !watched.is_empty(),
            copies: Vec::new(),
            lead: HashMap::new(),
            first_probe,
        };
        for topic in watched {
            sentry.wire.subscribe(topic, QoS::AtMostOnce);
            while let Heard::Message(it) = sentry.wire.hear(PATIENCE)?.context("no answer")? {
                sentry.copies.push(it);
            }
        }
        Ok(sentry)
    }

    /// Fails once its connection has.
    pub fn listen(&mut self) -> Result<()> {
        while let Some(heard) = self.wire.hear(Duration::ZERO)? {
            if let Heard::Message(it) = heard {
                self.copies.push(it);
            }
        }
        Ok(())
    }

    /// The copies that have come before their originals.
    pub fn take_copies(&mut self) -> Vec<Message> {
        let mut copies = std::mem::take(&mut self.copies);
        copies.retain(|it| !it.is_replay && self.leads(it, 1));
        copies
    }

    /// Whether a request of the session comes before its copy.
    pub fn is_news(&mut self, original: &Message) -> bool {
        !self.has_copies || original.is_replay || self.leads(original, -1)
    }

    fn leads(&mut self, message: &Message, side: i64) -> bool {
        let hash = blake3::hash(&[message.topic.as_bytes(), &message.payload].concat());
        let lead = self.lead.remove(&hash).unwrap_or(0) + side;
        self.lead.extend((lead != 0).then_some((hash, lead)));
        lead * side > 0
    }
}
