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
use crate::algorithms::{TALLY_FIELD, Values};
use crate::fleet::table_history::ranges;
use crate::wire::mix::mix;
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
    pub covering: Covering,
}

/// What is kept of the rows of rovers that were absent, where a later run has written over them.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Covering {
    Rows(Vec<Covered>),
    /// They had no room, so this is only the [sum of their names](name_of). Their own rovers have held them since
    /// before the run, and the sum shows whether a rover's snapshot has those very rows.
    Names(u64),
}

/// Those rows, as a rover is to find them in its own snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Uncovered {
    pub names: u64,
    /// The absent rovers that a later run has counted. Only their rows from `season_from` on were in the result.
    pub ids: Vec<StationId>,
    pub season_from: Option<Run>,
}

/// A sealed row as a run left it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Covered {
    pub alias: StationId,
    pub page: Page,
    pub block: Vec<u8>,
}

/// The same as a rover has opened it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Absences {
    pub page: Page,
    pub excluded: Vec<StationId>,
    pub absent_sum: u64,
    pub rows: usize,
    pub relays_down: Vec<StationId>,
    /// The rows that `absent_sum` still lacks.
    pub uncovered: Option<Uncovered>,
}

impl Absences {
    /// Whether its run, which had these `members`, had the rovers that `fleet` has.
    pub fn has_roster(&self, fleet: &Fleet, members: &[StationId]) -> bool {
        self.excluded.len() + members.len() == fleet.rovers()
            && (self.excluded.iter().chain(members)).all(|&id| fleet.is_rover(id))
    }

    /// The same with the rows that it lacks, if the snapshot that a rover has `held` has them.
    pub fn completed(&self, fleet: &Fleet, held: &Snapshot) -> Option<Absences> {
        let (lacking, run) = (self.uncovered.as_ref()?, self.page.run);
        let ids = (lacking.ids.iter()).filter(|it| held.ids().contains(it));
        let (mut names, mut absent_sum) = (0u64, self.absent_sum);
        for row in ids.map(|&id| held.row(id)) {
            if let Some(page) = absent_page(lacking.season_from, run, &row) {
                names = names.wrapping_add(name_of(page));
                absent_sum += tally_of(fleet, row.values);
            }
        }
        (names == lacking.names).then(|| Absences {
            absent_sum,
            uncovered: None,
            ..self.clone()
        })
    }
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
            covering: Covering::Rows(Vec::new()),
        }
    }

    /// Whether the result of `run` counts this `row` among the absent.
    pub fn has_absent(&self, run: Run, row: &Row) -> bool {
        absent_page(self.season_from, run, row).is_some()
    }

    /// Keeps the `block` of a `row` that is about to be written over, if the result of `run` needs it.
    pub fn cover(&mut self, run: Run, alias: StationId, row: &Row, block: Vec<u8>) {
        match (absent_page(self.season_from, run, row), &mut self.covering) {
            (Some(page), Covering::Rows(rows)) => rows.push(Covered { alias, page, block }),
            (Some(page), Covering::Names(names)) => *names = names.wrapping_add(name_of(page)),
            (None, _) => {}
        }
    }

    /// Keeps only the names of such rows from now on. Returns whether it has kept more.
    pub fn keep_only_names(&mut self) -> bool {
        let Covering::Rows(rows) = &self.covering else {
            return false;
        };
        let names = rows.iter().map(|it| name_of(it.page));
        self.covering = Covering::Names(names.fold(0, u64::wrapping_add));
        true
    }

    /// None if `fleet` computes something else. The `members` are in ascending order.
    pub fn opened(
        &self,
        fleet: &Fleet,
        page: Page,
        members: &[StationId],
        (absent_sum, uncovered): (u64, Option<Uncovered>),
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
            uncovered,
        })
    }
}

/// The run that wrote this `row`, if the result of `run` counts it among the absent.
fn absent_page(season_from: Option<Run>, run: Run, row: &Row) -> Option<Page> {
    let written = (row.name.run).filter(|&it| (season_from..Some(run)).contains(&Some(it)))?;
    Some(Page {
        epoch: row.name.epoch,
        run: written,
    })
}

/// It needs no id. Any other snapshot has only earlier rows in place of these, or rows of runs that are not among them.
fn name_of(page: Page) -> u64 {
    mix(page.run + 1, page.epoch.into())
}

pub(super) fn tally_of(fleet: &Fleet, values: Values) -> u64 {
    let tally = fleet.fields().iter().position(|it| it.name == TALLY_FIELD);
    tally.map_or(0, |at| values[at].into())
}

fn algorithm_of(fleet: &Fleet) -> u64 {
    hash(&(fleet.algorithm().name(), fleet.fields()))
}
