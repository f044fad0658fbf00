use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{Builder, Scope, ScopedJoinHandle};
use std::time::Duration;

use mio::Waker;
use quiet_mesh_core::{Run, erase_stack};
use tokio::sync::{Notify, oneshot};

use super::gate::Gate;
use super::timekeeper::RunStart;
use super::{Notification, State};
use crate::DiskStore;

/// What the threads have in common, and how each wakes the others.
pub(crate) struct Shared {
    pub store: DiskStore,
    state: Mutex<State>,
    /// Apart from the state, whose holder may be running an algorithm. Whoever needs both takes
    /// the state first.
    gate: Mutex<Gate>,
    disk_has_work: Condvar,
    save_is_due: Condvar,
    disk_has_worked: Condvar,
    air: Waker,
    questions: Mutex<Vec<Question>>,
    api: Notify,
    stopping: AtomicBool,
    /// For the radio's thread, which must not wait for the state.
    proven_run: AtomicU64,
    last_decided: Mutex<Option<Run>>,
    run_start: Mutex<Option<RunStart>>,
}

pub(super) struct StopOnDrop<'a>(&'a Shared);

/// Takes the latest run to have ended, by a fresh reading of the clock.
pub(super) type Question = oneshot::Sender<Option<Run>>;

type Locked<'a> = MutexGuard<'a, State>;

const NO_PANIC: &str = "no thread has panicked";

impl Shared {
    pub(super) fn new(state: State, gate: Gate, store: DiskStore, air: Waker) -> Self {
        Shared {
            store,
            proven_run: state.proven_run().into(),
            last_decided: state.node.last_decided().into(),
            run_start: state.run_start.into(),
            state: Mutex::new(state),
            gate: Mutex::new(gate),
            disk_has_work: Condvar::new(),
            save_is_due: Condvar::new(),
            disk_has_worked: Condvar::new(),
            air,
            questions: Mutex::default(),
            api: Notify::new(),
            stopping: AtomicBool::new(false),
        }
    }

