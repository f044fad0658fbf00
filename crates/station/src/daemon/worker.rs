//! Runs the algorithm away from the node, since it may never end. Its time depends on the inputs, so a rover
//! that is part of the fence waits for it only until the next run starts.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError, SendError};
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use quiet_mesh_core::{Run, Time, Work, Worked};

use super::Shared;

/// How soon the wait for the algorithm sees that the station stops.
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Worker {
    /// The run of the radio's latest reading, which the node may not have reached.
    run: AtomicU64,
    is_fixed: AtomicBool,
    /// The run that a rover is in while it waits for its algorithm.
    waits_in: Mutex<Option<Run>>,
    /// The last that it has stopped waiting for. No other starts until that has ended.
    overrunning: Mutex<Option<JoinHandle<()>>>,
}

impl Worker {
    pub fn note_time(&self, now: Time, is_fixed: bool) {
        self.is_fixed.store(is_fixed, Ordering::Relaxed);
        self.run.store(now.run().unwrap_or(0), Ordering::Relaxed);
    }

    /// Whether the radio is in a later run than one for whose algorithm a rover goes on waiting.
    pub fn holds_up_a_run(&self) -> bool {
        self.has_overrun() && !self.is_fixed.load(Ordering::Relaxed)
    }

    fn has_overrun(&self) -> bool {
        (self.waits_in()).is_some_and(|run| run < self.run.load(Ordering::Relaxed))
    }

    pub fn waits_in(&self) -> MutexGuard<'_, Option<Run>> {
        self.waits_in
            .lock()
            .expect("nothing panics under this lock")
    }

    /// Does the `work` that is due `now` on a thread that a station which stops leaves behind. Old keys are erased
    /// meanwhile. If the system has no thread to give, it is done on this one.
    pub fn work_out(&self, shared: &Shared, work: Work, now: Time) -> Option<Worked> {
        let mut overrunning = self.overrunning.lock().expect("only one thread works");
        if overrunning.as_ref().is_some_and(|it| !it.is_finished()) {
            return Some(Worked::cut_short());
        }
        let (give, given) = mpsc::sync_channel::<Work>(1);
        let (reply, answer) = mpsc::sync_channel(1);
        let thread = thread::Builder::new().name("algorithm".into());
        let thread = thread.spawn(move || {
            crate::threads::prepare();
            _ = given.recv().map(|it| reply.send(it.run()).is_ok());
        });
        if let Err(SendError(work)) = give.send(work) {
            return Some(work.run());
        }
        *self.waits_in() = now.run();
        while !shared.is_stopping() {
            match answer.recv_timeout(PAUSE) {
                Err(RecvTimeoutError::Timeout) if self.has_overrun() && !self.holds_up_a_run() => {
                    (*self.waits_in(), *overrunning) = (None, thread.ok());
                    return Some(Worked::cut_short());
                }
                Err(RecvTimeoutError::Timeout) => {}
                answer => {
                    *self.waits_in() = None;
                    return Some(answer.expect("the algorithm's panics are contained"));
                }
            }
            shared.update(|state| {
                let gate = shared.gate();
                if gate.draws.salt == state.salt {
                    state.erase_keys_before(gate.clock.sure_run().min(gate.draws.run()));
                }
            });
        }
        None
    }
}
