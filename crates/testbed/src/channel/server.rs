use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mio::event::Event;
use mio::net::{TcpListener, UnixListener};
use mio::{Events, Interest, Poll, Token, Waker};
use quiet_mesh_core::{MAX_STATIONS, StationId, Time};
use quiet_mesh_radio::control::{self, Reply};
use quiet_mesh_radio::wire::{self, FromStation, ToStation, WireError};
use quiet_mesh_radio::{Address, Connection, PublicFleet, Received};
use quiet_mesh_sim::air::TapFormat;

use crate::channel::admission::{Admission, CHANGEOVER};
use crate::channel::conductor::Conductor;
use crate::channel::folder::Folder;
use crate::channel::peers::{FIRST_PEER, MAX_SHARDS};
use crate::channel::senders::Senders;
use crate::channel::steering::Controller;
use crate::channel::{Config, process};

/// A station's token is its id. The listeners share the next, and shards and other connections follow.
const LISTENERS: Token = Token(MAX_STATIONS);

/// It only ends the sleep.
const RESOLVED: Token = Token(usize::MAX - 1);

/// The longest sleep, which bounds how late a timeout is noticed.
const HEARTBEAT: Duration = Duration::from_millis(25);

/// How long a new connection may take to say which station it is.
const HELLO_WITHIN: Duration = Duration::from_secs(30);

/// A connection that has no endpoint yet.
struct Newcomer {
    connection: Connection,
    pid: Option<i32>,
    since: Instant,
    /// What it was left to wait for, and the fleet that was playing then.
    waits: Option<(Admission, Option<PublicFleet>)>,
}

/// A channel that is listening.
pub struct Channel {
    poll: Poll,
    unix: UnixListener,
    tcp: TcpListener,
    tcp_address: SocketAddr,
    control: UnixListener,
    /// Whether a listener may have a connection waiting.
    may_accept: bool,
    newcomers: BTreeMap<Token, Newcomer>,
    controllers: BTreeMap<Token, Controller>,
    last_token: Token,
    senders: Senders,
    conductor: Conductor,
}

impl Channel {
    /// Locks the channel's folder and opens its sockets.
    pub fn bind(config: &Config) -> Result<Self> {
        let stations = config.mesh.stations.len();
        ensure!(
            (1..=MAX_STATIONS).contains(&stations),
            "a channel takes 1 to {MAX_STATIONS} stations, not {stations}"
        );
        let (shard, shards) = (config.shard, config.shards.len().max(1));
        let most = MAX_SHARDS.min(stations);
        ensure!(
            shards <= most,
            "this channel can have at most {most} shards"
        );
        ensure!(
            shard < shards,
            "there is no shard {shard}: they go from 0 to {}",
            shards - 1
        );
        process::raise_descriptor_limit(stations + shards)?;
        let folder = Folder::open(&config.dir)?;
        let is_new = folder.mark() == Time::BeforeFirstRun;
        let has_tap = (config.tap_dir.read_dir()).is_ok_and(|mut files| files.next().is_some());
        ensure!(
            !(is_new && has_tap && config.tap.tap != TapFormat::None),
            "{} holds the tap of another channel: move it away, or choose another --tap-dir",
            config.tap_dir.display()
        );
        let mut tcp = TcpListener::bind(config.listen)
            .with_context(|| format!("cannot listen on {}", config.listen))?;
        let mut unix = folder.listen(Address::SOCKET)?;
        let mut control = folder.listen(control::SOCKET)?;
        let poll = Poll::new()?;
        let registry = poll.registry();
        registry.register(&mut tcp, LISTENERS, Interest::READABLE)?;
        registry.register(&mut unix, LISTENERS, Interest::READABLE)?;
        registry.register(&mut control, LISTENERS, Interest::READABLE)?;
        let waker = Waker::new(registry, RESOLVED)?;
        let mut conductor = Conductor::new(config, folder, waker);
        conductor.resume()?;
        Ok(Channel {
            senders: Senders::new(registry, config.clock)?,
            poll,
            unix,
            tcp_address: tcp.local_addr()?,
            tcp,
            control,
            may_accept: false,
            newcomers: BTreeMap::new(),
            controllers: BTreeMap::new(),
            last_token: Token(FIRST_PEER.0 + MAX_SHARDS),
            conductor,
        })
    }

    /// Where stations join over TCP.
    pub fn tcp_address(&self) -> SocketAddr {
        self.tcp_address
    }

    /// How many stations it waits for.
    pub fn stations(&self) -> usize {
        self.conductor
            .endpoints
            .iter()
            .filter(|it| it.is_missing())
            .count()
    }

