//! One network connection to the broker, in MQTT 5 or, for a broker that lacks it, 3.1.1.
//!
//! A message is acknowledged only once it is on the disk. Under 3.1.1 the broker chooses how many may
//! wait for that, often 20, and drops what overflows its queue behind them. Under 5 the client chooses.

use std::io::ErrorKind;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Mutex, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_client::Timestamp;
use rumqttc::v5::mqttbytes::{self as bytes5, v5 as packet5};
use rumqttc::{NetworkOptions, QoS, Transport, v5};
use tokio::sync::oneshot;

use crate::store::Fatal;
use crate::{request, tls};

pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

/// Well over the requests that can be open, so that the rest of a burst is at least refused.
const MAX_UNACKNOWLEDGED: u16 = 30_000;

/// Under MQTT 5 the broker keeps back any longer packet.
const MAX_PACKET_BYTES: u32 = 4 << 20;

/// 3.1.1 has only its own limit. Under a lower one, a long message would end each connection that it came on.
const MAX_OLD_PACKET_BYTES: usize = 1 << 28;

/// The packets that may wait for the connection's thread.
const WAITING_PACKETS: usize = 64;

/// The reason code `Packet too large`, which Mosquitto also puts in a PUBACK.
const TOO_LARGE: u8 = 0x95;

/// How to reach a broker, and what outlasts a connection to it.
pub(crate) struct Broker {
    /// As the user gave it: an IPv6 address has its brackets.
    pub host: String,
    pub port: u16,
    pub prefix: String,
    pub login: Option<(String, String)>,
    pub transport: Transport,
    /// Names this process in its dates.
    pub process: String,
    pub dates_sent: AtomicU64,
    /// They keep the rover's other gateways from it: one by its address, and one by `process`.
    pub locks: OnceLock<[UnixDatagram; 2]>,
    /// The latest epoch in which other hardware is known to have had the station's id.
    pub rival_epoch: AtomicU32,
    /// The dates that lay behind a gap. Unless the next connection brings them, the gap was an overflow.
    pub owed_dates: Mutex<Vec<u64>>,
    /// How many requests have come since a connection last caught up.
    pub backlog: AtomicUsize,
    /// The shortest payload for which it has ended a connection.
    pub too_large: AtomicUsize,
    /// Whether it has yet to answer the last subscription that the gateway can do without.
    pub owes_answer: AtomicBool,
    /// Whether a second connection has ended the first, as where a login is the client's id.
    pub takes_one_connection: AtomicBool,
}

impl Broker {
    fn bare_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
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

/// A last will's topic and payload.
type Will<'a> = Option<(&'a str, &'a str)>;

pub(crate) struct Message {
    pub topic: String,
    pub payload: Vec<u8>,
    /// Whether the broker had retained it for a new subscription, or [passes on](Wire::subscribe_with_retain_flag) its flag.
    pub is_retained: bool,
    /// Whether it came before this connection had subscribed to anything.
    pub was_queued: bool,
    /// Whether it is one of this connection's own that has come back.
    pub is_echo: bool,
    /// What to acknowledge, at QoS 1.
    pub id: Option<u16>,
    /// When it came.
    pub at: Timestamp,
}

pub(crate) enum Heard {
    Accepted(Terms),
    /// The answer to the oldest message that had none. Under 3.1.1 it never says that it is refused.
    Published {
        is_refused: bool,
    },
    Subscribed {
        is_refused: bool,
    },
    Unsubscribed,
    Message(Message),
}

pub(crate) struct Terms {
    /// Whether the broker had kept the subscriptions, and so what was published to them.
    pub has_session: bool,
    pub max_packet_bytes: Option<u32>,
}

#[derive(Debug, thiserror::Error)]
#[error("it takes no message as long as the last")]
pub(crate) struct TooLarge;

#[derive(Debug, thiserror::Error)]
#[error("the connection has failed")]
struct Unintelligible;

enum Client {
    New(v5::Client),
    Old(rumqttc::Client),
}

/// Dropping it closes the socket with no DISCONNECT, so the broker publishes the last will.
pub(crate) struct Wire {
    client: Client,
    heard: Receiver<Result<Heard>>,
    _is_open: oneshot::Sender<()>,
}

impl Wire {
    /// Connects as the client `id`.
    pub fn open(broker: &Broker, id: &str, will: Will) -> Result<(Self, Terms)> {
        match Self::dial_5(broker, id, will).accepted() {
            Err(error) if error.is::<Unintelligible>() => Self::dial_3(broker, id, will).accepted(),
            answer => answer,
        }
        .map_err(tls::explain)
    }

    /// Whether it speaks 3.1.1.
    pub fn is_old(&self) -> bool {
        matches!(self.client, Client::Old(_))
    }

    fn accepted(self) -> Result<(Self, Terms)> {
        match self.hear(PATIENCE)? {
            Some(Heard::Accepted(terms)) => Ok((self, terms)),
            _ => bail!("it does not answer"),
        }
    }

