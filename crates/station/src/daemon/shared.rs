use std::cell::Cell;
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
    /// By [`Job`]: whether it has a thread, which changes only under the state's lock, and what wakes that.
    jobs: [(AtomicBool, Condvar); 2],
    lacks_thread: Notify,
    /// Whether a real clock has been read. Each job then keeps a thread, so that none can be refused one later.
    keeps_threads: AtomicBool,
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

/// The disk's two kinds of work. Neither waits for the other on a real clock.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Job {
    Saves,
    Chores,
}

thread_local! {
    /// Whether this is the radio's thread.
    pub(super) static IS_RADIO: Cell<bool> = const { Cell::new(false) };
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
            jobs: Default::default(),
            lacks_thread: Notify::new(),
            keeps_threads: AtomicBool::new(false),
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
        let has_failed = state.faults.any() && !was_failing;
        let due = [state.saves.is_due(), state.has_chores() || has_failed];
        // Where the clock waits for the disk, the radio's thread does the work that it has made.
        let may_hire = !(state.clock_waits && IS_RADIO.get());
        drop(state);
        for ((has_thread, bell), _) in self.jobs.iter().zip(due).filter(|it| it.1) {
            if has_thread.load(Ordering::Relaxed) {
                bell.notify_one();
            } else if may_hire {
                self.lacks_thread.notify_one();
            }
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

    /// Ends once a job that has no thread falls due.
    pub async fn lack_of_thread(&self) {
        self.lacks_thread.notified().await;
    }

    pub(super) fn keep_threads(&self) {
        self.keeps_threads.store(true, Ordering::Relaxed);
    }

    fn needs_thread(&self, job: Job, state: &State) -> bool {
        let waits_to_retry = job == Job::Chores && state.faults.any();
        let is_kept = self.keeps_threads.load(Ordering::Relaxed);
        (job.is_due(state) || waits_to_retry || is_kept) && !self.is_stopping()
    }

    /// Starts a thread for `job`, if that needs one and has none. It takes `step`s for as long as it is needed.
    pub(super) fn hire<'a>(
        &'a self,
        scope: &'a Scope<'a, '_>,
        job: Job,
        step: impl Fn(Job) + Send + 'a,
    ) -> std::io::Result<()> {
        let (state, has_thread) = (self.lock(), &self.jobs[job as usize].0);
        if !self.needs_thread(job, &state) || has_thread.swap(true, Ordering::Relaxed) {
            return Ok(());
        }
        drop(state);
        let thread = Builder::new().name(["saves", "disk"][job as usize].into());
        let started = thread.spawn_scoped(scope, move || {
            crate::threads::prepare();
            let stop_on_panic = self.stop_on_drop();
            while self.wait_for(job) {
                step(job);
            }
            std::mem::forget(stop_on_panic);
        });
        (started.map(drop)).inspect_err(|_| has_thread.store(false, Ordering::Relaxed))
    }

    /// Returns true once `job` is due, or false if its thread is to end.
    fn wait_for(&self, job: Job) -> bool {
        let (has_thread, bell) = &self.jobs[job as usize];
        loop {
            (job == Job::Chores).then(|| self.update(State::retry));
            let state = self.lock();
            let is_needed = self.needs_thread(job, &state);
            if !is_needed || job.is_due(&state) {
                has_thread.store(is_needed, Ordering::Relaxed);
                return is_needed;
            }
            let pause = state.faults.until_retry().filter(|_| job == Job::Chores);
            drop(bell.wait_timeout(state, pause.unwrap_or(Duration::MAX)));
        }
    }

    pub(super) fn note_step(&self) {
        self.disk_has_worked.notify_one();
    }

    /// Waits for a change of epoch, and for at most so many `writes`, since clients may keep the disk busy for ever.
    /// Meanwhile it takes the `step`s of any job that has no thread.
    pub(super) fn wait_for_disk(&self, writes: u64, step: &dyn Fn(Job)) {
        let mut state = self.lock();
        let enough = state.counts.writes + writes;
        while !self.is_stopping() {
            let is_writing = state.saves.is_under_way() && state.counts.writes < enough;
            let is_own = |&job: &Job| {
                let has_thread = self.jobs[job as usize].0.load(Ordering::Relaxed);
                job.is_due(&state) && !has_thread && (job == Job::Chores || is_writing)
            };
            if let Some(job) = [Job::Saves, Job::Chores].into_iter().find(is_own) {
                drop(state);
                step(job);
                state = self.lock();
            } else if is_writing || state.is_changing_epoch() {
                state = self.disk_has_worked.wait(state).expect(NO_PANIC);
            } else {
                break;
            }
        }
        (state.saves.is_due() || state.faults.any()).then(|| self.lacks_thread.notify_one());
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
    pub fn last_fix(&self) -> Option<(quiet_mesh_core::Fix, crate::uptime::Uptime)> {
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
        self.jobs.iter().for_each(|it| it.1.notify_all());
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
        thread.spawn_scoped(scope, || {
            crate::threads::prepare();
            (self.stop_on_drop(), body()).1
        })
    }

    /// A station with one thread dead must not look alive.
    pub(super) fn stop_on_drop(&self) -> StopOnDrop<'_> {
        StopOnDrop(self)
    }
}

impl Job {
    fn is_due(self, state: &State) -> bool {
        match self {
            Job::Saves => state.saves.is_due(),
            Job::Chores => state.has_chores(),
        }
    }
}

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.stop();
    }
}
