//! The thread that answers clients and writes the log.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::{Events, Interest, Poll, Token};
use quiet_mesh_client::{RunStatus, Status};
use quiet_mesh_core::{Event, Fate};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook_mio::v1_0::Signals;

use super::call::{Call, WhichRun};
use super::connection::{Connection, PATIENCE, Phase, Watch};
use super::http::{Code, Failure, Response};
use super::journal::Journal;
use super::listener::Listener;
use super::records::Records;
use super::{OPENAPI, metrics, status};
use crate::Folder;
use crate::daemon::{Notice, Shared, WAKE};

const LISTENER: Token = Token(WAKE.0 + 1);
const SIGNALS: Token = Token(WAKE.0 + 2);

/// Further clients wait in the socket's backlog.
const MAX_CONNECTIONS: usize = 512;

/// Fewer, so that waiting clients cannot lock the others out.
const MAX_WATCHERS: usize = 384;

/// How many clients are accepted before the notices get their turn again.
const ACCEPTS_PER_TURN: usize = 16;

/// How long a client waits for the disk.
const SAVE_PATIENCE: Duration = Duration::from_secs(20);

/// When to accept again after a failure, such as a lack of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Server {
    shared: Arc<Shared>,
    poll: Poll,
    listener: Listener,
    signals: Option<Signals>,
    /// By ticket, which is also the token. None is used twice.
    connections: HashMap<u64, Connection>,
    last_ticket: u64,
    /// Set while clients may be in the backlog.
    accept_at: Option<Instant>,
    journal: Journal,
}

impl Server {
    pub fn bind(folder: &Folder, poll: Poll, shared: Arc<Shared>) -> Result<Self> {
        Ok(Server {
            listener: Listener::bind(folder, poll.registry(), LISTENER)?,
            shared,
            poll,
            signals: None,
            connections: HashMap::new(),
            last_ticket: SIGNALS.0 as u64,
            accept_at: None,
            journal: Journal::default(),
        })
    }

    pub fn stop_on_signals(&mut self) -> Result<()> {
        let signals = self.signals.insert(Signals::new([SIGINT, SIGTERM])?);
        let registry = self.poll.registry();
        Ok(registry.register(signals, SIGNALS, Interest::READABLE)?)
    }