    fn dial_5(broker: &Broker, id: &str, will: Will) -> Self {
        let mut options = v5::MqttOptions::new(id, broker.bare_host(), broker.port);
        options
            .set_transport(broker.transport.clone())
            .set_network_options(network())
            .set_connection_timeout(PATIENCE.as_secs() / 2)
            .set_clean_start(false)
            .set_session_expiry_interval(Some(u32::MAX))
            .set_manual_acks(true)
            .set_keep_alive(PATIENCE / 2)
            .set_receive_maximum(Some(MAX_UNACKNOWLEDGED))
            .set_max_packet_size(Some(MAX_PACKET_BYTES));
        if let Some((topic, words)) = will {
            let qos = bytes5::QoS::AtLeastOnce;
            options.set_last_will(packet5::LastWill::new(topic, words, qos, true, None));
        }
        if let Some((user, password)) = &broker.login {
            options.set_credentials(user, password);
        }
        let (client, connection) = v5::Client::new(options, WAITING_PACKETS);
        let mut events = connection.eventloop;
        Self::start(Client::New(client), async move || {
            match events.poll().await {
                Ok(v5::Event::Incoming(packet)) => Ok(heard_5(packet)),
                Ok(v5::Event::Outgoing(_)) => Ok(None),
                Err(error) => Err(error_5(error)),
            }
        })
    }

    fn dial_3(broker: &Broker, id: &str, will: Will) -> Self {
        let mut options = rumqttc::MqttOptions::new(id, broker.bare_host(), broker.port);
        options
            .set_transport(broker.transport.clone())
            .set_clean_session(false)
            .set_manual_acks(true)
            .set_keep_alive(PATIENCE / 2)
            .set_max_packet_size(MAX_OLD_PACKET_BYTES, MAX_OLD_PACKET_BYTES);
        if let Some((topic, words)) = will {
            options.set_last_will(rumqttc::LastWill::new(topic, words, QoS::AtLeastOnce, true));
        }
        if let Some((user, password)) = &broker.login {
            options.set_credentials(user, password);
        }
        let (client, connection) = rumqttc::Client::new(options, WAITING_PACKETS);
        let mut events = connection.eventloop;
        events.set_network_options(network());
        Self::start(Client::Old(client), async move || {
            match events.poll().await? {
                rumqttc::Event::Incoming(packet) => Ok(heard_3(packet)),
                rumqttc::Event::Outgoing(_) => Ok(None),
            }
        })
    }

    fn start(
        client: Client,
        poll: impl AsyncFnMut() -> Result<Option<Heard>> + Send + 'static,
    ) -> Self {
        let ((sender, heard), (_is_open, closed)) = (mpsc::channel(), oneshot::channel());
        thread::spawn(move || pump(poll, sender, closed));
        Wire {
            client,
            heard,
            _is_open,
        }
    }

    /// What the broker sends next, or none after a silence of `wait`.
    pub fn hear(&self, wait: Duration) -> Result<Option<Heard>> {
        match self.heard.recv_timeout(wait) {
            Err(RecvTimeoutError::Timeout) => Ok(None),
            heard => heard.context("the connection has ended")?.map(Some),
        }
    }

    // These fail only once the connection has, and `hear` then says why.

    pub fn publish(&self, topic: &str, retain: bool, payload: Vec<u8>) {
        match &self.client {
            Client::New(it) => drop(it.publish(topic, bytes5::QoS::AtLeastOnce, retain, payload)),
            Client::Old(it) => drop(it.publish(topic, QoS::AtLeastOnce, retain, payload)),
        }
    }

    /// Has the broker retain a message for only so many `seconds`. Under 3.1.1 it stays.
    pub fn publish_expiring(&self, topic: &str, payload: Vec<u8>, qos: QoS, seconds: u32) {
        let properties = packet5::PublishProperties {
            message_expiry_interval: Some(seconds),
            ..Default::default()
        };
        let qos_5 = match qos {
            QoS::AtMostOnce => bytes5::QoS::AtMostOnce,
            _ => bytes5::QoS::AtLeastOnce,
        };
        match &self.client {
            Client::New(it) => {
                drop(it.publish_with_properties(topic, qos_5, true, payload, properties))
            }
            Client::Old(it) => drop(it.publish(topic, qos, true, payload)),
        }
    }

    pub fn subscribe(&self, topic: &str, qos: QoS) {
        match (&self.client, qos) {
            (Client::New(it), QoS::AtMostOnce) => {
                drop(it.subscribe(topic, bytes5::QoS::AtMostOnce))
            }
            (Client::New(it), _) => drop(it.subscribe(topic, bytes5::QoS::AtLeastOnce)),
            (Client::Old(it), _) => drop(it.subscribe(topic, qos)),
        }
    }

