//! The decisions that a station keeps in memory, for those who missed them.

use alloc::collections::BTreeMap;

use super::ages::{Ages, PAGE_RUNS, Page};
use crate::book::decision::PackedDecision;
use crate::{KEPT_RUNS, LEARNABLE_RUNS, Run};

/// It does not depend on the fleet, so it outlasts an epoch.
#[derive(Clone, Default)]
pub(crate) struct Archive {
    decisions: BTreeMap<Run, PackedDecision>,
    /// A new or wiped rover asks only for those that it is owed at its start, and any later.
    first_sought: Option<Run>,
    now: Run,
    pub(super) held: Ages,
    pub(super) sought: Ages,
}

impl Archive {
    pub(super) fn start_run(&mut self, now: Run) {
        let oldest = now.saturating_sub(KEPT_RUNS);
        self.decisions = self.decisions.split_off(&oldest);
        let owed = now.saturating_sub(LEARNABLE_RUNS);
        let given = self
            .decisions
            .keys()
            .next()
            .map_or(owed, |&it| it.min(owed));
        let first = owed.min(*self.first_sought.get_or_insert(given));
        (self.now, self.held) = (now, Ages::of(now, self.decisions.keys().copied()));
        let all = Ages::of(now, first.max(oldest)..now);
        self.sought = all.combine(&self.held, |all, held| all & !held);
    }

    /// The `nth` page of what it holds, by the ages of `now`.
    pub(super) fn page(&self, now: Run, nth: usize) -> Page {
        let [first, end] = [nth + 1, nth].map(|it| now.saturating_sub((it * PAGE_RUNS) as Run));
        Ages::of(now, self.decisions.range(first..end).map(|it| *it.0)).0[nth]
    }

    pub(super) fn seeks(&self, run: Run) -> bool {
        self.sought.runs(self.now).any(|it| it == run)
    }

    pub(super) fn get(&self, run: Run) -> Option<&PackedDecision> {
        self.decisions.get(&run)
    }

    pub(super) fn keep(&mut self, run: Run, decision: PackedDecision) {
        self.decisions.insert(run, decision);
        let new = Ages::of(self.now, [run].into_iter());
        self.held = self.held.combine(&new, |held, new| held | new);
        self.sought = self.sought.combine(&new, |sought, new| sought & !new);
    }
}
