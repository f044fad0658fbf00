//! Finds out whether the broker has dropped inputs.
//!
//! A broker whose queue for the gateway is full acknowledges a message to its sender, drops it, and tells
//! nobody. That queue stays full until the gateway takes from it. So before it does, it sends itself a
//! numbered *probe* through the same queue. A probe that a later one overtakes was dropped.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::link::{Broker, Link};
use crate::store::Fatal;
use crate::wire::{Heard, Message, PATIENCE, Purpose, Wire};

/// How long a probe may be away before another follows it.
const PAUSE: Duration = Duration::from_secs(2);

/// How often the queue is found empty before a message that should have come through it is given up.
const EMPTY_ROUNDS: u32 = 3;

/// The will of the first probe's connection. Mosquitto publishes it as it stops, and forgets it in a crash.
pub(crate) const STOPPED: &str = r#"{"gone":"broker"}"#;

/// What Mosquitto queues by default. It stands in for a probe that could not be sent.
const USUAL_QUEUE: usize = 1000;

#[derive(Serialize, Deserialize)]
struct Probe {
    gateway: String,
    number: u64,
    tenure: Option<Tenure>,
}

/// The station's fleet, and the epoch of its last commit.
pub(crate) type Tenure = (String, u32);

/// What outlasts a connection.
pub(crate) struct Prober {
    /// Names this process in its probes, and is the name of a socket for as long as it lives.
    name: String,
    _socket: UnixDatagram,
    sent: AtomicU64,
    /// The latest epoch in which other hardware is known to have had the station's id.
    rival_epoch: AtomicU32,
    /// Until it has been taken whole. Connections that fail must not fill the queue with more probes.
    backlog: Mutex<Option<Backlog>>,
    /// The probes that lay behind a gap. Unless the backlog has them, the gap was an overflow.
    owed: Mutex<Vec<u64>>,
}

/// What the broker queued while the gateway was away.
#[derive(Default)]
struct Backlog {
    requests: usize,
    /// The probe that was sent before the session was resumed, until it comes back.
    knock: Option<u64>,
    /// Whether one was sent at the end of the gateway's last absence.
    is_tested: bool,
}

/// One connection's probes.
pub(crate) struct Probes<'a> {
    prober: &'a Prober,
    pub topic: String,
    /// Whether the session is known to have had this topic. One of an earlier release queues no probe.
    pub was_subscribed: bool,
    /// Those that have yet to come back.
    away: VecDeque<(u64, Instant)>,
    /// How often the queue has been found empty since the oldest of those was sent.
    pub empty_rounds: u32,
}

/// A broker gives a session to whoever comes last. A rover's gateways are all on its machine, so a
/// socket's name there keeps the second away, and goes with its process.
pub(crate) fn lock(name: &str) -> Result<UnixDatagram> {
    let name = blake3::hash(name.as_bytes());
    match UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name.as_bytes())?) {
        Err(error) if error.kind() == ErrorKind::AddrInUse => bail!(Fatal(
            "another gateway of this rover uses that broker: stop it, or give another --mqtt-prefix".into()
        )),
        bound => Ok(bound?),
    }
}

impl Prober {
    pub fn new() -> Result<Self> {
        let name = uuid::Uuid::new_v4().simple().to_string();
        Ok(Prober {
            _socket: lock(&name)?,
            name,
            sent: AtomicU64::new(0),
            rival_epoch: AtomicU32::new(0),
            backlog: Mutex::default(),
            owed: Mutex::default(),
        })
    }

    fn backlog(&self) -> MutexGuard<'_, Option<Backlog>> {
        self.backlog.lock().expect("a panic ends the gateway")
    }

    fn owed(&self) -> MutexGuard<'_, Vec<u64>> {
        self.owed.lock().expect("a panic ends the gateway")
    }

    /// Fails while the station, which is in `epoch`, may have been replaced. Both machines' gateways would
    /// take the session from each other, and this one would refuse inputs that the other can count.
    pub fn give_way(&self, epoch: u32) -> Result<()> {
        let rival = self.rival_epoch.load(Relaxed);
        ensure!(
            rival <= epoch,
            "it is left to the hardware that had this station's id in epoch {rival}, until this station reaches that"
        );
        Ok(())
    }

    fn next(&self, tenure: Option<Tenure>) -> (u64, Vec<u8>) {
        let number = self.sent.fetch_add(1, Relaxed);
        let gateway = self.name.clone();
        let probe = Probe {
            gateway,
            number,
            tenure,
        };
        (number, json!(probe).to_string().into())
    }
}

