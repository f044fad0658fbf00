use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::algorithms::{Values, rearranged};
use crate::book::count;
use crate::book::rows::Stamped;
use crate::{Change, Field, FieldKind, MAX_FIELDS, Run};

/// A station that is down at the start of a run, and has not recovered, needs one more batch: a
/// lost disk may have entered that run. Past this many it takes no input until it has recovered.
const MAX_BATCHES: usize = 256;

/// A station's own input: an anchor, and the changes that came after it.
///
/// The changes stay apart, each with its first run, so that they can be laid on a later anchor
/// from the mesh with none lost and none counted twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Ledger {
    anchor: Stamped,
    /// The first run of the anchor's season, unless that is the fleet's first.
    season_from: Option<Run>,
    /// In ascending order of first run.
    batches: Vec<Batch>,
}

/// The net effect of the inputs that share a first run, or that came in one stretch of recovery.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Batch {
    first_run: Run,
    /// The station was a member of no run from `first_run` to this one.
    claimed_through: Option<Run>,
    #[serde(with = "crate::algorithms::by_field")]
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

    pub fn has_changes(&self) -> bool {
        !self.batches.is_empty()
    }

    pub fn has_room(&self, first_run: Run) -> bool {
        self.batches.len() < MAX_BATCHES || self.ends_with(first_run)
    }

    fn ends_with(&self, first_run: Run) -> bool {
        self.batches.last().map(|batch| batch.first_run) == Some(first_run)
    }

    /// Adds a change that the caller has checked against [`Self::totals`].
    pub fn push(&mut self, first_run: Run, field: usize, change: Change) {
        if !self.ends_with(first_run) {
            self.batches.push(Batch {
                first_run,
                claimed_through: None,
                changes: Default::default(),
            });
        }
        let net = &mut self.batches.last_mut().expect("just pushed").changes[field];
        let amounts = net.and_then(Change::amount).zip(change.amount());
        let sum = amounts.and_then(|(earlier, amount)| Change::by(earlier + amount));
        *net = sum.or(Some(change));
    }

    fn push_all(&mut self, first_run: Run, changes: [Option<Change>; MAX_FIELDS]) {
        for (field, change) in changes.into_iter().enumerate() {
            if let Some(change) = change {
                self.push(first_run, field, change);
            }
        }
    }

    /// Moves each field to its place in a new epoch.
    pub fn rearrange(&mut self, places: &[Option<usize>]) {
        self.anchor.values = rearranged(&self.anchor.values, places);
        for batch in &mut self.batches {
            batch.changes = rearranged(&batch.changes, places);
        }
    }

    /// Notes that the rover has committed `run` as the owner of its row, which a motion that is short
    /// of room may take for the start of its term.
    pub fn still_owns(&mut self, run: Run) {
        self.anchor.term = run + 1;
    }

    /// Takes off the tallies that an earlier season has `counted`, once. Any inputs since then go on
    /// into the season that began with the run `from`.
    pub fn enter_season(&mut self, from: Option<Run>, counted: Stamped, fields: &[Field]) {
        if counted.run < from && self.season_from <= counted.run {
            let pairs = self.anchor.values.iter_mut().zip(counted.values);
            for ((own, old), field) in pairs.zip(fields) {
                if field.kind == FieldKind::Tally {
                    *own = own.saturating_sub(old);
                }
            }
        }
        self.season_from = from;
    }

    /// Anchors the ledger at the start of `run`, and returns the input that the run counts.
    pub fn fold(&mut self, term: Run, run: Run) -> Values {
        let values = self.totals_through(run).map(|total| total as u32);
        let run = Some(run);
        self.set_anchor(Stamped { term, run, values });
        values
    }

    /// Takes the book's `anchor`, unless the ledger's own goes on from it.
    pub fn rebase(&mut self, anchor: Stamped, season_from: Option<Run>) {
        if !self.anchor.extends(&anchor) {
            self.season_from = season_from.filter(|_| anchor.run >= season_from);
            self.set_anchor(anchor);
        }
    }

    /// Drops the changes that `anchor` holds, or that it may hold if a copy made it.
    fn set_anchor(&mut self, anchor: Stamped) {
        self.anchor = anchor;
        self.batches
            .retain(|batch| Some(batch.first_run) > anchor.run);
    }

    pub fn is_foreign(&self, stamped: Stamped, owned_through: Option<Run>) -> bool {
        let was_claiming =
            |batch: &Batch| (Some(batch.first_run)..=batch.claimed_through).contains(&stamped.run);
        // Its claim was granted in a run that this ledger's owner entered, saw end, and did not commit.
        let ended = self.anchor.run.min(owned_through);
        let forks = (self.anchor.term + 1..=count(ended)).contains(&stamped.term);
        forks || self.batches.iter().any(was_claiming)
    }

    /// Merges the batches of the runs after `since` and up to `run`, in which the station was
    /// recovering. No anchor of its own can fall between them, and a long recovery must not grow
    /// the ledger. They keep the earliest first run, so that a copy's anchor never doubles one.
    pub fn merge(&mut self, since: Option<Run>, run: Run) {
        let next = since.map_or(0, |since| since + 1);
        // A restart within a run that the station claimed in does not end the stretch.
        let goes_on = |batch: &&Batch| batch.claimed_through.is_some_and(|last| last + 1 >= next);
        let begun = self.batches.iter().find(goes_on);
        let first = begun.map_or(next, |batch| batch.first_run.min(next));
        for batch in core::mem::take(&mut self.batches) {
            let is_merged = (first..=run).contains(&batch.first_run);
            let (first_run, claimed_through) = match is_merged {
                true => (first, Some(run)),
                false => (batch.first_run, batch.claimed_through),
            };
            self.push_all(first_run, batch.changes);
            let pushed = self.batches.last_mut().expect("no batch is empty");
            pushed.claimed_through = claimed_through;
        }
    }
}

pub(crate) fn changed(total: u64, change: Option<Change>) -> u64 {
    match change {
        Some(Change::Add(amount)) => total + u64::from(amount),
        Some(Change::Subtract(amount)) => total.saturating_sub(amount.into()),
        Some(Change::Set(value)) => value.into(),
        Some(Change::Clear) => 0,
        None => total,
    }
}
