//! The other shards of a channel, and what they have sent.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use mio::{Registry, Token};
use quiet_mesh_core::{MAX_STATIONS, Place, StationId, Time};
use quiet_mesh_radio::wire::{self, FromStation, PackedPlan};
use quiet_mesh_radio::{Address, Connection, PublicFleet, Received, Spot};
use serde::{Deserialize, Serialize};

use crate::channel::admission::is_sane;
use crate::channel::block::Shards;
use crate::channel::calendar::Calendar;
use crate::channel::endpoints::Pledge;
use crate::channel::folder::is_playable;

/// The most shards of one channel.
pub const MAX_SHARDS: usize = 64;

/// The token of shard 0. The others follow.
pub(crate) const FIRST_PEER: Token = Token(MAX_STATIONS + 1);

const REDIAL: Duration = Duration::from_millis(100);
const BEAT: Duration = Duration::from_millis(50);
const MAX_MESSAGE: usize = 1 << 28;

/// The plans with which one shard's stations reach into another, for one block. Every shard sends
/// one to every other for each block, which also keeps their clocks together.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub start: Time,
    pub fingerprint: [u8; 32],
    /// Every frame that these speak follows.
    pub plans: Vec<(StationId, PackedPlan)>,
    /// Where relays pledge, all that their radios now hold. That outlives their shard.
    pub pledges: Vec<(StationId, Pledge)>,
    /// The shards of which the sender has missed a pledge for these cells. Its rovers count on the rest.
    pub missed: Shards,
}

/// Sent all the while that a shard has a fleet. It is waited for as long as these come.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Beat {
    pub fleet: PublicFleet,
    pub time: Time,
    /// The sender's real clock, if that is running.
    pub air: Option<Duration>,
    /// The block from which it has played without most shards, if it still does.
    pub alone_since: Option<Time>,
    /// Whether any of its stations is on the air.
    pub is_manned: bool,
    /// Whether its real clock may yet leap to what its stations reckon.
    pub is_lost: bool,
    /// While it is, how many of its rovers are on the air.
    pub rovers_on_air: u16,
    /// While it is, how many of its stations reckon an air time, and the latest that over half of those reach.
    pub reckoned: Option<(u16, Duration)>,
    /// While it is, whether more of its stations may yet ask to attach.
    pub awaits_stations: bool,
    /// Its stations that the scenario lacks.
    pub newcomers: Vec<(StationId, Spot)>,
    /// Its relays that an epoch has moved.
    pub moved: Vec<(StationId, Place)>,
    /// The ranges of its rovers that one has parked or freed.
    pub refitted: Vec<(StationId, f64)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Beat(Box<Beat>),
    Offer(Offer),
    Frame(Time, StationId, #[serde(with = "serde_bytes")] Vec<u8>),
}

impl Message {
    fn is_playable(&self) -> bool {
        match self {
            Message::Beat(beat) => {
                let reading = |air| Calendar::of(&beat.fleet).reading_at(air);
                let airs = beat.air.into_iter().chain(beat.reckoned.map(|it| it.1));
                is_sane(&beat.fleet.timing) && airs.map(reading).chain([beat.time]).all(is_playable)
            }
            Message::Offer(Offer { start: time, .. }) | Message::Frame(time, ..) => {
                is_playable(*time)
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Peer {
    /// With when it was made, or last brought a message.
    connection: Option<(Connection, Instant)>,
    /// The latest. Until the first, the peer is sent nothing else.
    pub beat: Option<Beat>,
    pub offers: VecDeque<Offer>,
}

/// Each pair of shards has one connection, which the later of them makes.
pub(crate) struct Peers {
    /// By shard, this one included.
    pub all: Vec<Peer>,
    own: usize,
    addresses: Vec<Address>,
    last_dial: Instant,
    /// When a beat was last sent, unless there is news that must come before the next offer.
    pub last_beat: Option<Instant>,
}

impl Peers {
    pub fn new(own: usize, addresses: &[Address]) -> Self {
        Peers {
            all: addresses.iter().map(|_| Peer::default()).collect(),
            own,
            addresses: addresses.into(),
            last_dial: Instant::now(),
            last_beat: None,
        }
    }

    /// The latest beat of each shard that is in touch.
    pub fn beats(&self) -> impl Iterator<Item = &Beat> {
        self.all.iter().flat_map(|peer| &peer.beat)
    }

    pub fn absent(&self) -> impl Iterator<Item = usize> {
        (0..self.all.len()).filter(|&shard| shard != self.own && self.all[shard].beat.is_none())
    }

    pub fn are_manned(&self) -> bool {
        self.beats().any(|beat| beat.is_manned)
    }

    /// A shard that has sent nothing since `since`: it is stopped, cut off or without power.
    pub fn silent(&self, since: Instant) -> Option<usize> {
        let is_silent = |peer: &Peer| peer.connection.as_ref().is_some_and(|it| it.1 < since);
        self.all.iter().position(is_silent)
    }

    /// Whether a connection may be that of `shard`, which thinks that there are `shards`.
    pub fn expects(&self, shard: usize, shards: usize) -> bool {
        shards == self.all.len() && (self.own + 1..shards).contains(&shard)
    }

    pub fn connect(&mut self, shard: usize, connection: Connection) {
        self.all[shard].connection = Some((connection, Instant::now()));
    }

    pub fn send(&mut self, shard: usize, message: &Message) {
        let peer = &mut self.all[shard];
        if let (Some((connection, _)), Some(_)) = (&mut peer.connection, &peer.beat) {
            wire::encode(message, &mut connection.output);
        }
    }

    /// Sends a beat on every connection, if one is due.
    pub fn beat(&mut self, now: Instant, beat: impl Fn() -> Beat) {
        if self.last_beat.is_none_or(|it| now - it > BEAT) {
            self.last_beat = Some(now);
            for (connection, _) in self.all.iter_mut().flat_map(|peer| &mut peer.connection) {
                wire::encode(&Message::Beat(beat().into()), &mut connection.output);
            }
        }
    }

    /// Sends what is waiting, and dials the earlier shards that are not connected.
    pub fn flush(&mut self, registry: &Registry) {
        if self.last_dial.elapsed() > REDIAL {
            self.last_dial = Instant::now();
            let hello = FromStation::Shard(wire::VERSION, self.own, self.all.len());
            for shard in 0..self.own {
                let token = Token(FIRST_PEER.0 + shard);
                if self.all[shard].connection.is_none()
                    && let Ok(mut connection) =
                        Connection::to(&self.addresses[shard], registry, token)
                {
                    wire::encode(&hello, &mut connection.output);
                    self.connect(shard, connection);
                }
            }
        }
        for (connection, _) in self.all.iter_mut().flat_map(|peer| &mut peer.connection) {
            // A broken socket raises an event of its own.
            let _ = connection.flush(registry);
        }
    }

    /// Adds to `messages` those that have come from `shard`. An error means that it is gone.
    pub fn receive(&mut self, shard: usize, messages: &mut Vec<Message>) -> io::Result<()> {
        while let Some((connection, heard)) = &mut self.all[shard].connection {
            let received = connection.receive();
            let (input, mut used) = (connection.buffers().0, 0);
            while let Some((message, length)) =
                wire::decode(&input[used..], MAX_MESSAGE).map_err(io::Error::other)?
            {
                if !Message::is_playable(&message) {
                    return Err(io::Error::other("its clock is out of range"));
                }
                *heard = Instant::now();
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
