//! What the station answers to each call. Nothing here knows of connections.

mod clock;
mod inputs;
mod orders;
mod reports;
mod runs;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quiet_mesh_client::{FenceReport, FixedStation, FleetMap, Status};
use quiet_mesh_core::{Ack, Event, Run, StoreError};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use super::batteries::Batteries;
use super::call::Call;
use super::cause::{Cause, Failure};
use super::events::{Cursor, Events};
use super::http::{Feed, Response};
use super::journal::Journal;
use super::lobby::Lobby;
use super::recall::recall;
use super::records::Records;
use super::room::Room;
use super::turns::Turns;
use super::{OPENAPI, alarms, metrics, status};
use crate::Folder;
use crate::daemon::{DiskTask, Notification, Shared};
use crate::store::Fault;

/// The longest silence in a stream.
const HEARTBEAT: Duration = Duration::from_secs(30);

/// How long a client waits for the disk.
const SAVE_PATIENCE: Duration = Duration::from_secs(20);

const FATE_KEY: &str = "Fate-Key";

type Answer = Result<Response, Failure>;

pub(super) struct Handlers {
    shared: Arc<Shared>,
    folder: Folder,
    room: Room,
    /// What is wrong with the sockets and the process.
    server_alarms: RefCell<Vec<String>>,
    journal: RefCell<Journal>,
    batteries: RefCell<Batteries>,
    reports: OnceCell<Rc<reports::Reports>>,
    /// The latest run to have started, and when that was first seen.
    run_seen: Cell<Option<(Run, Instant)>>,
    /// When an input last had a virtual clock asked for the time.
    time_asked: Cell<Option<Instant>>,
    last_ticket: Cell<u64>,
    /// The clients that wait for the disk, by ticket.
    saving: RefCell<HashMap<u64, oneshot::Sender<Answer>>>,
    waiting: Lobby,
    turns: Turns,
    streams: Lobby,
    news: Notify,
}

impl Handlers {
    pub fn new(shared: Arc<Shared>, folder: Folder, room: Room) -> Self {
        Handlers {
            journal: recall(&shared).into(),
            shared,
            folder,
            room,
            server_alarms: RefCell::default(),
            run_seen: Cell::default(),
            time_asked: Cell::default(),
            batteries: RefCell::default(),
            reports: OnceCell::new(),
            last_ticket: Cell::new(0),
            saving: RefCell::default(),
            waiting: Lobby::new(room.waiting),
            turns: Turns::new(),
            streams: Lobby::new(room.streams),
            news: Notify::new(),
        }
    }

    pub async fn answer(&self, call: Call) -> Answer {
        match call {
            Call::Total(total, wait) => self.total(total, wait).await,
            Call::Submit(input) => self.submit(input).await,
            Call::Reload => {
                let ticket = self.new_ticket()?;
                self.shared.update(|state| state.reload(ticket));
                self.saved(ticket).await
            }
            Call::Run(which, wait) => self.run(which, wait).await,
            Call::Fate(query) => self.fate(query).await,
            Call::Keys(query) => {
                let read = |it: &Records| it.keys_since(query.epoch, query.run, query.before);
                Ok(Response::json(&self.read(read)?))
            }
            Call::Dropped(query) => Ok(Response::json(&self.read(|it| it.dropped(query.from))?)),
            Call::Settle(settlement) => self.settle(settlement).await,
            Call::Order(order) => self.order(order).await,
            Call::OrderFate(id, wait) => self.order_fate(id, wait).await,
            Call::Withdraw(id) => self.withdraw(id).await,
            Call::Record(key, data, wait) => self.record(key, data, wait).await,
            Call::RecordFate(query) => self.record_fate(query.key, false, query.wait).await,
            Call::Condition(position, battery) => self.set_condition(position, battery),
            Call::Windows(query) => self.windows(query.from, query.wait).await,
            Call::Acknowledge(acknowledgement) => self.acknowledge(acknowledgement),
            Call::Events(from) => {
                let now = || Cursor::now(&Records::of(&self.shared));
                Ok(Response::events(from.unwrap_or_else(now)))
            }
            Call::Page(query) => Ok(Response::json(&self.read(|it| it.page(query.from))?)),
            Call::Status => {
                self.batteries.borrow_mut().measure(self.folder.path());
                Ok(Response::json(&self.status()))
            }
            Call::Roster => {
                let identity = self.shared.lock().identity.clone();
                Ok(Response::json(&status::roster(&self.folder, &identity)))
            }
            Call::Fence => self.fence(),
            Call::Map => Ok(Response::json(&self.map())),
            Call::Batteries => {
                let levels = self.batteries.borrow().of_fence(&self.shared.lock());
                Ok(Response::json(&levels))
            }
            Call::Rows => {
                let none = || {
                    Cause::NoRunYet
                        .because("the station holds no rows of a run that it has committed")
                };
                Ok(Response::json(
                    &Records::of(&self.shared).rows().ok_or_else(none)?,
                ))
            }
            Call::Metrics => {
                let (status, journal) = (self.status(), self.journal.borrow());
                let text = metrics::render(&status, &journal, &self.shared.lock());
                Ok(Response::text(metrics::CONTENT_TYPE, text))
            }
            Call::OpenApi => Ok(Response::text("application/json", OPENAPI)),
        }
    }

