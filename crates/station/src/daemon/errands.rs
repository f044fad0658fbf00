//! How the radio's thread reaches the node, which may be busy with an algorithm for any time.

use std::mem::take;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::Duration;

use quiet_mesh_core::{Cues, Slot};

use super::{Shared, State};

/// How long the radio waits for the node. Any plan that hiding rests on is asked for 2 s ahead, so
/// this makes none of those late.
const PATIENCE: Duration = Duration::from_millis(500);

/// The most heard frames that are kept for a node that is stuck. Later ones are lost, as on the air.
const MAX_UNHEARD: usize = 4096;

type Errand = Box<dyn FnOnce(&mut State) + Send>;

/// Work for the node, done in order: at once under a clock that waits, and otherwise by the
/// protocol's thread.
pub(super) struct Errands<'a> {
    shared: &'a Shared,
    pub clock_waits: bool,
    queue: Sender<Vec<Errand>>,
    /// Heard frames go with the next errand, to wake the protocol's thread less often.
    batch: Vec<Errand>,
    /// Closes once the node has got past the question that it did not answer in time.
    overdue: Option<Receiver<()>>,
    /// The frames heard since the node last kept up.
    unheard: usize,
}

impl<'a> Errands<'a> {
    /// The radio's end, and the body of the protocol's thread, which ends when that is dropped.
    pub fn new(shared: &'a Shared) -> (Self, impl FnOnce() + Send) {
        let (queue, batches) = mpsc::channel::<Vec<Errand>>();
        let errands = Errands {
            shared,
            clock_waits: false,
            queue,
            batch: Vec::new(),
            overdue: None,
            unheard: 0,
        };
        let run = |batch: Vec<Errand>| batch.into_iter().for_each(|errand| shared.update(errand));
        (errands, move || batches.into_iter().for_each(run))
    }

    pub fn tell(&mut self, errand: impl FnOnce(&mut State) + Send + 'static) {
        if self.clock_waits {
            return self.shared.update(errand);
        }
        self.batch.push(Box::new(errand));
        // The protocol's thread is gone only when the station stops.
        let _ = self.queue.send(take(&mut self.batch));
    }

    pub fn hear(&mut self, slot: Slot, frame: &[u8]) {
        if self.clock_waits {
            return self.shared.lock().hear(slot, frame);
        }
        self.unheard = if self.is_stuck() { self.unheard + 1 } else { 0 };
        if self.unheard < MAX_UNHEARD {
            let frame = frame.to_vec();
            (self.batch).push(Box::new(move |state| state.hear(slot, &frame)));
        }
    }

    /// The node's frame for `slot`, unless it has none or is stuck.
    pub fn frame(&mut self, slot: Slot) -> Option<Vec<u8>> {
        self.ask(move |state| state.frame(slot))
    }

    /// What a rover's next plan follows from, unless its node is out of step or stuck.
    pub fn cues(&mut self) -> Option<Cues> {
        self.ask(|state| state.node.cues().filter(|_| state.in_step))
    }

    /// Waits until the node has done all that it was told, unless it is stuck.
    pub fn flush(&mut self) {
        self.ask(|_| Some(()));
    }

    fn ask<T: Send + 'static>(
        &mut self,
        question: impl FnOnce(&mut State) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        if self.clock_waits {
            return question(&mut self.shared.lock());
        }
        if self.is_stuck() {
            return None;
        }
        let (reply, answer) = mpsc::sync_channel(1);
        self.tell(move |state| drop(reply.send(question(state))));
        answer.recv_timeout(PATIENCE).unwrap_or_else(|_| {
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
