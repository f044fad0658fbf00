//! What the station answers to each call. Nothing here knows of connections.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use quiet_mesh_client::{FenceReport, NewOrder, OrderReport, OrderStatus, RunStatus, Status};
use quiet_mesh_core::{Ack, Event, Fate, Input, OrderId, Refusal, Run, StoreError, Tracked};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use super::call::{Call, FateQuery, WhichRun};
use super::cause::{Cause, Failure, bad_request};
use super::events::{Cursor, Events};
use super::http::{Feed, Response};
use super::journal::Journal;
use super::lobby::Lobby;
use super::records::{Records, is_settled};
use super::{OPENAPI, alarms, metrics, orders, status};
use crate::Folder;
use crate::daemon::{Notice, Shared};
use crate::store::Fault;

/// The most clients that wait for a run to end. Each costs 11 KiB.
pub(super) const MAX_WAITING: usize = 128;

/// The most clients that follow the events.
pub(super) const MAX_STREAMS: usize = 16;

/// The longest silence in a stream. Only a write shows that a client has gone.
const HEARTBEAT: Duration = Duration::from_secs(30);

/// The most inputs that wait for the disk. More would leave no room for those who only read.
pub(super) const MAX_SAVING: usize = 256;

/// How long a client waits for the disk.
const SAVE_PATIENCE: Duration = Duration::from_secs(20);

/// How long a client waits for the radio to tell the time.
const CLOCK_PATIENCE: Duration = Duration::from_secs(1);

const FATE_KEY: &str = "Fate-Key";

type Answer = Result<Response, Failure>;

pub(super) struct Handlers {
    shared: Arc<Shared>,
    folder: Folder,
    sockets: Vec<PathBuf>,
    journal: RefCell<Journal>,
    last_ticket: Cell<u64>,
    /// The clients that wait for the disk, by ticket.
    saving: RefCell<HashMap<u64, oneshot::Sender<Answer>>>,
    waiting: Lobby,
    streams: Lobby,
    news: Notify,
}

impl Handlers {
    pub fn new(shared: Arc<Shared>, folder: Folder, sockets: Vec<PathBuf>) -> Self {
        Handlers {
            shared,
            folder,
            sockets,
            journal: RefCell::default(),
            last_ticket: Cell::new(0),
            saving: RefCell::default(),
            waiting: Lobby::new(MAX_WAITING),
            streams: Lobby::new(MAX_STREAMS),
            news: Notify::new(),
        }
    }