    /// Writes events until the client has gone, or has had to make way for a newer one.
    pub async fn stream(&self, (from, mut client): Feed) {
        let mut events = Events::from(from);
        let write = async {
            loop {
                let news = self.news.notified();
                let text = match events.of_alarms(self.status().alarms) {
                    None if let Some(run) = self.read(|it| events.next_run(it)).ok()? => {
                        let is_current = run.0.inbox().next().is_some() && self.catch_up().await;
                        Some(events.of_run(run, &Records::of(&self.shared), is_current))
                    }
                    text => text,
                };
                let text = match text {
                    None if timeout(HEARTBEAT, news).await.is_ok() => continue,
                    text => text.unwrap_or(":\n\n".to_owned()),
                };
                client.send_data(text.into()).await.ok()?;
            }
        };
        let _: Option<Option<()>> = self.streams.wait(write).await;
    }

    fn check_store(&self) -> Result<(), Failure> {
        (self.shared.store.condemned()).map_or(Ok(()), |it| Err(Cause::NotSaved.because(it)))
    }

    fn map(&self) -> FleetMap {
        let identity = self.shared.lock().identity.clone();
        let layout = identity.fleet.fence();
        let stations = layout.iter().flat_map(|it| &it.fence().stations);
        let fence = stations.map(|it| FixedStation {
            station: it.id,
            place: it.place(),
        });
        FleetMap {
            origin: identity.card.roster.origin,
            fence: fence.collect(),
        }
    }

    fn fence(&self) -> Answer {
        let state = self.shared.lock();
        if state.identity.fleet.fence().is_none() {
            return Err(Cause::NotFound.because("this fleet has no fence"));
        }
        let unknown = || Cause::NoRunYet.because("no run has brought word of the fence yet");
        let news = state.fence.clone().ok_or_else(unknown)?;
        let origin = state.identity.card.roster.origin;
        drop(state);
        let (run, upkeep) = (news.run, news.layout.upkeep(&news.unheard));
        Ok(Response::json(&FenceReport {
            run,
            origin,
            upkeep,
        }))
    }

    /// What `look` finds as soon as it `has_news`, or after `wait`.
    async fn watch<T>(
        &self,
        wait: Duration,
        look: impl Fn() -> Result<T, Failure>,
        has_news: impl Fn(&T) -> bool,
    ) -> Result<T, Failure> {
        let find = || look().map(|it| Some(it).filter(&has_news)).transpose();
        let news = self.turns.look_until(find, &self.news);
        if wait.is_zero() {
            return look();
        }
        match timeout(wait, self.waiting.wait(news)).await {
            Ok(Some(news)) => news,
            Ok(None) => {
                let message = format!("{} newer clients are waiting", self.room.waiting);
                Err(Cause::Busy.because(message))
            }
            Err(_) => look(),
        }
    }

    fn new_ticket(&self) -> Result<u64, Failure> {
        if self.saving.borrow().len() >= self.room.saving {
            let message = format!("{} clients are waiting for the disk", self.room.saving);
            return Err(Cause::Busy.because(message));
        }
        self.last_ticket.update(|ticket| ticket + 1);
        Ok(self.last_ticket.get())
    }

    /// The answer that the disk's thread gives under `ticket`.
    async fn saved(&self, ticket: u64) -> Answer {
        let (reply, answer) = oneshot::channel();
        self.saving.borrow_mut().insert(ticket, reply);
        if let Ok(Ok(answer)) = timeout(SAVE_PATIENCE, answer).await {
            return answer;
        }
        self.saving.borrow_mut().remove(&ticket);
        Err(self.not_saved_yet())
    }

    fn not_saved_yet(&self) -> Failure {
        Cause::NotSaved.because(format!(
            "{}, and may yet save this: send it again only if it has a key, and with that key",
            self.disk_trouble()
        ))
    }

