//! The orders that have come for a station, and the urgent ones for anyone.
//!
//! A run's outcome has them, but that is only in the store, and a sender that has its receipt never repeats an order.
//! So they are also kept with the log, in both of its files.

use std::collections::BTreeMap;

use quiet_mesh_client::{CarriedOrder, RunReport};
use quiet_mesh_core::{KEPT_RUNS, Run, Store, StoreError};

use super::frame::Frame;
use super::{DiskStore, Fault};

/// The kind that holds each run's, for the latest [`KEPT_RUNS`] that had any.
pub(super) const MESSAGES: u8 = 250;

/// Adds those of the `new` that the `list` lacks.
fn extend(list: &mut Vec<CarriedOrder>, new: impl IntoIterator<Item = CarriedOrder>) {
    for order in new {
        if list.iter().all(|it| it.identity() != order.identity()) {
            list.push(order);
        }
    }
}

fn messages_in(report: &RunReport) -> Vec<CarriedOrder> {
    let mut messages = Vec::new();
    extend(&mut messages, report.inbox().chain(report.urgent()));
    messages
}

impl DiskStore {
    /// Has a `frame` save the messages of these `reports`.
    pub(super) fn push_messages(
        &self,
        frame: &mut Frame,
        reports: &[RunReport],
    ) -> Result<(), StoreError> {
        let mut all = BTreeMap::new();
        for report in reports {
            let new = messages_in(report);
            if !new.is_empty() {
                let kept = self.messages(report.run)?;
                extend(all.entry(report.run).or_insert(kept), new);
            }
        }
        if all.is_empty() {
            return Ok(());
        }
        let mut others = Vec::new();
        self.find(MESSAGES, 0..=Run::MAX, |run, _| {
            others.extend((!all.contains_key(&run)).then_some(run));
            None::<()>
        })?;
        let surplus = (others.len() + all.len()).saturating_sub(KEPT_RUNS as usize);
        (others.iter().take(surplus)).for_each(|&run| frame.push((MESSAGES, run), &[]));
        for (run, messages) in all {
            frame.push(
                (MESSAGES, run),
                &serde_json::to_vec(&messages).expect("plain data"),
            );
        }
        Ok(())
    }

    fn messages(&self, run: Run) -> Result<Vec<CarriedOrder>, Fault> {
        let found = self.find(MESSAGES, run..=run, |_, json| {
            Some(serde_json::from_slice(json))
        })?;
        (found.unwrap_or(Ok(Vec::new()))).map_err(|error| Fault::Damaged(error.to_string()))
    }

    /// Gives a `report` any message that it has lost with the store.
    pub(crate) fn restore_messages(&self, report: &mut RunReport) -> Result<(), StoreError> {
        let mut all = messages_in(report);
        let known = all.len();
        extend(&mut all, self.messages(report.run)?);
        report.received.extend(all.drain(known..));
        Ok(())
    }

    /// The first run from this one on of which it has an outcome, a result or a message.
    pub(crate) fn next_report(&self, from: Run) -> Result<Option<Run>, StoreError> {
        let with_message = self.first((MESSAGES, from))?;
        Ok(self.next_run(from)?.into_iter().chain(with_message).min())
    }
}
