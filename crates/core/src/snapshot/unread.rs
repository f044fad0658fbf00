//! What lets a later rover work out the result of a run that no rover has read.
//!
//! Relays commit a run whether or not any rover is left to hear it, and cannot open it. So its
//! [step](super::sealed::Step) keeps all that its result needs, until an entry shows that a rover has held it.
//!
//! The invariant: such a result is exactly the one that the run's own proposal gives, or there is none.

use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use super::rows::{Row, rovers};
use super::{Page, Snapshot, hash};
use crate::fleet::table_history::ranges;
use crate::{Fleet, Run, StationId};

/// What a result needs beside its members' rows and the states. A later proposal may be of another epoch.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Setting {
    algorithm: u64,
    pub season_from: Option<Run>,
    /// The true ids of the rovers, and the number of rows, with those of the retired.
    rovers: Vec<Range<StationId>>,
    rows: usize,
    relays_down: Vec<StationId>,
    /// The rows of rovers that were absent, where a later run has written over them.
    pub covered: Vec<Covered>,
}

/// A sealed row as a run left it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Covered {
    pub alias: StationId,
    pub page: Page,
    pub block: Vec<u8>,
}

/// The same as a rover has opened it.
#[derive(Serialize, Deserialize)]
pub(super) struct Absences {
    pub page: Page,
    pub excluded: Vec<StationId>,
    pub absent_sum: u64,
    pub rows: usize,
    pub relays_down: Vec<StationId>,
}

impl Setting {
    /// That of the run which has written this `snapshot`.
    pub fn of(fleet: &Fleet, snapshot: &Snapshot, relays_down: &[StationId]) -> Setting {
        let ids = 0..fleet.class().stations as StationId;
        Setting {
            algorithm: algorithm_of(fleet),
            season_from: snapshot.season_from(),
            rovers: ranges(ids.filter(|&id| fleet.is_rover(id))),
            rows: rovers(fleet).count() + snapshot.rows.strays(fleet).len(),
            relays_down: relays_down.into(),
            covered: Vec::new(),
        }
    }

    /// Whether the result of `run` counts this `row` among the absent.
    pub fn has_absent(&self, run: Run, row: &Row) -> bool {
        row.name.run.is_some() && (self.season_from..Some(run)).contains(&row.name.run)
    }

    /// Keeps the `block` of a `row` that is about to be written over, if the result of `run` needs it.
    pub fn cover(&mut self, run: Run, alias: StationId, row: &Row, block: Vec<u8>) {
        if let Some(written) = row.name.run.filter(|_| self.has_absent(run, row)) {
            let (epoch, run) = (row.name.epoch, written);
            self.covered.push(Covered {
                alias,
                page: Page { epoch, run },
                block,
            });
        }
    }

    /// None if `fleet` computes something else. The `members` are in ascending order.
    pub fn opened(
        &self,
        fleet: &Fleet,
        page: Page,
        members: &[StationId],
        absent_sum: u64,
    ) -> Option<Absences> {
        let rovers = self.rovers.iter().cloned().flatten();
        (self.algorithm == algorithm_of(fleet)).then(|| Absences {
            page,
            excluded: rovers
                .filter(|it| members.binary_search(it).is_err())
                .collect(),
            absent_sum,
            rows: self.rows,
            relays_down: self.relays_down.clone(),
        })
    }
}

fn algorithm_of(fleet: &Fleet) -> u64 {
    hash(&(fleet.algorithm().name(), fleet.fields()))
}
