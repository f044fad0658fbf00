//! One connection to the broker. A new one shares nothing with the last, so all that it sends
//! follows from the gateway's store.

use std::collections::{BTreeMap, VecDeque};
use std::os::unix::net::UnixDatagram;
use std::sync::OnceLock;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rumqttc::{
    Client, ConnectionError, Event, LastWill, MqttOptions, Packet, Publish, QoS,
    SubscribeReasonCode, Transport,
};

/// The most messages that wait for the broker's acknowledgement.
const WINDOW: usize = 16;

/// MQTT's own limit. Under a lower one, a long message would end each connection that it came on.
const MAX_PACKET_BYTES: usize = 1 << 28;

const PATIENCE: Duration = Duration::from_secs(60);

/// How long after its acknowledgements a broker may take to send a message back.
const ECHO_PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Broker {
    pub host: String,
    pub port: u16,
    pub prefix: String,
    pub login: Option<(String, String)>,
    pub transport: Transport,
    /// Keeps the rover's other gateways from it.
    pub lock: OnceLock<UnixDatagram>,
}

pub(crate) struct Link {
    client: Client,
    events: Receiver<Result<Event, ConnectionError>>,
    unacknowledged: usize,
    /// Whether the broker had kept the gateway's subscriptions, once it has said.
    pub has_session: Option<bool>,
    pub inbox: VecDeque<Publish>,
    /// The topics that it [watches](Self::publish_watched), and whether a message has come back on each.
    echoes: BTreeMap<String, bool>,
}

impl Link {
    /// Connects as `id`. When the connection ends, the broker publishes `false` as `online`.
    pub fn open(broker: &Broker, id: &str, online: &str) -> Result<Self> {
        let mut options = MqttOptions::new(id, &broker.host, broker.port);
        options
            .set_transport(broker.transport.clone())
            .set_clean_session(false)
            .set_manual_acks(true)
            .set_keep_alive(PATIENCE / 2)
            .set_max_packet_size(MAX_PACKET_BYTES, MAX_PACKET_BYTES)
            .set_last_will(LastWill::new(online, "false", QoS::AtLeastOnce, true));
        if let Some((user, password)) = &broker.login {
            options.set_credentials(user, password);
        }
        let (client, mut connection) = Client::new(options, WINDOW);
        let network = &mut connection.eventloop.network_options;
        network.set_tcp_nodelay(true);
        network.set_connection_timeout(PATIENCE.as_secs() / 2);
        let (sender, events) = mpsc::channel();
        std::thread::spawn(move || {
            for event in connection.iter() {
                let is_last = event.is_err();
                if sender.send(event).is_err() || is_last {
                    break;
                }
            }
        });
        let mut link = Link {
            client,
            events,
            unacknowledged: 0,
            has_session: None,
            inbox: VecDeque::new(),
            echoes: BTreeMap::new(),
        };
        link.wait_until("it does not answer", |it| it.has_session.is_some())?;
        Ok(link)
    }

    pub fn subscribe(&self, topic: &str, qos: QoS) -> Result<()> {
        Ok(self.client.subscribe(topic, qos)?)
    }

    pub fn publish(
        &mut self,
        topic: &str,
        retain: bool,
        payload: impl Into<Vec<u8>>,
    ) -> Result<()> {
        self.wait_until("it acknowledges nothing", |it| it.unacknowledged < WINDOW)?;
        self.unacknowledged += 1;
        Ok(self
            .client
            .publish(topic, QoS::AtLeastOnce, retain, payload)?)
    }

    /// Publishes on a topic that it has subscribed to. A broker also acknowledges what its access list
    /// drops, so the first message there waits to come back.
    pub fn publish_watched(
        &mut self,
        topic: &str,
        retain: bool,
        payload: impl Into<Vec<u8>>,
    ) -> Result<()> {
        self.publish(topic, retain, payload)?;
        if !self.echoes.contains_key(topic) {
            self.echoes.insert(topic.into(), false);
            self.flush()?;
            self.listen(ECHO_PATIENCE, |it| it.echoes[topic])?;
        }
        Ok(())
    }

    /// Retains one of the many topics under `family`. The first on this connection is watched for all.
    pub fn retain_under(&mut self, family: &str, number: u64, payload: Vec<u8>) -> Result<()> {
        let topic = format!("{family}/{number}");
        if self.echoes.keys().any(|it| it.starts_with(family)) {
            return self.publish(&topic, true, payload);
        }
        self.subscribe(&topic, QoS::AtMostOnce)?;
        self.publish_watched(&topic, true, payload)
    }

    /// The watched topics on which nothing has come back.
    pub fn dropped(&self) -> Vec<&str> {
        Vec::from_iter(self.echoes.iter().filter(|it| !it.1).map(|it| &**it.0))
    }

    /// Returns once the broker has all that was published.
    pub fn flush(&mut self) -> Result<()> {
        self.wait_until("it acknowledges nothing", |it| it.unacknowledged == 0)
    }

    /// Lets the broker forget a message of the inbox.
    pub fn acknowledge(&self, message: &Publish) -> Result<()> {
        Ok(self.client.ack(message)?)
    }

    pub fn wait_until(&mut self, otherwise: &str, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        ensure!(self.listen(PATIENCE, is_done)?, "{otherwise}");
        Ok(())
    }

    /// Takes what the broker sends until it `is_done`, or for `wait`. Returns whether it is.
    pub fn listen(&mut self, wait: Duration, is_done: impl Fn(&Self) -> bool) -> Result<bool> {
        let began = Instant::now();
        while !is_done(self) {
            let event = match self
                .events
                .recv_timeout(wait.saturating_sub(began.elapsed()))
            {
                Err(mpsc::RecvTimeoutError::Timeout) => return Ok(false),
                event => event??,
            };
            let Event::Incoming(packet) = event else {
                continue;
            };
            match packet {
                Packet::ConnAck(ack) => self.has_session = Some(ack.session_present),
                Packet::PubAck(_) => self.unacknowledged -= 1,
                Packet::Publish(message) => {
                    (self.echoes.get_mut(&message.topic).into_iter())
                        .for_each(|it| *it |= !message.retain);
                    self.inbox.push_back(message)
                }
                Packet::SubAck(ack) if ack.return_codes.contains(&SubscribeReasonCode::Failure) => {
                    bail!("it refuses a subscription: see its access list")
                }
                _ => {}
            }
        }
        Ok(true)
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        // It fails only if the connection is ending anyway.
        let _ = self.client.try_disconnect();
    }
}