impl<'a> Probes<'a> {
    /// To `resume` the session empties its queue, so the first probe goes ahead of that, as the client `id`.
    pub fn knock(
        broker: &'a Broker,
        id: &str,
        topic: String,
        resume: impl FnOnce() -> Result<Link<'a>>,
    ) -> Result<(Self, Link<'a>)> {
        let prober = &broker.prober;
        let send = || {
            let ((wire, _), (number, probe)) = (
                Wire::open(broker, id, Purpose::Knock, (&topic, STOPPED)).ok()?,
                prober.next(None),
            );
            wire.publish(&topic, false, probe);
            let is_tested = matches!(
                wire.hear(PATIENCE),
                Ok(Some(Heard::Published { is_refused: false }))
            );
            Some(Backlog {
                requests: 0,
                knock: is_tested.then_some(number),
                is_tested,
            })
        };
        let earlier = prober.backlog().take();
        *prober.backlog() = earlier
            .map(|it| Backlog {
                is_tested: false,
                ..it
            })
            .or_else(send);
        let link = resume()?;
        let mut backlog = prober.backlog();
        let backlog = backlog.get_or_insert_default();
        backlog.knock.take_if(|_| !link.has_session);
        Ok((
            Probes {
                prober,
                topic,
                was_subscribed: false,
                away: VecDeque::new(),
                empty_rounds: 0,
            },
            link,
        ))
    }

    /// Whether a message that comes now may have waited at the broker since the last connection.
    pub fn is_in_backlog(&self) -> bool {
        self.prober.backlog().is_some() && !self.are_denied()
    }

    /// Whether none comes back, though the queue is empty.
    pub fn are_denied(&self) -> bool {
        !self.away.is_empty() && self.empty_rounds >= EMPTY_ROUNDS
    }

    /// The next connection must bring those that are away.
    pub fn await_in_backlog(&self) {
        let away = self.away.iter().filter(|_| !self.are_denied());
        self.prober.owed().extend(away.map(|it| it.0));
    }

    /// Heeds the probe that the last gateway has retained. The station is in `epoch` of `fleet`.
    pub fn heed_last(&mut self, link: &Link, fleet: &str, epoch: u32) -> Result<()> {
        let is_last = |it: &&Message| it.is_replay && it.topic == self.topic;
        self.was_subscribed |= link.inbox.iter().any(|it| is_last(&it));
        if let Some(last) = link.inbox.iter().find(is_last).and_then(read)
            && last.gateway != self.prober.name
        {
            // Another name of the same broker gets past the first lock.
            lock(&last.gateway)?;
            if let Some((_, rival)) = last.tenure.filter(|it| it.0 == fleet) {
                self.prober.rival_epoch.fetch_max(rival, Relaxed);
            }
        }
        self.prober.give_way(epoch)
    }

    /// Sends one if it `is_due`, as before the gateway takes from the queue, or if the last has not come back.
    pub fn send_if_due(
        &mut self,
        link: &mut Link,
        is_due: bool,
        tenure: Option<Tenure>,
    ) -> Result<()> {
        let is_first = self.prober.backlog().is_some() && self.away.is_empty();
        if is_first || is_due || self.away.back().is_some_and(|it| it.1.elapsed() > PAUSE) {
            let (number, probe) = self.prober.next(tenure);
            // The oldest is enough to show a loss.
            if self.are_denied() {
                self.away.truncate(1);
            }
            if self.away.is_empty() {
                self.empty_rounds = 0;
            }
            self.away.push_back((number, Instant::now()));
            if !link.refuses_probes {
                link.send((self.topic.clone(), probe), is_first)?;
                link.confirm()?;
            }
        }
        Ok(())
    }

    pub fn hear_request(&mut self) {
        self.prober
            .backlog()
            .iter_mut()
            .for_each(|it| it.requests += 1);
    }

    /// Takes a message on its topic. Returns whether that shows the broker to have dropped one.
    pub fn hear(&mut self, message: &Message) -> bool {
        let Some(Probe { number, .. }) = read(message).filter(|it| it.gateway == self.prober.name)
        else {
            return false;
        };
        self.prober.owed().retain(|&it| it != number);
        let mut backlog = self.prober.backlog();
        (backlog.iter_mut()).for_each(|it| _ = it.knock.take_if(|it| *it == number));
        let Some(overtaken) = self.away.iter().position(|it| it.0 == number) else {
            return false;
        };
        self.away.drain(..=overtaken);
        self.empty_rounds = 0;
        let was_full = backlog.take().is_some_and(|it| {
            let is_dropped = self.was_subscribed && it.knock.is_some() && it.requests > 0;
            is_dropped || (it.knock.is_some() || !it.is_tested) && it.requests >= USUAL_QUEUE
        });
        self.prober.owed().drain(..).count() + overtaken > 0 || was_full
    }
}

fn read(message: &Message) -> Option<Probe> {
    serde_json::from_slice(&message.payload).ok()
}
