//! The other shards of a channel, and what they have sent.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use mio::{Registry, Token};
use quiet_mesh_core::{MAX_STATIONS, StationId, Time};
use quiet_mesh_radio::wire::{self, FromStation, PackedPlan};
use quiet_mesh_radio::{Address, Connection, Received};
use serde::{Deserialize, Serialize};

use crate::channel::folder::is_playable;

/// The most shards of one channel.
pub const MAX_SHARDS: usize = 64;

/// The token of shard 0. The others follow.
pub(crate) const FIRST_PEER: Token = Token(MAX_STATIONS + 1);

const REDIAL: Duration = Duration::from_millis(100);
const MAX_MESSAGE: usize = 1 << 28;

/// The plans with which one shard's stations reach into another, for one block. Every shard sends
/// one to every other for each block, which also keeps their clocks together.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub start: Time,
    pub fingerprint: [u8; 32],
    /// The sender's real clock.
    pub air: Option<Duration>,
    /// Whether any of its stations is on the air.
    pub is_manned: bool,
    /// Every frame that these speak follows.
    pub plans: Vec<(StationId, PackedPlan)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// The sender has a fleet, and is to be waited for from now on.
    Ready,
    Offer(Offer),
    Frame(Time, StationId, #[serde(with = "serde_bytes")] Vec<u8>),
}

#[derive(Default)]
pub(crate) struct Peer {
    connection: Option<Connection>,
    /// Whether this shard has said that it is ready, and whether the peer has.
    pub is_greeted: bool,
    pub is_ready: bool,
    pub is_manned: bool,
    pub offers: VecDeque<Offer>,
}

/// Each pair of shards has one connection, which the later of them makes.
pub(crate) struct Peers {
    /// By shard, this one included.
    pub all: Vec<Peer>,
    own: usize,
    addresses: Vec<Address>,
    last_dial: Instant,
}

impl Peers {
    pub fn new(own: usize, addresses: &[Address]) -> Self {
        Peers {
            all: addresses.iter().map(|_| Peer::default()).collect(),
            own,
            addresses: addresses.into(),
            last_dial: Instant::now(),
        }
    }

    pub fn ready(&self) -> impl Iterator<Item = &Peer> {
        self.all.iter().filter(|peer| peer.is_ready)
    }

    pub fn absent(&self) -> impl Iterator<Item = usize> {
        (0..self.all.len()).filter(|&shard| shard != self.own && !self.all[shard].is_ready)
    }

    /// Whether a connection may be that of `shard`, which thinks that there are `shards`.
    pub fn expects(&self, shard: usize, shards: usize) -> bool {
        shards == self.all.len() && (self.own + 1..shards).contains(&shard)
    }

    pub fn connect(&mut self, shard: usize, connection: Connection) {
        self.all[shard].connection = Some(connection);
    }

    pub fn send(&mut self, shard: usize, message: &Message) {
        if let Some(connection) = &mut self.all[shard].connection {
            wire::encode(message, &mut connection.output);
        }
    }

    pub fn is_connected(&self, shard: usize) -> bool {
        self.all[shard].connection.is_some()
    }

    /// Sends what is waiting, and dials the earlier shards that are not connected.
    pub fn flush(&mut self, registry: &Registry) {
        if self.last_dial.elapsed() > REDIAL {
            self.last_dial = Instant::now();
            let hello = FromStation::Shard(wire::VERSION, self.own, self.all.len());
            for shard in 0..self.own {
                let token = Token(FIRST_PEER.0 + shard);
                if !self.is_connected(shard)
                    && let Ok(mut connection) =
                        Connection::to(&self.addresses[shard], registry, token)
                {
                    wire::encode(&hello, &mut connection.output);
                    self.connect(shard, connection);
                }
            }
        }
        for connection in self.all.iter_mut().flat_map(|peer| &mut peer.connection) {
            // A broken socket raises an event of its own.
            let _ = connection.flush(registry);
        }
    }

    /// Adds to `messages` those that have come from `shard`. An error means that it is gone.
    pub fn receive(&mut self, shard: usize, messages: &mut Vec<Message>) -> io::Result<()> {
        while let Some(connection) = &mut self.all[shard].connection {
            let received = connection.receive();
            let (input, mut used) = (connection.buffers().0, 0);
            while let Some((message, length)) =
                wire::decode(&input[used..], MAX_MESSAGE).map_err(io::Error::other)?
            {
                if matches!(&message, Message::Offer(offer) if !is_playable(offer.start)) {
                    return Err(io::Error::other("its clock is out of range"));
                }
                messages.push(message);
                used += length;
            }
            connection.consume(used);
            if received? == Received::Nothing {
                break;
            }
        }
        Ok(())
    }
}