    /// Subscribes at QoS 1, with Retain As Published if it speaks MQTT 5.
    pub fn subscribe_with_retain_flag(&self, topic: &str) {
        let mut filter = packet5::Filter::new(topic, bytes5::QoS::AtLeastOnce);
        filter.preserve_retain = true;
        match &self.client {
            Client::New(it) => drop(it.subscribe_many([filter])),
            Client::Old(_) => self.subscribe(topic, QoS::AtLeastOnce),
        }
    }

    pub fn unsubscribe(&self, topic: &str) {
        match &self.client {
            Client::New(it) => drop(it.unsubscribe(topic)),
            Client::Old(it) => drop(it.unsubscribe(topic)),
        }
    }

    /// Lets the broker forget a message.
    pub fn acknowledge(&self, message: &Message) {
        let Some(pkid) = message.id else { return };
        match &self.client {
            Client::New(it) => {
                let blank = packet5::Publish::new("", bytes5::QoS::AtLeastOnce, "", None);
                drop(it.ack(&packet5::Publish { pkid, ..blank }))
            }
            Client::Old(it) => {
                let blank = rumqttc::Publish::new("", QoS::AtLeastOnce, "");
                drop(it.ack(&rumqttc::Publish { pkid, ..blank }))
            }
        }
    }
}

fn network() -> NetworkOptions {
    let mut network = NetworkOptions::new();
    network.set_tcp_nodelay(true);
    network.set_connection_timeout(PATIENCE.as_secs() / 2);
    network
}

#[tokio::main(flavor = "current_thread")]
async fn pump(
    mut poll: impl AsyncFnMut() -> Result<Option<Heard>>,
    sender: Sender<Result<Heard>>,
    closed: oneshot::Receiver<()>,
) {
    let failure = async {
        loop {
            match poll().await {
                Ok(Some(heard)) => drop(sender.send(Ok(heard))),
                Ok(None) => {}
                Err(error) => return error,
            }
        }
    };
    tokio::select! {
        error = failure => drop(sender.send(Err(error))),
        _ = closed => {}
    }
}

/// Of a request that is too long, it keeps only enough to show that.
fn message(topic: String, payload: &[u8], is_retained: bool, id: u16) -> Heard {
    let len = match topic.ends_with("/input") || topic.ends_with("/order") {
        true => payload.len().min(request::MAX_BYTES + 1),
        false => payload.len(),
    };
    Heard::Message(Message {
        topic,
        payload: payload[..len].to_vec(),
        is_retained,
        was_queued: false,
        is_echo: false,
        id: Some(id).filter(|&it| it != 0),
        at: Timestamp::now(),
    })
}

fn heard_5(packet: packet5::Packet) -> Option<Heard> {
    use packet5::{Packet, PubAckReason, SubscribeReasonCode};
    Some(match packet {
        Packet::ConnAck(it) => Heard::Accepted(Terms {
            has_session: it.session_present,
            max_packet_bytes: it.properties.and_then(|it| it.max_packet_size),
        }),
        Packet::PubAck(it) => Heard::Published {
            is_refused: !matches!(
                it.reason,
                PubAckReason::Success | PubAckReason::NoMatchingSubscribers
            ),
        },
        Packet::SubAck(it) => Heard::Subscribed {
            is_refused: !matches!(it.return_codes[..], [SubscribeReasonCode::Success(_)]),
        },
        Packet::UnsubAck(_) => Heard::Unsubscribed,
        Packet::Publish(it) => {
            let topic = String::from_utf8_lossy(&it.topic).into_owned();
            message(topic, &it.payload, it.retain, it.pkid)
        }
        _ => return None,
    })
}

fn heard_3(packet: rumqttc::Packet) -> Option<Heard> {
    use rumqttc::{Packet, SubscribeReasonCode};
    Some(match packet {
        Packet::ConnAck(it) => Heard::Accepted(Terms {
            has_session: it.session_present,
            max_packet_bytes: None,
        }),
        Packet::PubAck(_) => Heard::Published { is_refused: false },
        Packet::SubAck(it) => Heard::Subscribed {
            is_refused: it.return_codes.contains(&SubscribeReasonCode::Failure),
        },
        Packet::UnsubAck(_) => Heard::Unsubscribed,
        Packet::Publish(it) => message(it.topic, &it.payload, it.retain, it.pkid),
        _ => return None,
    })
}

fn error_5(error: v5::ConnectionError) -> anyhow::Error {
    use packet5::{ConnectReturnCode, DisconnectReasonCode};
    use v5::ConnectionError::{ConnectionRefused, MqttState};
    use v5::StateError::{Deserialization, ServerDisconnect};
    match error {
        MqttState(
            Deserialization(bytes5::Error::InvalidConnectReturnCode(TOO_LARGE))
            | ServerDisconnect {
                reason_code: DisconnectReasonCode::PacketTooLarge,
                ..
            },
        ) => TooLarge.into(),
        MqttState(ServerDisconnect { .. }) => error.into(),
        MqttState(_) | ConnectionRefused(ConnectReturnCode::UnsupportedProtocolVersion) => {
            anyhow::Error::from(error).context(Unintelligible)
        }
        _ => error.into(),
    }
}
