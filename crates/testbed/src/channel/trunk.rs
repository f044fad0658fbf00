//! One machine's stations on one connection to the channel.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::Result;
use mio::net::UnixListener;
use mio::{Events, Interest, Poll, Token};
use quiet_mesh_radio::wire::{self, FromStation};
use quiet_mesh_radio::{Address, Connection, Received};

use super::folder::Folder;
use super::process::raise_descriptor_limit;
use super::senders::Senders;
use super::server::unless_blocked;
use super::trunks::Piece;

/// A station's token is its branch's number, which counts up from these.
const LISTENER: Token = Token(0);
const CHANNEL: Token = Token(1);

/// Stands for the channel on another machine. It wakes that machine's stations, which is most of a
/// channel's work, and sends their answers on in batches. It reads none of them and keeps no
/// state, so to the channel its death is that of its stations.
pub struct Trunk {
    _folder: Folder,
    poll: Poll,
    listener: UnixListener,
    address: Address,
    /// Made for the first station, and again for the first after it is lost.
    channel: Option<Connection>,
    stations: HashMap<u64, Connection>,
    last_branch: u64,
    senders: Senders,
}

impl Trunk {
    /// Locks `dir`, and listens there for the stations of the channel at `address`.
    pub fn bind(dir: &Path, address: Address) -> Result<Self> {
        raise_descriptor_limit(0)?;
        let (folder, poll) = (Folder::open(dir)?, Poll::new()?);
        let mut listener = folder.listen(Address::SOCKET)?;
        (poll.registry()).register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Trunk {
            senders: Senders::new(poll.registry())?,
            _folder: folder,
            poll,
            listener,
            address,
            channel: None,
            stations: HashMap::new(),
            last_branch: CHANNEL.0 as u64,
        })
    }

    /// Runs until the process is ended.
    pub fn run(mut self) -> Result<()> {
        let (mut events, mut last_error) = (Events::with_capacity(1024), None);
        loop {
            match self.poll.poll(&mut events, None) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled?,
            }
            if let Err(error) = self.serve(&events) {
                // Its stations see the channel go, and try again.
                (self.channel, self.stations) = (None, HashMap::new());
                while let Ok(Some(_)) = unless_blocked(self.listener.accept()) {}
                if last_error.replace(error.kind()) != Some(error.kind()) {
                    log::warn!("channel {}: {error}", self.address);
                }
            }
        }
    }

    fn serve(&mut self, events: &Events) -> io::Result<()> {
        let mut to_flush = BTreeSet::new();
        for event in events {
            match event.token() {
                LISTENER => self.accept()?,
                CHANNEL => self.hear_channel(&mut to_flush)?,
                Token(branch) => {
                    to_flush.extend(event.is_writable().then_some(branch as u64));
                    self.hear_station(branch as u64, event.is_read_closed() || event.is_error());
                }
            }
        }
        if let Some(channel) = &mut self.channel {
            channel.flush(self.poll.registry())?;
        }
        let stage = |branch| Some(self.stations.get_mut(&branch)?.stage().clone());
        (self.senders).send(&Vec::from_iter(to_flush.into_iter().filter_map(stage)));
        Ok(())
    }

    fn accept(&mut self) -> io::Result<()> {
        let registry = self.poll.registry();
        while let Some((stream, _)) = unless_blocked(self.listener.accept())? {
            let channel = match &mut self.channel {
                Some(channel) => channel,
                vacant => {
                    let mut channel = Connection::to(&self.address, registry, CHANNEL)?;
                    wire::encode(&FromStation::Trunk(wire::VERSION), &mut channel.output);
                    vacant.insert(channel)
                }
            };
            self.last_branch += 1;
            let station = Connection::new(stream, registry, Token(self.last_branch as usize))?;
            self.stations.insert(self.last_branch, station);
            wire::encode(&Piece::Open(self.last_branch), &mut channel.output);
        }
        Ok(())
    }

    fn hear_channel(&mut self, to_flush: &mut BTreeSet<u64>) -> io::Result<()> {
        let Some(channel) = &mut self.channel else {
            return Ok(());
        };
        let mut closed = Vec::new();
        Piece::receive(channel, |piece| match piece {
            Piece::Bytes(branch, bytes) => {
                if let Some(station) = self.stations.get_mut(&branch) {
                    station.output.extend_from_slice(bytes);
                    to_flush.insert(branch);
                }
            }
            Piece::Open(branch) | Piece::Close(branch) => closed.push(branch),
        })?;
        for branch in closed {
            if let Some(mut station) = self.stations.remove(&branch) {
                // It is closed whether or not a refusal gets through.
                let _ = station.flush(self.poll.registry());
                wire::encode(&Piece::Close(branch), &mut channel.output);
            }
        }
        Ok(())
    }

    fn hear_station(&mut self, branch: u64, is_closing: bool) {
        let (Some(channel), Some(station)) = (&mut self.channel, self.stations.get_mut(&branch))
        else {
            return;
        };
        while let Ok(received) = station.receive() {
            let (input, _) = station.buffers();
            let count = input.len();
            Piece::encode_bytes(branch, input, &mut channel.output);
            station.consume(count);
            if received == Received::Nothing || received == Received::All && !is_closing {
                return;
            }
        }
        self.stations.remove(&branch);
        wire::encode(&Piece::Close(branch), &mut channel.output);
    }
}