    pub async fn answer(&self, call: Call) -> Answer {
        match call {
            Call::Submit(input) => self.submit(input).await,
            Call::Reload => {
                let ticket = self.new_ticket()?;
                self.shared.update(|state| state.reload(ticket));
                self.saved(ticket).await
            }
            Call::Run(which, wait) => self.run(which, wait).await,
            Call::Fate(query) => self.fate(query).await,
            Call::Order(order) => self.order(order).await,
            Call::OrderFate(id, wait) => {
                let report = self.order_unless(id, OrderStatus::is_open, wait).await?;
                Ok(Response::json(&report))
            }
            Call::Withdraw(id) => {
                self.shared.update(|state| state.node.withdraw(id));
                self.saved_order(id, OrderStatus::is_open).await
            }
            Call::Events(from) => {
                let next = self.shared.lock().last_run.map_or(0, |run| run + 1);
                Ok(Response::events(from.unwrap_or(Cursor::at(next))))
            }
            Call::Page(query) => Ok(Response::json(&self.read(|it| it.page(query.from))?)),
            Call::Status => Ok(Response::json(&self.status())),
            Call::Roster => {
                let identity = self.shared.lock().identity.clone();
                Ok(Response::json(&status::roster(&self.folder, &identity)))
            }
            Call::Fence => self.fence(),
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
                    None => self.read(|records| events.of_next_run(records)).ok()?,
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

    async fn submit(&self, input: Input) -> Answer {
        let (ticket, has_key) = (self.new_ticket()?, input.key.is_some());
        self.check_use()?;
        // Otherwise each repeat would replace the one before it, and all would count.
        let last_run = self.shared.lock().last_run;
        if let Some(run) = input.replaces.filter(|&run| Some(run) > last_run) {
            return Err(match self.shared.lock().in_step {
                true => Cause::NotLost.because(format!(
                    "`replaces` is {run}, but no input is lost before its first run has ended"
                )),
                false => Refusal::NoTimeLock.into(),
            });
        }
        let input = self.read(|records| records.screen(input))?;
        (self.shared).update(|state| state.node.submit_screened(ticket, input));
        let response = self.saved(ticket).await?;
        Ok(match has_key {
            true => response.with_header(FATE_KEY, None),
            false => response,
        })
    }

    /// Refuses what no run would ever count or carry.
    fn check_use(&self) -> Result<(), Failure> {
        if let Some(fault) = self.shared.store.condemned() {
            return Err(Cause::NotSaved.because(fault));
        }
        let state = self.shared.lock();
        (state.shut_out_of_next_run()).map_or(Ok(()), |it| Err(Cause::ShutOut.because(it)))
    }

    async fn order(&self, order: NewOrder) -> Answer {
        self.check_use()?;
        let order = orders::order(order);
        let id = order.id;
        self.shared.update(|state| state.node.order(order))?;
        self.saved_order(id, |it| it == OrderStatus::NoRecord).await
    }

    async fn saved_order(&self, id: OrderId, is_unsaved: fn(OrderStatus) -> bool) -> Answer {
        match self.order_unless(id, is_unsaved, SAVE_PATIENCE).await? {
            report if is_unsaved(report.status) => Err(slow_disk()),
            report => Ok(Response::json(&report)),
        }
    }

    /// How an order stands as soon as that `is_old` no longer, or after `wait`.
    async fn order_unless(
        &self,
        id: OrderId,
        is_old: fn(OrderStatus) -> bool,
        wait: Duration,
    ) -> Result<OrderReport, Failure> {
        let look = || Ok(orders::report(&self.shared.lock().node, id));
        self.watch(wait, look, |it| !is_old(it.status)).await
    }

    async fn run(&self, which: WhichRun, wait: Duration) -> Answer {
        let is_current = matches!(which, WhichRun::Number(_)) || self.catch_up().await;
        let run = self.number(which, is_current)?;
        let look = || self.read(|records| records.report(run));
        let report = self.watch(wait, look, |report| report.status != RunStatus::Pending);
        let mut report = report.await?;
        report.stale = which == WhichRun::Latest && !is_current;
        Ok(Response::json(&report))
    }

    /// Whether the station knows the present time. It cannot tell by itself that it has been
    /// frozen or cut off, so it asks the radio.
    async fn catch_up(&self) -> bool {
        let caught_up = async {
            let ended = self.shared.ask_last_run().await;
            while ended.is_some_and(|run| !is_settled(&self.shared.lock(), run)) {
                self.news.notified().await;
            }
        };
        timeout(CLOCK_PATIENCE, caught_up).await.is_ok() && self.shared.lock().in_step
    }

    async fn fate(&self, query: FateQuery) -> Answer {
        let key = query.key.as_deref();
        let has_news = |fate: &Fate| match fate {
            Fate::Waiting { excluded_from, .. } => excluded_from.len() > query.known_exclusions,
            _ => true,
        };
        match (query.receipt, query.first_run) {
            (Some(receipt), None) => {
                let look = || self.read(|records| records.track(receipt.clone(), key));
                let has_news = |it: &Tracked| has_news(&it.fate) || it.receipt != receipt;
                let tracked = self.watch(query.wait, look, has_news).await?;
                if tracked.receipt.number.is_some() {
                    self.note_fate(&tracked.fate);
                }
                Ok(Response::json(&tracked))
            }
            (None, Some(first_run)) => {
                let look = || self.read(|records| records.fate(first_run, key));
                let fate = self.watch(query.wait, look, has_news).await?;
                self.note_fate(&fate);
                Ok(Response::json(&fate))
            }
            _ => Err(bad_request(
                "the query needs either `receipt` or `first_run`",
            )),
        }
    }

    fn fence(&self) -> Answer {
        let state = self.shared.lock();
        if state.identity.fleet.fence().is_none() {
            return Err(Cause::NotFound.because("this fleet has no fence"));
        }
        let unknown = || Cause::NoRunYet.because("no run has brought word of the fence yet");
        let news = state.fence.clone().ok_or_else(unknown)?;
        drop(state);
        let (run, upkeep) = (news.run, news.map.upkeep(&news.unheard));
        Ok(Response::json(&FenceReport { run, upkeep }))
    }

    /// A rollback that took only uncounted inputs shows in nothing but a client's question.
    fn note_fate(&self, fate: &Fate) {
        if let Fate::Lost { run } = *fate {
            self.journal.borrow_mut().note_loss(run);
            self.publish();
        }
    }

    fn number(&self, which: WhichRun, is_current: bool) -> Result<Run, Failure> {
        let state = self.shared.lock();
        match which {
            WhichRun::Number(run) => Ok(run),
            WhichRun::Latest if !state.in_step && state.node.status().recovering => {
                let message = "the station has restarted and has no clock yet, so it cannot tell \
                               which run is the latest: ask for a run by its number";
                Err(Cause::NoTimeLock.because(message))
            }
            WhichRun::Latest => state
                .last_run
                .ok_or_else(|| Cause::NoRunYet.because("the station has seen no run end yet")),
            WhichRun::Next if is_current => Ok(state.last_run.map_or(0, |run| run + 1)),
            WhichRun::Next => Err(Refusal::NoTimeLock.into()),
        }
    }

    /// What `look` finds as soon as it `has_news`, or after `wait`.
    async fn watch<T>(
        &self,
        wait: Duration,
        look: impl Fn() -> Result<T, Failure>,
        has_news: impl Fn(&T) -> bool,
    ) -> Result<T, Failure> {
        let news = async {
            loop {
                if let Some(news) = look().map(|it| Some(it).filter(&has_news)).transpose() {
                    return news;
                }
                self.news.notified().await;
            }
        };
        if wait.is_zero() {
            return look();
        }
        match timeout(wait, self.waiting.wait(news)).await {
            Ok(Some(news)) => news,
            Ok(None) => {
                let message = format!("{MAX_WAITING} newer clients are waiting");
                Err(Cause::Busy.because(message))
            }
            Err(_) => look(),
        }
    }

    fn new_ticket(&self) -> Result<u64, Failure> {
        if self.saving.borrow().len() >= MAX_SAVING {
            let message = format!("{MAX_SAVING} clients are waiting for the disk");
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
        Err(slow_disk())
    }

    fn reply(&self, ticket: u64, answer: Answer) {
        if let Some(reply) = self.saving.borrow_mut().remove(&ticket) {
            // The client may have hung up.
            let _ = reply.send(answer);
        }
    }

    /// Passes what the other threads report to the clients and the log, until the station stops.
    pub async fn follow_notices(&self) {
        self.publish();
        while let Some(notices) = self.shared.next_notices().await {
            let mut has_changed = false;
            for notice in notices {
                has_changed |= self.take_notice(notice);
            }
            if has_changed {
                self.publish();
            }
        }
    }

    /// Returns whether the status may have changed.
    fn take_notice(&self, notice: Notice) -> bool {
        if let Notice::Event(event) = &notice {
            self.journal.borrow_mut().count(event);
            Journal::log_event(event);
        }
        match notice {
            Notice::Event(Event::Answer { ticket, answer }) => {
                let issued = |ack: &Ack| Some(ack.receipt.to_string());
                let answer =
                    answer.map(|ack| Response::json(&ack).with_header(FATE_KEY, issued(&ack)));
                self.reply(ticket, answer.map_err(Failure::from));
            }
            Notice::Reloaded(ticket, found) => {
                let answer = found.map(|()| Response::json(&self.status()));
                let refuse = |reason| Cause::BadEpoch.because(reason);
                self.reply(ticket, answer.map_err(refuse));
                return true;
            }
            Notice::Event(_) | Notice::Deadline | Notice::Changed => return true,
        }
        false
    }

    /// Tells the log and the clients that wait.
    fn publish(&self) {
        let status = self.status();
        self.journal.borrow_mut().log_status(status);
        self.news.notify_waiters();
    }

    fn status(&self) -> Status {
        let mut status = status::of(&self.shared.lock());
        status.disk_failing |= self.shared.store.condemned().is_some();
        status.alarms = alarms::of(&self.shared, &self.sockets);
        status.alarms.extend(self.journal.borrow().alarms());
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

fn slow_disk() -> Failure {
    let message = "the disk is slow, and may yet save this: send it again with its key";
    Cause::NotSaved.because(message)
}