    /// Plays the air until a controller says to stop.
    pub fn run(mut self) -> Result<()> {
        let mut events = Events::with_capacity(self.conductor.endpoints.ids().len() + 1024);
        let mut sleep = Duration::ZERO;
        loop {
            if sleep.is_zero() && events.is_empty() {
                // A spinning clock must not keep a station from a core.
                std::thread::yield_now();
            }
            match self.poll.poll(&mut events, Some(sleep)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled?,
            }
            self.conductor.endpoints.now = Instant::now();
            // Stations first: one that died before its successor or a controller spoke is gone.
            for event in events.iter().filter(|event| event.token() < LISTENERS) {
                self.serve_station(event);
            }
            for event in events.iter().filter(|event| event.token() >= LISTENERS) {
                self.may_accept |= event.token() == LISTENERS;
                if let Some(shard @ ..MAX_SHARDS) = event.token().0.checked_sub(FIRST_PEER.0) {
                    self.conductor.read_peer(shard);
                }
                self.greet(event.token())?;
                self.read_controller(event.token());
            }
            if self.may_accept {
                // Out of descriptors, the listeners are tried again on the next turn.
                self.may_accept = self.accept().is_err();
            }
            self.greet_waiting()?;
            self.newcomers
                .retain(|_, newcomer| newcomer.since.elapsed() < HELLO_WITHIN);
            sleep = self.conductor.step()?.min(HEARTBEAT);
            self.flush_stations();
            let hold = self.conductor.hold;
            if self.serve_controllers()? {
                return Ok(());
            }
            if self.conductor.endpoints.has_flushes() || self.conductor.hold != hold {
                sleep = Duration::ZERO;
            }
        }
    }

    fn accept(&mut self) -> io::Result<()> {
        let registry = self.poll.registry();
        let mut next_token = || {
            self.last_token.0 += 1;
            self.last_token
        };
        let newcomer = |connection, pid| Newcomer {
            connection,
            pid,
            since: Instant::now(),
            waits: None,
        };
        while let Some((stream, _)) = unless_blocked(self.control.accept())? {
            let token = next_token();
            let connection = Connection::new(stream, registry, token)?;
            self.controllers.insert(token, Controller::new(connection));
        }
        while let Some((stream, _)) = unless_blocked(self.unix.accept())? {
            let (token, pid) = (next_token(), process::peer(&stream));
            let connection = Connection::new(stream, registry, token)?;
            self.newcomers.insert(token, newcomer(connection, pid));
        }
        while let Some((stream, _)) = unless_blocked(self.tcp.accept())? {
            let token = next_token();
            let connection = Connection::over_tcp(stream, registry, token)?;
            self.newcomers.insert(token, newcomer(connection, None));
        }
        Ok(())
    }

    fn greet_waiting(&mut self) -> Result<()> {
        let is_timed = !self.newcomers.is_empty() && self.conductor.is_sure_of_time();
        let is_due = |newcomer: &Newcomer| match &newcomer.waits {
            None => false,
            Some((Admission::WhenTimed, _)) => is_timed,
            Some((Admission::AfterTurn, _)) => !self.conductor.is_in_turn(),
            Some((_, behind)) => {
                *behind != self.conductor.fleet || newcomer.since.elapsed() >= CHANGEOVER
            }
        };
        let due = self.newcomers.iter().filter(|(_, it)| is_due(it));
        let due: Vec<Token> = due.map(|(&token, _)| token).collect();
        due.into_iter().try_for_each(|token| self.greet(token))
    }

