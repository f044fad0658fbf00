//! Answers from the store. The state is only asked what may be shown, and is never held for a read.

use std::sync::Arc;

use quiet_mesh_client::{RunPage, RunReport, RunStatus};
use quiet_mesh_core::{Decision, Fate, Fleet, Outcome, Record, Run, StationId, StoreError};

use crate::RedbStore;
use crate::daemon::{Shared, State};

/// A page ends with the report that takes it past this. It then fits a socket's buffer, so a slow
/// reader costs the station no memory.
const PAGE_BYTES: usize = 64 << 10;

pub(super) struct Records<'a> {
    shared: &'a Shared,
    store: &'a RedbStore,
    station: StationId,
    fleet: Arc<Fleet>,
}

impl<'a> Records<'a> {
    pub fn of(shared: &'a Shared) -> Self {
        let identity = shared.lock().identity.clone();
        Records {
            shared,
            store: &shared.store,
            station: identity.id(),
            fleet: identity.fleet.clone(),
        }
    }

    pub fn report(&self, run: Run) -> Result<RunReport, StoreError> {
        let without = |status| RunReport::without_outcome(self.station, run, status);
        if !is_settled(&self.shared.lock(), run) {
            return Ok(without(RunStatus::Pending));
        }
        let mut report = match Outcome::load(run, self.store)? {
            Some(outcome) => RunReport::of(self.station, outcome, self.fleet.fields()),
            None => without(RunStatus::NoRecord),
        };
        if report.status != RunStatus::Committed {
            report.learned = Decision::learned(run, self.store)?;
        }
        Ok(report)
    }

    pub fn page(&self, mut from: Run) -> Result<RunPage, StoreError> {
        let (mut runs, mut bytes) = (Vec::new(), 0);
        let next = loop {
            let Some(run) = self.first_recorded(from)? else {
                break None;
            };
            let report = self.report(run)?;
            if report.status == RunStatus::Pending {
                break None;
            } else if bytes > PAGE_BYTES {
                break Some(run);
            }
            bytes += serde_json::to_vec(&report).expect("plain data").len();
            runs.push(report);
            from = run + 1;
        };
        Ok(RunPage { runs, next })
    }

    pub fn fate(&self, first_run: Run, key: Option<&str>) -> Result<Fate, StoreError> {
        let inquiry = self.shared.lock().node.inquire(first_run, key);
        let mut from = first_run;
        let mut next = || {
            let run = self.first_recorded(from)?;
            let run = run.filter(|&run| is_settled(&self.shared.lock(), run));
            Ok(run.inspect(|run| from = run + 1))
        };
        inquiry.fate(self.store, std::iter::from_fn(|| next().transpose()))
    }

    /// The first run from `from` on that has an outcome or a learned decision.
    fn first_recorded(&self, from: Run) -> Result<Option<Run>, StoreError> {
        let own = self.store.first_run(Record::Outcome, from)?;
        let learned = self.store.first_run(Record::Learned, from)?;
        Ok(own.into_iter().chain(learned).min())
    }
}

/// Whether the store has the last word on `run`.
fn is_settled(state: &State, run: Run) -> bool {
    Some(run) <= state.last_run && !state.node.is_saving(run)
}
