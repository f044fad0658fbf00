use serde::{Deserialize, Serialize};

use crate::entry::{Stamped, Values};
use crate::{Change, MAX_FIELDS, Run};

/// A station's own input: an anchor, and the changes that came after it.
///
/// The changes stay apart, each with its first run, so that they can be laid on a later anchor
/// from the mesh with none lost and none counted twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Ledger {
    anchor: Stamped,
    /// In ascending order of first run.
    batches: Vec<Batch>,
}

/// The net effect of the inputs that share a first run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Batch {
    first_run: Run,
    changes: [Option<Change>; MAX_FIELDS],
}

/// Values that may not fit their fields.
pub(crate) type Totals = [u64; MAX_FIELDS];

impl Ledger {
    pub fn anchor(&self) -> Stamped {
        self.anchor
    }

    /// The input with every change made.
    pub fn totals(&self) -> Totals {
        self.totals_through(Run::MAX)
    }

    /// The input as `run` counts it.
    pub fn totals_through(&self, run: Run) -> Totals {
        let mut totals = self.anchor.values.map(u64::from);
        for batch in self.batches.iter().filter(|batch| batch.first_run <= run) {
            for (total, change) in totals.iter_mut().zip(batch.changes) {
                *total = changed(*total, change);
            }
        }
        totals
    }

    /// Adds a change that the caller has checked against [`Self::totals`].
    pub fn push(&mut self, first_run: Run, field: usize, change: Change) {
        if self.batches.last().map(|batch| batch.first_run) != Some(first_run) {
            self.batches.push(Batch {
                first_run,
                changes: Default::default(),
            });
        }
        let net = &mut self.batches.last_mut().expect("just pushed").changes[field];
        *net = Some(match (*net, change) {
            (Some(Change::Add(earlier)), Change::Add(amount)) => Change::Add(earlier + amount),
            _ => change,
        });
    }

    /// Anchors the ledger at the start of `run`, and returns the input that the run counts.
    pub fn fold(&mut self, run: Run) -> Values {
        let values = self.totals_through(run).map(|total| total as u32);
        self.rebase(Stamped {
            run: Some(run),
            values,
        });
        values
    }

    /// Takes `anchor` if it is the later one, and drops the changes that it already holds.
    pub fn rebase(&mut self, anchor: Stamped) {
        if anchor > self.anchor {
            self.anchor = anchor;
            self.batches
                .retain(|batch| Some(batch.first_run) > anchor.run);
        }
    }

    /// Merges the batches of the runs after `since` and up to `run`, in which the station was
    /// recovering. No anchor can fall between them, and a long recovery must not grow the ledger.
    pub fn merge(&mut self, since: Option<Run>, run: Run) {
        for batch in std::mem::take(&mut self.batches) {
            let merged = Some(batch.first_run) > since && batch.first_run <= run;
            let first_run = if merged { run } else { batch.first_run };
            for (field, change) in batch.changes.into_iter().enumerate() {
                if let Some(change) = change {
                    self.push(first_run, field, change);
                }
            }
        }
    }
}

pub(crate) fn changed(total: u64, change: Option<Change>) -> u64 {
    match change {
        Some(Change::Add(amount)) => total + u64::from(amount),
        Some(Change::Set(value)) => value.into(),
        None => total,
    }
}
