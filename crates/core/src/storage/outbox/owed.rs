//! The receipts that a rover owes for the orders in the results that it holds.
//!
//! An entry names one commit, which is a receipt for that run's orders and costs nothing. A rover that has
//! only learned a result, or has committed a later run since, sends a note.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::snapshot::dispatches::Stage;
use crate::snapshot::orders::{Note, Receipt};
use crate::snapshot::{Proposal, Snapshot};
use crate::storage::lineage::MAX_WAITING;
use crate::{Run, StationId};

/// Twice what one sender can have waiting for a rover. The oldest go first.
const MAX_OWED: usize = 2 * MAX_WAITING;

/// Each after the run from which it has waited.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Owed(pub Vec<(Run, Receipt)>);

impl Owed {
    pub fn add(&mut self, since: Run, receipt: Receipt) {
        let is_earlier = |it: &Receipt| (it.from, it.content) == (receipt.from, receipt.content);
        match self.0.iter_mut().find(|it| is_earlier(&it.1)) {
            Some(earlier) => earlier.1.run = earlier.1.run.max(receipt.run),
            None => self.0.push((since, receipt)),
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_OWED));
    }

    /// The notes that go with an entry of `run` which names the commit `named`, each after the run from which
    /// it has waited. Many rovers may owe one for an order to all, so those take only spare room.
    pub fn notes(
        &self,
        id: StationId,
        run: Run,
        named: Option<Run>,
        snapshot: &Snapshot,
    ) -> impl Iterator<Item = (Run, Note)> {
        let is_in_entry = move |receipt: &Receipt| {
            let mut dispatches = snapshot.dispatches_of(receipt.from, receipt.content);
            dispatches.any(|it| Some(it.run) == named && !it.is_withdrawal())
        };
        let due = self.0.iter();
        let due = due.filter(move |it| is_wanted(id, &it.1, snapshot) && !is_in_entry(&it.1));
        due.map(move |&(since, receipt)| match receipt.is_for_all {
            true => (run + 1, Note::Receipt(receipt)),
            false => (since.min(run), Note::Receipt(receipt)),
        })
    }

    /// Drops what a committed `proposal` has carried, and what the `snapshot` that it leaves does not lack.
    pub fn settle(&mut self, id: StationId, proposal: &Proposal, snapshot: &Snapshot) {
        (self.0).retain(|it| {
            is_wanted(id, &it.1, snapshot) && !proposal.has_note(id, Note::Receipt(it.1))
        });
    }
}

fn is_wanted(id: StationId, receipt: &Receipt, snapshot: &Snapshot) -> bool {
    let mut dispatches = snapshot.dispatches_of(receipt.from, receipt.content);
    match dispatches
        .find(|it| !it.is_withdrawal())
        .map(|it| &it.stage)
    {
        Some(Stage::Carried) => true,
        Some(Stage::Counting(holders)) => !holders.contains(id),
        Some(_) => false,
        None => !receipt.is_for_all,
    }
}
