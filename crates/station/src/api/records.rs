//! Answers from the store. The state is only asked what may be shown, and is never held for a read.

use std::sync::Arc;

use quiet_mesh_client::{RunPage, RunReport, RunStatus};
use quiet_mesh_core::{
    Decision, Fate, Fleet, Input, Inquiry, Outcome, Receipt, Run, Screened, StationId, Store,
    StoreError, Tracked,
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
        report.started_at = self.store.last_start(run..=run)?.map(|(_, start)| start);
        Ok(report)
    }

    pub fn page(&self, mut from: Run) -> Result<RunPage, StoreError> {
        let (mut runs, mut bytes) = (Vec::new(), 0);
        let next = loop {
            let Some(run) = self.store.next_run(from)? else {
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

    pub fn screen(&self, input: Input) -> Result<Screened, StoreError> {
        self.inquiry().screen(input, self.store)
    }

    pub fn track(&self, receipt: Receipt, key: Option<&str>) -> Result<Tracked, StoreError> {
        self.inquiry().track(receipt, key, self.store)
    }

    /// The fate of an input that is named without its receipt.
    pub fn fate(&self, first_run: Run, key: Option<&str>) -> Result<Fate, StoreError> {
        // The key that a station issues for an input with none is its receipt.
        let issued = key.and_then(|key| key.parse::<Receipt>().ok());
        let receipt = match key {
            Some(key) => self.store.old_receipt(first_run, key)?,
            None => None,
        };
        match receipt.or(issued.filter(|it| it.number.is_some() && it.first_run == first_run)) {
            Some(receipt) => Ok(self.track(receipt, key)?.fate),
            None => {
                // Older formats issued keys that no disk kept.
                let key = key.filter(|key| !key.starts_with("issued-"));
                self.inquiry().fate(first_run, key, self.store)
            }
        }
    }

    fn inquiry(&self) -> Inquiry {
        let state = self.shared.lock();
        state.node.inquiry(state.last_run)
    }
}

/// Whether the store has the last word on `run`.
fn is_settled(state: &State, run: Run) -> bool {
    Some(run) <= state.last_run && !state.node.is_saving(run)
}
