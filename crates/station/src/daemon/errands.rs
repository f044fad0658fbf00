//! How the radio's thread reaches the node, which may be busy with an algorithm for any time.

use std::iter::from_fn;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, Instant};

use quiet_mesh_core::{Slot, Time};

use super::worker::Worker;
use super::{Shared, State};

/// How long the radio waits for the node. Plans with no fence are asked for 2 s ahead, so this makes none
/// of those late.
const PATIENCE: Duration = Duration::from_millis(500);
const _: () = assert!(PATIENCE.as_millis() < 2_000);

/// How soon that wait sees that the node is held up by the algorithm, and will not answer.
const GLANCE: Duration = Duration::from_millis(1);

/// The most heard frames that are kept for a node that is stuck. Later ones are lost, as on the air.
const MAX_UNHEARD: usize = 4096;

type Errand = Box<dyn FnOnce(&Shared) + Send>;

/// Work for the node, done in order. What may take long goes to the protocol's thread, unless the
/// clock waits. The rest is done at once if the node is free, since two more wakes would cost most of
/// a turnaround.
pub(super) struct Errands<'a> {
    shared: &'a Shared,
    pub clock_waits: bool,
    /// [`Daemon::never_time_out`](super::Daemon::never_time_out).
    pub never_times_out: bool,
    /// Starts the threads that only a real clock needs. Until its first reading no plan can be late.
    pub start_threads: Option<Box<dyn FnOnce() + Send + 'a>>,
    queue: Sender<Errand>,
    /// The errands that are not done yet.
    pending: Arc<AtomicUsize>,
    /// Closes once the node has got past the question that it did not answer in time.
    overdue: Option<Receiver<()>>,
    /// The frames heard since the node last kept up.
    unheard: usize,
    worker: Arc<Worker>,
}

impl<'a> Errands<'a> {
    /// The radio's end, and the body of the protocol's thread, which ends when that is dropped.
    pub fn new(shared: &'a Shared) -> (Self, impl FnOnce() + Send) {
        let (queue, queued) = mpsc::channel::<Errand>();
        let pending = Arc::new(AtomicUsize::new(0));
        let errands = Errands {
            shared,
            clock_waits: false,
            never_times_out: false,
            start_threads: None,
            queue,
            pending: pending.clone(),
            overdue: None,
            unheard: 0,
            worker: Arc::default(),
        };
        let run = move |errand: Errand| {
            if !shared.is_stopping() {
                errand(shared);
            }
            pending.fetch_sub(1, Ordering::Release);
        };
        (errands, move || queued.into_iter().for_each(run))
    }

    /// The node, if the radio may have it now.
    fn node(&self) -> Option<MutexGuard<'a, State>> {
        match self.clock_waits {
            true => Some(self.shared.lock()),
            false => (self.pending.load(Ordering::Acquire) == 0).then(|| self.shared.try_lock())?,
        }
    }

    /// As [`Self::tell`], for an errand whose length can delay no plan that hiding rests on.
    pub fn tell_briefly(&mut self, errand: impl FnOnce(&mut State) + Send + 'static) {
        match self.node() {
            Some(state) => self.shared.update_locked(state, errand),
            None => self.tell(errand),
        }
    }

    pub fn tell(&mut self, errand: impl FnOnce(&mut State) + Send + 'static) {
        self.send(|shared| shared.update(errand));
    }

    /// As [`Self::tell`], for an errand that takes the node to `now`. Any run that this closes is
    /// worked out first, with the state unlocked, so that the algorithm holds up no client.
    pub fn tell_time(
        &mut self,
        (now, is_fixed): (Time, bool),
        errand: impl FnOnce(&mut State) + Send + 'static,
    ) {
        let worker = self.worker.clone();
        worker.note_time(now, is_fixed);
        self.send(move |shared| {
            let work = shared.lock().node.work_due(now);
            if let Some(work) = work {
                let Some(worked) = worker.work_out(shared, work, now) else {
                    return;
                };
                shared.lock().node.take_work(worked);
            }
            shared.update(errand);
        });
    }

    fn send(&mut self, errand: impl FnOnce(&Shared) + Send + 'static) {
        if self.clock_waits || self.start_threads.is_some() {
            return errand(self.shared);
        }
        self.pending.fetch_add(1, Ordering::Relaxed);
        // The protocol's thread is gone only when the station stops.
        let _ = self.queue.send(Box::new(errand));
    }

    /// A beacon is sent in every run, so a busy node may miss a frame of it.
    pub fn overhear(&mut self, frame: &[u8]) {
        if let Some(state) = self.node() {
            self.shared
                .update_locked(state, |state| state.overhear(frame));
        }
    }

    pub fn hear(&mut self, slot: Slot, frame: &[u8]) {
        if let Some(mut state) = self.node() {
            return state.hear(slot, frame);
        }
        self.unheard = if self.is_stuck() { self.unheard + 1 } else { 0 };
        if self.unheard < MAX_UNHEARD {
            let frame = frame.to_vec();
            self.tell(move |state| state.hear(slot, &frame));
        }
    }

    /// The node's answer, unless it has none or is stuck.
    pub fn ask<T: Send + 'static>(
        &mut self,
        question: impl FnOnce(&mut State) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        self.ask_within(PATIENCE, question)
    }

    pub fn awaits_algorithm(&self) -> bool {
        self.worker.waits_in().is_some()
    }

    /// Waits until the node has done all that it was told, unless it is stuck, or `at_most` so long.
    pub fn flush(&mut self, at_most: Duration) {
        self.ask_within(at_most.min(PATIENCE), |_| Some(()));
    }

    fn ask_within<T: Send + 'static>(
        &mut self,
        patience: Duration,
        question: impl FnOnce(&mut State) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        if let Some(mut state) = self.node() {
            return question(&mut state);
        }
        if self.is_stuck() {
            return None;
        }
        let (reply, answer) = mpsc::sync_channel(1);
        self.tell(move |state| drop(reply.send(question(state))));
        let asked = Instant::now();
        let has_time = || self.never_times_out || asked.elapsed() < patience;
        let is_patient = || has_time() && !self.worker.holds_up_a_run();
        let answer = from_fn(|| is_patient().then(|| answer.recv_timeout(GLANCE)));
        answer.flatten().next().unwrap_or_else(|| {
            let (marker, overdue) = mpsc::channel();
            self.overdue = Some(overdue);
            self.tell(move |state| {
                state.counts.stalls += 1;
                drop(marker);
            });
            None
        })
    }

    fn is_stuck(&mut self) -> bool {
        (self.overdue).take_if(|answer| answer.try_recv() != Err(TryRecvError::Empty));
        self.overdue.is_some()
    }
}
