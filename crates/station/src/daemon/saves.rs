//! The writes to the store. They have a thread to themselves, so that no vote waits for the keys
//! to be erased or for an epoch to be installed.

use std::collections::BTreeMap;
use std::mem::replace;
use std::time::{Duration, Instant};

use quiet_mesh_client::AbortReport;
use quiet_mesh_core::{Run, Stall};

use super::{Shared, State};
use crate::store::{Fault, Notes, RunNote};

/// What the store is asked to do. Its end is reported to whoever began it, and to nobody else.
pub(super) enum Save {
    /// The node's write, and the notes for the outcomes that may be in it.
    Write(Box<quiet_mesh_core::Save>, BTreeMap<Run, RunNote>),
    /// Another try at a store that has failed, for which the node has nothing to write.
    Probe,
}

#[derive(Default)]
pub(crate) struct Saves {
    /// The longest that one has taken, with its wait for the one before it.
    pub slowest: Duration,
    due: Option<Save>,
    /// For the outcomes that are not saved yet.
    notes: BTreeMap<Run, RunNote>,
    /// The run that the node was in when those were last made.
    playing: Option<Run>,
    /// When the one under way was asked for.
    began: Option<Instant>,
    /// How long the one before it took, if it may have waited for that.
    waited: Duration,
    /// The run after the last one in which a save was late.
    late_until: Option<Run>,
}

impl Saves {
    /// Only while none is under way.
    pub(super) fn begin(&mut self, save: Option<Save>) {
        if save.is_some() {
            (self.due, self.began) = (save, Some(Instant::now()));
        } else {
            self.waited = Duration::ZERO;
        }
    }

    /// Ends the one under way, before `next_run` has started.
    pub(super) fn end(&mut self, allowed: Duration, next_run: Option<Run>) {
        let taken = self.taken();
        self.slowest = self.slowest.max(taken);
        self.late_until = next_run.filter(|_| taken > allowed).or(self.late_until);
        (self.began, self.waited) = (None, taken - self.waited);
    }

    /// Whether a save has taken more than `allowed`, with no whole run since.
    pub fn are_late(&self, allowed: Duration, last_run: Option<Run>) -> bool {
        self.taken() > allowed || self.late_until > last_run
    }

    /// Has no alarm wait for a run after `next_run`.
    pub(super) fn go_back(&mut self, next_run: Run) {
        self.late_until = self.late_until.min(Some(next_run));
    }

    /// That of an outcome which is not saved yet.
    pub fn note(&self, run: Run) -> Option<&RunNote> {
        self.notes.get(&run)
    }

    pub(super) fn is_under_way(&self) -> bool {
        self.began.is_some()
    }

    pub(super) fn is_due(&self) -> bool {
        self.due.is_some()
    }

    fn taken(&self) -> Duration {
        (self.began).map_or(Duration::ZERO, |began| began.elapsed() + self.waited)
    }
}

impl State {
    /// Notes what the station knows of a run that it has just closed, which may be saved much later.
    pub(super) fn note_closed_run(&mut self, has_algorithm_failed: bool) {
        let node = &self.node;
        self.saves.notes.retain(|&run, _| node.is_saving(run));
        let played = replace(&mut self.saves.playing, node.playing());
        for run in played.into_iter().chain(self.run_start.map(|it| it.run)) {
            if node.is_saving(run) && !self.saves.notes.contains_key(&run) {
                let note = self.note(run, has_algorithm_failed && Some(run) == played);
                self.saves.notes.insert(run, note);
            }
        }
    }

    pub(super) fn poll_save(&mut self) -> Option<Save> {
        Some(Save::Write(
            self.node.poll_save()?.into(),
            self.saves.notes.clone(),
        ))
    }

    fn note(&self, run: Run, has_algorithm_failed: bool) -> RunNote {
        let started_at = self.run_start.filter(|it| it.run == run).map(|it| it.at);
        let report = self.node.status().last_run.filter(|it| it.run == run);
        let stall = report.as_ref().and_then(|it| it.stall);
        let reason = stall.or(has_algorithm_failed.then_some(Stall::AlgorithmFailed));
        let fleet = &self.identity.fleet;
        let abort = reason.map(|reason| AbortReport {
            reason,
            rovers_heard: report.as_ref().and_then(|it| it.rovers_heard),
            rovers_needed: report
                .as_ref()
                .map_or(fleet.quorum(), |it| it.rovers_needed),
            fence_heard: report.and_then(|it| fleet.fence()?.heard(&it.relays_down?)),
        });
        RunNote { started_at, abort }
    }
}

/// The body of the thread.
pub(super) fn serve(shared: &Shared) {
    while let Some(save) = (shared.wait_for_save()).and_then(|mut it| it.saves.due.take()) {
        let Save::Write(save, mut notes) = save else {
            let error = shared.store.prepare().err();
            shared.update(|state| state.saved(error.map(|it| it.to_string())));
            continue;
        };
        let prepared = save.prepare(&shared.store);
        let runs = prepared.outcomes().iter().map(|it| it.run);
        let notes = Notes {
            runs: runs.filter_map(|run| notes.remove_entry(&run)).collect(),
            taken_back_from: prepared.taken_back_from(),
        };
        let error = match prepared.write() {
            Ok(write) => shared
                .store
                .save_noted(write, &notes)
                .err()
                .map(|it| it.to_string()),
            Err(error) => {
                Fault::behind(error).inspect(|fault| shared.store.report(fault));
                Some(error.to_string())
            }
        };
        let (is_saved, ends_run) = (error.is_none(), !prepared.outcomes().is_empty());
        shared.update(|state| {
            state.node.saved(prepared, is_saved);
            state.saved(error);
        });
        if is_saved {
            shared.store.tidy(ends_run);
        }
    }
}