    /// Do no IO while holding this.
    pub fn lock(&self) -> Locked<'_> {
        self.state.lock().expect(NO_PANIC)
    }

    pub(super) fn try_lock(&self) -> Option<Locked<'_>> {
        self.state.try_lock().ok()
    }

    /// Do no IO while holding this either.
    pub(super) fn gate(&self) -> MutexGuard<'_, Gate> {
        self.gate.lock().expect(NO_PANIC)
    }

    /// Changes the state, and wakes whichever thread has something to do about it.
    pub fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        self.update_locked(self.lock(), change)
    }

    pub(super) fn update_locked<T>(
        &self,
        mut state: Locked,
        change: impl FnOnce(&mut State) -> T,
    ) -> T {
        let (run, was_failing) = (state.node.keys().run(), state.faults.any());
        let orders = state.gate_orders();
        let result = change(&mut state);
        if state.gate_orders() != orders {
            self.gate().obey(state.gate_orders());
        }
        if state.node.keys().run() != run {
            erase_stack();
        }
        (self.proven_run).store(state.proven_run(), Ordering::Relaxed);
        *self.last_decided() = state.node.last_decided();
        *self.run_start() = state.run_start;
        let has_news = state.collect();
        // The disk's thread keeps the time of the next try.
        let has_chores = state.has_chores() || state.faults.any() && !was_failing;
        let has_save = state.saves.is_due();
        drop(state);
        if has_save {
            self.save_is_due.notify_one();
        }
        if has_chores {
            self.disk_has_work.notify_one();
        }
        if has_news {
            self.api.notify_one();
        }
        result
    }

    /// What the API's thread has not been told yet. `None` when the station stops.
    pub async fn next_notifications(&self) -> Option<VecDeque<Notification>> {
        self.api.notified().await;
        (!self.is_stopping()).then(|| self.lock().take_notifications())
    }

    /// The state, once the disk has something to do. `None` when the station stops.
    pub(super) fn wait_for_chores(&self) -> Option<Locked<'_>> {
        self.disk_has_worked.notify_one();
        loop {
            self.update(State::retry);
            let state = self.lock();
            if self.is_stopping() || state.has_chores() {
                return Some(state).filter(|_| !self.is_stopping());
            }
            let pause = state.faults.until_retry().unwrap_or(Duration::MAX);
            drop(self.disk_has_work.wait_timeout(state, pause));
        }
    }

    /// The same for a write to the store.
    pub(super) fn wait_for_save(&self) -> Option<Locked<'_>> {
        self.disk_has_worked.notify_one();
        let idle = |state: &mut State| !state.saves.is_due() && !self.is_stopping();
        let state = self.save_is_due.wait_while(self.lock(), idle);
        Some(state.expect(NO_PANIC)).filter(|_| !self.is_stopping())
    }

    /// Waits for a change of epoch, for the write under way, and for the one that takes whatever
    /// waits behind it. Clients may keep the disk busy for ever, so it does not wait for any more.
    pub(super) fn wait_for_disk(&self) {
        let state = self.lock();
        let enough = state.counts.writes + 2;
        let busy = |state: &mut State| {
            let is_writing = state.saves.is_under_way() && state.counts.writes < enough;
            (is_writing || state.is_changing_epoch()) && !self.is_stopping()
        };
        drop(self.disk_has_worked.wait_while(state, busy));
    }

    /// The same for a change of epoch alone.
    pub(super) fn wait_for_epoch(&self) {
        let busy = |state: &mut State| state.is_changing_epoch() && !self.is_stopping();
        drop(self.disk_has_worked.wait_while(self.lock(), busy));
    }

    /// The latest run to have ended. It waits for as long as the radio does not answer.
    pub async fn ask_last_run(&self) -> Option<Run> {
        let (question, answer) = oneshot::channel();
        self.questions().retain(|it| !it.is_closed());
        self.questions().push(question);
        self.wake_air();
        answer.await.ok()?
    }

    /// The latest run to have started, by a reading that the node may have yet to take.
    pub fn started_run(&self) -> Option<Run> {
        self.gate().clock.now()?.run()
    }

    /// The radio's, and when it came.
    pub fn last_fix(&self) -> Option<(quiet_mesh_core::Fix, jiff::Timestamp)> {
        self.gate().last_fix
    }

    pub(super) fn questions(&self) -> MutexGuard<'_, Vec<Question>> {
        self.questions.lock().expect(NO_PANIC)
    }

    /// See [`State::proven_run`].
    pub(super) fn proven_run(&self) -> Run {
        self.proven_run.load(Ordering::Relaxed)
    }

    /// The node's, for the radio's thread.
    pub(super) fn last_decided(&self) -> MutexGuard<'_, Option<Run>> {
        self.last_decided.lock().expect(NO_PANIC)
    }

    /// The state's, for the radio's thread.
    pub(super) fn run_start(&self) -> MutexGuard<'_, Option<RunStart>> {
        self.run_start.lock().expect(NO_PANIC)
    }

    pub(super) fn wake_air(&self) {
        let _ = self.air.wake();
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    pub fn stop(&self) {
        // Under the lock, so that no thread is between its check and its sleep.
        let state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        self.stopping.store(true, Ordering::Relaxed);
        drop(state);
        self.disk_has_work.notify_all();
        self.save_is_due.notify_all();
        self.disk_has_worked.notify_all();
        self.wake_air();
        self.api.notify_one();
    }

    pub(super) fn spawn<'a, T: Send + 'a>(
        &'a self,
        scope: &'a Scope<'a, '_>,
        name: &str,
        body: impl FnOnce() -> T + Send + 'a,
    ) -> std::io::Result<ScopedJoinHandle<'a, T>> {
        let thread = Builder::new().name(name.into());
        thread.spawn_scoped(scope, || (self.stop_on_drop(), body()).1)
    }

    /// A station with one thread dead must not look alive.
    pub(super) fn stop_on_drop(&self) -> StopOnDrop<'_> {
        StopOnDrop(self)
    }
}

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.stop();
    }
}
