//! Answers from the store. The state is only asked what may be shown, and is never held for a read.

use std::sync::Arc;

use quiet_mesh_client::{RunPage, RunReport, RunStatus};
use quiet_mesh_core::{
    Decision, Fate, Fleet, Outcome, Record, Run, StationId, StoreError, trace_fate,
};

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
            let own = self.store.first_run(Record::Outcome, from)?;
            let learned = self.store.first_run(Record::Learned, from)?;
            let Some(run) = own.into_iter().chain(learned).min() else {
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
        let state = self.shared.lock();
        let on_disk = key.and_then(|key| state.node.holds(key, first_run));
        let recovering = state.node.status().recovering;
        drop(state);
        let mut from = first_run;
        let mut next = || {
            let run = self.store.first_run(Record::Outcome, from)?;
            let Some(run) = run.filter(|&run| is_settled(&self.shared.lock(), run)) else {
                return Ok(None);
            };
            from = run + 1;
            Outcome::load(run, self.store)
        };
        let outcomes = std::iter::from_fn(|| next().transpose());
        trace_fate(self.station, first_run, key, on_disk, recovering, outcomes)
    }
}

/// Whether the store has the last word on `run`.
fn is_settled(state: &State, run: Run) -> bool {
    Some(run) <= state.last_run && !state.node.is_saving(run)
}
