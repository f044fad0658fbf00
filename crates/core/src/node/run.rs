//! One run at a station: what passes between its carrier and its account, and when.

use alloc::sync::Arc;

use super::{Event, Node};
use crate::account::Decided;
use crate::storage::saver::MAX_UNSAVED_OUTCOMES;
use crate::{Decision, Run, Slot, Time};

impl Node {
    pub(super) fn start_run(&mut self, run: Run, slot: Slot, before: Option<Time>) {
        self.close();
        if let Some(before) = before.filter(|_| self.fleet.is_rover(self.id)) {
            let missed = before.next_run()..run;
            let recent = run.saturating_sub(MAX_UNSAVED_OUTCOMES as Run / 2);
            for run in missed.start.max(recent)..run {
                self.account.close(run, None, false);
            }
            // Two runs are enough for a copy, or for the machine that this is a snapshot of, to be counted.
            if missed.end - missed.start >= 2 {
                self.account.doubt(Some(run - 1));
                self.account.saver.intake.resume(run + 1);
            }
        }
        // An earlier start may have entered this run, voted in it, or saved its outcome.
        let under_way_at_boot = before.is_none();
        let may_have_outcome = under_way_at_boot && slot >= self.fleet.timing().guard_slot;
        if let Some(carrier) = self.carrier.as_mut().filter(|_| !may_have_outcome) {
            carrier.start_run(&self.keys, under_way_at_boot);
            self.playing = Some(run);
        }
    }

    pub(super) fn play(&mut self, slot: Slot) {
        if slot >= self.fleet.timing().guard_slot {
            self.close();
        } else if let Some((carrier, _)) = self.carrier.as_mut().zip(self.playing) {
            carrier.advance(slot);
            self.take_part();
        }
    }

    /// Enters a rover, and saves the run's motion, as each falls due.
    pub(super) fn take_part(&mut self) {
        let playing = self.playing.filter(|_| self.fleet.is_rover(self.id));
        let Some((carrier, run)) = self.carrier.as_mut().zip(playing) else {
            return;
        };
        if carrier.takes_own_entry()
            && let Some((entry, bundle)) = self.account.enter(run)
        {
            carrier.enter(entry, bundle);
        }
        if let Some(motion) = carrier.motion().filter(|_| self.motion_saved != playing) {
            self.motion_saved = playing;
            self.account.save_motion(motion);
        }
    }

    /// Freezes the run, settles its motion, and saves a rover's outcome.
    pub(super) fn close(&mut self) {
        let settled = self.playing.and_then(|_| self.settle());
        let Some((carrier, run)) = self.carrier.as_mut().zip(self.playing.take()) else {
            return;
        };
        let (motion, is_decided) = (carrier.motion().cloned(), carrier.is_decided());
        let heard_copy = carrier.has_foreign_own_entry();
        carrier.end_run();
        let (book, decision) = settled.map(|it| (Arc::new(it.0), it.1)).unzip();
        let decision = decision.flatten();
        if let Some(book) = &book {
            carrier.hold_book(book.clone());
            self.account.take_book(book.clone());
        }
        if let Some(decision) = decision.as_ref().filter(|_| is_decided) {
            carrier.hold_decision(run, decision);
        }
        if !self.fleet.is_rover(self.id) {
            return;
        }
        let mut decided = None;
        if let Some(motion) = &motion {
            match (is_decided, self.unproven.take()) {
                (false, _) => self.unproven = decision.map(|decision| (run, decision)),
                (true, earlier) => {
                    if let Some((run, it)) = earlier.filter(|it| Some(it.0) == motion.follows()) {
                        carrier.hold_decision(run, &it);
                        self.learn(run, it);
                    }
                    (self.events).extend(decision.is_none().then_some(Event::AlgorithmFailed(run)));
                    decided = Some(Decided { motion, decision });
                }
            }
        }
        let closed = self.account.close(run, decided, heard_copy);
        (self.events).extend(closed.clone_heard.then_some(Event::CloneHeard(run)));
        (self.events).extend(closed.overflows.then_some(Event::RecoveryOverflow(run)));
    }

    pub(super) fn learn(&mut self, run: Run, decision: Decision) {
        self.unproven.take_if(|it| it.0 == run);
        if self.fleet.is_rover(self.id) {
            self.account.saver.save_learned(run, decision);
        }
    }
}