    fn disk_trouble(&self) -> String {
        let state = self.shared.lock();
        match state.faults.of(DiskTask::Save) {
            Some(error) => format!("the disk is failing ({error})"),
            None if !state.in_step => "the station has no time lock yet".to_owned(),
            None => "the disk is slow".to_owned(),
        }
    }

    fn reply(&self, ticket: u64, answer: Answer) {
        if let Some(reply) = self.saving.borrow_mut().remove(&ticket) {
            // The client may have hung up.
            let _ = reply.send(answer);
        }
    }

    /// Passes what the other threads report to the clients and the log, until the station stops.
    pub async fn follow_notifications(&self) {
        self.batteries.borrow_mut().measure(self.folder.path());
        self.offer_report();
        self.publish();
        while let Some(notifications) = self.shared.next_notifications().await {
            let mut has_changed = false;
            for notification in notifications {
                has_changed |= self.take_notification(notification);
            }
            if has_changed {
                self.publish();
            }
        }
    }

    /// Returns whether the status may have changed.
    fn take_notification(&self, notification: Notification) -> bool {
        let is_a_run = |run| !self.shared.lock().node.numbering().rests_in(run);
        if let Notification::Event(event) = &notification
            && !matches!(event, Event::Outcome(it) if !is_a_run(it.run))
        {
            self.journal.borrow_mut().count(event);
            Journal::log_event(event);
        }
        match notification {
            Notification::Event(Event::Answer { ticket, answer }) => {
                let issued = |ack: &Ack| Some(ack.receipt.to_string());
                let answer =
                    answer.map(|ack| Response::json(&ack).with_header(FATE_KEY, issued(&ack)));
                self.reply(ticket, answer.map_err(|it| self.refused(it)));
                self.journal.borrow().dropped() != self.shared.lock().node.status().dropped
            }
            Notification::Event(Event::DroppedSettled(ticket)) => {
                self.reply(ticket, Ok(Response::json(&self.status())));
                true
            }
            Notification::Event(Event::Window(heard)) => self.hear_window(*heard).is_some(),
            Notification::Event(Event::KeysAdvanced) | Notification::Fixed => {
                self.offer_report();
                false
            }
            Notification::Reloaded(ticket, found) => {
                let answer = found.map(|()| Response::json(&self.status()));
                let refuse = |reason| Cause::BadEpoch.because(reason);
                self.reply(ticket, answer.map_err(refuse));
                true
            }
            Notification::WentBack(time) => {
                self.journal.borrow_mut().go_back(time);
                true
            }
            Notification::Deadline => {
                self.batteries.borrow_mut().measure(self.folder.path());
                self.offer_report();
                true
            }
            Notification::Event(_) | Notification::Changed => true,
        }
    }

    /// Takes the server's `alarms`, and looks for any others that have come unannounced.
    pub fn review(&self, alarms: Vec<String>) {
        self.server_alarms.replace(alarms);
        self.status();
    }

    pub fn report_panic(&self) {
        self.journal.borrow_mut().has_panicked = true;
        self.publish();
    }

    /// Tells the log and the clients that wait.
    fn publish(&self) {
        self.status();
        self.news.notify_waiters();
    }

    /// No client is told of an alarm that the log and the streams do not get.
    fn status(&self) -> Status {
        let mut status = status::of(&self.folder, &self.shared.lock());
        status.disk_failing |= self.shared.store.condemned().is_some();
        (status.reports, status.alarms) = (self.reporting(), alarms::of(&self.shared));
        {
            let (mut batteries, mut state) = (self.batteries.borrow_mut(), self.shared.lock());
            batteries.exchange(&mut state);
            status.battery = batteries.own;
            status.alarms.extend(batteries.alarms(&state));
        }
        status.alarms.extend(self.clock_alarm());
        status.alarms.extend(self.lost_records());
        status.alarms.extend(self.uncopied_records());
        status.alarms.extend(self.server_alarms.borrow().clone());
        status.alarms.extend(self.journal.borrow().alarms());
        if self.journal.borrow_mut().log_status(&status) {
            self.news.notify_waiters();
        }
        status
    }

    /// Asks the store. Damage that this brings out is everyone's business.
    fn read<T>(&self, ask: impl FnOnce(&Records) -> Result<T, StoreError>) -> Result<T, Failure> {
        let answer = ask(&Records::of(&self.shared));
        if let Some(fault) = answer.as_ref().err().and_then(Fault::behind) {
            self.shared.store.report(&fault);
            self.publish();
        }
        Ok(answer?)
    }
}
