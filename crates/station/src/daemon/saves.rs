//! The save that is due or under way, and how long saves take.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quiet_mesh_core::Run;

use crate::store::RunNote;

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
    pub(super) due: Option<Save>,
    /// For the outcomes that are not saved yet.
    pub(super) notes: BTreeMap<Run, RunNote>,
    /// The run that the node was in when those were last made.
    pub(super) playing: Option<Run>,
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

    /// Ends the one under way, before `next_run` has started. Returns how long it took.
    pub(super) fn end(&mut self, allowed: Duration, next_run: Option<Run>) -> Duration {
        let taken = self.taken();
        self.slowest = self.slowest.max(taken);
        self.late_until = next_run.filter(|_| taken > allowed).or(self.late_until);
        (self.began, self.waited) = (None, taken - self.waited);
        taken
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