    pub fn serve(&mut self) -> Result<()> {
        self.journal.log_status(self.status());
        let mut events = Events::with_capacity(64);
        while !self.shared.is_stopping() {
            let timeout = self.timeout();
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled?,
            }
            for event in &events {
                match event.token() {
                    WAKE => {}
                    LISTENER => self.accept_at = Some(Instant::now()),
                    SIGNALS => self.shared.stop(),
                    Token(ticket) => self.attend(ticket as u64, event.is_write_closed()),
                }
                // After every client, so that a batch of exports cannot hold up an outcome.
                self.take_notices();
            }
            self.accept();
            self.expire();
            (self.connections).retain(|_, it| !matches!(it.phase, Phase::Closed));
        }
        Ok(())
    }

    fn timeout(&self) -> Option<Duration> {
        let accept_at = self.accept_at.filter(|_| self.has_room());
        let deadlines = self.connections.values().map(|it| it.deadline);
        let first = deadlines.chain(accept_at).min()?;
        Some(first.saturating_duration_since(Instant::now()))
    }

    fn has_room(&self) -> bool {
        self.connections.len() < MAX_CONNECTIONS
    }

    fn accept(&mut self) {
        for _ in 0..ACCEPTS_PER_TURN {
            if !self.has_room() || self.accept_at.is_none_or(|at| at > Instant::now()) {
                return;
            }
            match self.listener.accept() {
                Ok(Some(mut stream)) => {
                    self.last_ticket += 1;
                    let token = Token(self.last_ticket as usize);
                    let both = Interest::READABLE | Interest::WRITABLE;
                    if (self.poll.registry().register(&mut stream, token, both)).is_ok() {
                        (self.connections).insert(self.last_ticket, Connection::new(stream));
                    }
                }
                Ok(None) => self.accept_at = None,
                Err(_) => self.accept_at = Some(Instant::now() + ACCEPT_PAUSE),
            }
        }
    }

    fn attend(&mut self, ticket: u64, has_hung_up: bool) {
        let Some(mut connection) = self.connections.remove(&ticket) else {
            return;
        };
        match connection.read() {
            Some(Ok(call)) => self.start(call, ticket, &mut connection),
            Some(Err(failure)) => connection.respond(Err(failure)),
            None => connection.write(),
        }
        if !has_hung_up {
            self.connections.insert(ticket, connection);
        }
    }

    fn start(&self, call: Call, ticket: u64, connection: &mut Connection) {
        let response = match call {
            Call::Submit(input) => {
                let issued_key = self.shared.update(|state| {
                    state.node.submit(ticket, &input);
                    input.key.is_none().then(|| state.node.issued_key(ticket))
                });
                return connection.enter(Phase::Saving { issued_key }, SAVE_PATIENCE);
            }
            Call::Reload => {
                self.shared.update(|state| state.reload(ticket));
                return connection.enter(Phase::Saving { issued_key: None }, SAVE_PATIENCE);
            }
            Call::Run(which, wait) => match self.number(which) {
                Ok(run) => return self.watch(Watch::Run(run), wait, connection),
                Err(failure) => Err(failure),
            },
            Call::Fate(query) => {
                let wait = query.wait;
                return self.watch(Watch::Fate(query), wait, connection);
            }
            Call::Page(query) => {
                let page = Records::of(&self.shared).page(query.from);
                page.map(|it| Response::json(&it)).map_err(Failure::from)
            }
            Call::Status => Ok(Response::json(&self.status())),
            Call::Metrics => {
                let counts = self.shared.lock().counts;
                let text = metrics::render(&self.status(), &self.journal, counts);
                Ok(Response::text(metrics::CONTENT_TYPE, text))
            }
            Call::OpenApi => Ok(Response::text("application/json", OPENAPI)),
        };
        connection.respond(response);
    }

    fn number(&self, which: WhichRun) -> Result<u64, Failure> {
        let state = self.shared.lock();
        match which {
            WhichRun::Number(run) => Ok(run),
            WhichRun::Latest => state.last_run.ok_or_else(|| {
                Code::NOT_FOUND.because("no-run-yet", "the station has seen no run end yet")
            }),
            WhichRun::Next if state.in_step => Ok(state.last_run.map_or(0, |run| run + 1)),
            WhichRun::Next => Err(quiet_mesh_core::Refusal::NoTimeLock.into()),
        }
    }

    fn watch(&self, watch: Watch, wait: Duration, connection: &mut Connection) {
        let is_watching = |it: &&Connection| matches!(it.phase, Phase::Watching(_));
        match look(&self.shared, &watch, wait.is_zero()).transpose() {
            Some(response) => connection.respond(response),
            None if self.connections.values().filter(is_watching).count() >= MAX_WATCHERS => {
                let message = format!("{MAX_WATCHERS} clients are waiting already");
                connection.respond(Err(Code::UNAVAILABLE.because("busy", message)));
            }
            None => connection.enter(Phase::Watching(watch), wait),
        }
    }

    /// Answers clients first, since the log may be slow.
    fn take_notices(&mut self) {
        let notices = self.shared.lock().take_notices();
        let (mut has_records, mut has_changed) = (false, false);
        for notice in &notices {
            if let Notice::Event(event) = notice {
                self.journal.count(event);
            }
            match notice {
                Notice::Event(Event::Answer { ticket, answer }) => {
                    let answer = answer.clone().map(|ack| Response::json(&ack));
                    self.answer(*ticket, answer.map_err(Failure::from));
                }
                Notice::Reloaded(ticket, found) => {
                    let answer = found.clone().map(|()| Response::json(&self.status()));
                    let refuse = |reason| Code::CONFLICT.because("bad-epoch", reason);
                    self.answer(*ticket, answer.map_err(refuse));
                    has_changed = true;
                }
                Notice::Deadline | Notice::Event(Event::Outcome(_) | Event::Learned(_)) => {
                    has_records = true
                }
                Notice::Event(_) | Notice::Changed => has_changed = true,
            }
        }
        if has_records {
            for connection in self.connections.values_mut() {
                answer_watcher(&self.shared, connection, false);
            }
        }
        for notice in &notices {
            if let Notice::Event(event) = notice {
                Journal::log_event(event);
            }
        }
        if has_changed {
            self.journal.log_status(self.status());
        }
    }

    fn answer(&mut self, ticket: u64, response: Result<Response, Failure>) {
        let connection = self.connections.get_mut(&ticket);
        if let Some(connection) = connection
            && let Phase::Saving { issued_key } = &mut connection.phase
        {
            let response = response.map(|it| it.with_issued_key(issued_key.take()));
            connection.respond(response);
        }
    }

    fn expire(&mut self) {
        let now = Instant::now();
        for connection in self
            .connections
            .values_mut()
            .filter(|it| it.deadline <= now)
        {
            match connection.phase {
                Phase::Reading { .. } => {
                    let message = format!("the request took over {PATIENCE:?} to arrive");
                    connection.respond(Err(Code::TIMEOUT.because("timeout", message)));
                }
                Phase::Saving { .. } => {
                    let message =
                        "the disk is slow, and may yet save this: send it again with its key";
                    connection.respond(Err(Code::UNAVAILABLE.because("not-saved", message)));
                }
                Phase::Watching(_) => answer_watcher(&self.shared, connection, true),
                Phase::Writing(_) | Phase::Closed => connection.phase = Phase::Closed,
            }
        }
    }

    fn status(&self) -> Status {
        status::of(&self.shared.lock(), self.journal.alarms())
    }
}

fn answer_watcher(shared: &Shared, connection: &mut Connection, is_last_look: bool) {
    if let Phase::Watching(watch) = &connection.phase
        && let Some(response) = look(shared, watch, is_last_look).transpose()
    {
        connection.respond(response);
    }
}

/// The answer to `watch`, unless a better one may come.
fn look(shared: &Shared, watch: &Watch, is_last_look: bool) -> Result<Option<Response>, Failure> {
    let records = Records::of(shared);
    Ok(match watch {
        Watch::Run(run) => {
            let report = records.report(*run)?;
            let has_news = report.status != RunStatus::Pending;
            (has_news || is_last_look).then(|| Response::json(&report))
        }
        Watch::Fate(query) => {
            let fate = records.fate(query.first_run, query.key.as_deref())?;
            let has_news = match &fate {
                Fate::Waiting { excluded_from, .. } => excluded_from.len() > query.known_exclusions,
                _ => true,
            };
            (has_news || is_last_look).then(|| Response::json(&fate))
        }
    })
}