    /// Attaches or refuses a newcomer, once its first message is in.
    fn greet(&mut self, token: Token) -> Result<()> {
        let Some(mut newcomer) = self.newcomers.remove(&token) else {
            return Ok(());
        };
        let (registry, conductor) = (self.poll.registry(), &mut self.conductor);
        // Bytes that are left in the socket raise no second event.
        loop {
            let Ok(received) = newcomer.connection.receive() else {
                return Ok(());
            };
            let is_flooding = newcomer.connection.buffers().0.len() > 2 * wire::MAX_SMALL_MESSAGE;
            if received != Received::Part || is_flooding {
                break;
            }
        }
        let stranger = |error| (None, format!("not a station: it sent {error}"));
        let input = newcomer.connection.buffers().0;
        let other_version = wire::version_in(input).filter(|&it| it != wire::VERSION);
        let mut astray = None;
        let verdict = match (wire::decode(input, wire::MAX_SMALL_MESSAGE), other_version) {
            (Ok(None), _) => {
                self.newcomers.insert(token, newcomer);
                return Ok(());
            }
            (_, Some(version)) => Err((
                None,
                format!(
                    "this station speaks version {version} of the channel protocol, and the channel {}",
                    wire::VERSION
                ),
            )),
            (Ok(Some((FromStation::Hello(_, hello), length))), _) => {
                conductor.make_room_for(&hello);
                astray = (conductor.is_astray(&hello)).then(|| (hello.clone(), length));
                let may_wait = newcomer.since.elapsed() < CHANGEOVER;
                conductor
                    .admit(&hello, newcomer.pid, may_wait)?
                    .map(|admission| (admission, (*hello).clone(), length))
                    .map_err(|reason| (Some(hello.station), reason))
            }
            (Ok(Some((FromStation::Shard(version, shard, shards), length))), _) => {
                if version == wire::VERSION && conductor.peers.expects(shard, shards) {
                    let mut connection = newcomer.connection;
                    connection.consume(length);
                    connection.rename(registry, Token(FIRST_PEER.0 + shard))?;
                    conductor.lose_peer(shard, "it has connected again");
                    conductor.peers.connect(shard, connection);
                    conductor.read_peer(shard);
                } else {
                    let reason =
                        format!("shard {shard} of {shards} has another version or --shards");
                    conductor.refusals.note(None, &reason);
                }
                return Ok(());
            }
            (Ok(Some(_)), _) => Err(stranger(WireError::Invalid("no hello"))),
            (Err(error), _) => Err(stranger(error)),
        };
        match verdict {
            Ok((Admission::Now, hello, length)) => {
                let mut connection = newcomer.connection;
                connection.consume(length);
                connection.rename(registry, Token(hello.station.into()))?;
                conductor.attach(&hello, connection, newcomer.pid);
                conductor.read_answers(hello.station);
            }
            // Nothing is read from one that waits, so it may not go on sending.
            Ok((.., length))
                if newcomer.connection.buffers().0.len() > length + wire::MAX_SMALL_MESSAGE => {}
            Ok((wait, ..)) => {
                newcomer.waits = Some((wait, conductor.fleet.clone()));
                self.newcomers.insert(token, newcomer);
            }
            Err((station, reason)) => {
                let mut connection = newcomer.connection;
                conductor.refusals.note(station, &reason);
                if let Some((hello, length)) = astray {
                    connection.consume(length);
                    connection.rename(registry, Token(hello.station.into()))?;
                    wire::encode(&ToStation::Astray(&reason), &mut connection.output);
                    conductor.attach_astray(&hello, connection, newcomer.pid);
                    return Ok(());
                }
                wire::encode(&ToStation::Refused(&reason), &mut connection.output);
                // It is closed whether or not the reason gets through.
                let _ = connection.flush(registry);
            }
        }
        Ok(())
    }

    fn serve_station(&mut self, event: &Event) {
        let id = event.token().0 as StationId;
        if event.is_writable() {
            self.conductor.endpoints.flush_soon(id);
        }
        while let Some(connection) = &mut self.conductor.endpoints[id].connection {
            let Ok(received) = connection.receive() else {
                return self.conductor.detach(id);
            };
            self.conductor.read_answers(id);
            let closing = event.is_read_closed() || event.is_error();
            if received == Received::Nothing || received == Received::All && !closing {
                return;
            }
        }
    }

    fn flush_stations(&mut self) {
        self.conductor.peers.flush(self.poll.registry());
        let outlets = self.conductor.endpoints.take_flushes(self.poll.registry());
        self.senders.send(&outlets);
    }

    fn read_controller(&mut self, token: Token) {
        while let Some(controller) = self.controllers.get_mut(&token) {
            if controller.is_flooding() {
                let limit = control::MAX_REQUEST;
                controller.reply(&Reply::Error(format!("a request is at most {limit} bytes")));
                let _ = controller.connection.flush(self.poll.registry());
                self.controllers.remove(&token);
                return;
            }
            match controller.connection.receive() {
                Ok(Received::Nothing) => return,
                Ok(_) => {}
                Err(_) => return controller.closed = true,
            }
        }
    }

    /// Returns whether the channel is to stop.
    fn serve_controllers(&mut self) -> Result<bool> {
        let mut stop = false;
        for controller in self.controllers.values_mut() {
            if controller.serve(&mut self.conductor, self.tcp_address) {
                self.conductor.finish_blocks()?;
                controller.reply(&Reply::Done);
                stop = true;
            }
            controller.closed |= controller.connection.flush(self.poll.registry()).is_err();
        }
        self.controllers.retain(|_, controller| !controller.closed);
        Ok(stop)
    }
}

fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        other => other.map(Some),
    }
}
