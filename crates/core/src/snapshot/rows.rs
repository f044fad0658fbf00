//! What the snapshot holds of each rover.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use super::count;
use super::grid::Grid;
pub use super::salt::RowSalt;
use super::salt::{Salt, next_salt};
use crate::algorithms::{Values, places, rearranged};
use crate::fleet::lengths::room::{MAKEUP_BITS, SALT_BITS};
use crate::{Field, Fleet, Role, Run, StationId};

/// The first numbers of a row: its term, and the [`count`]s of its run and of its claim's.
pub(super) const RUN_COLUMNS: usize = 3;

/// The salt and the epoch follow those.
const NAME_COLUMNS: usize = RUN_COLUMNS + 2;

/// Then come the claim's salt and the row's flags, and then the values.
const FIRST_VALUE: usize = NAME_COLUMNS + 2;

/// The flags have no room for this bit of a row's makeup, and the claim's salt has it to spare.
const TOP_BIT: u32 = 1 << SALT_BITS;

/// In a relay's snapshot, this marks a row whose writer may know it by its salt alone.
pub(super) const NEEDS_SALT: Salt = 1;

/// Names the entry that wrote a row. One start of one rover made it, and logged it first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name {
    /// The epoch of its run.
    pub epoch: u32,
    /// The run from which its writer has owned the row. No other start has had that term.
    pub term: Run,
    /// None if the row was never written.
    pub run: Option<Run>,
    /// Its writer's salt, unless the snapshot had no room for that.
    pub salt: RowSalt,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Row {
    /// The last entry that counted, and its values. Only rovers compute with those.
    pub name: Name,
    pub values: Values,
    /// [`MAKEUP_BITS`] for each field, which say of a tally what kinds of input it has had in its season.
    pub makeup: u32,
    /// The run of the latest claim since then, which was granted and did not count.
    pub claimed: Option<Run>,
    /// That claim's salt. With none it is 0, or [`NEEDS_SALT`].
    pub claim_salt: Salt,
    /// Whether it may have an input that a wrong clock has dated after its run.
    pub is_early: bool,
}

impl Row {
    /// The term of the row's owner. Only a rover that has committed the run before it, or a later
    /// one, can know whether it is that owner.
    pub fn term(&self) -> Run {
        self.name.term.max(count(self.claimed))
    }

    /// The salt under which its owner writes it.
    pub fn owner_salt(&self) -> RowSalt {
        match self.claimed {
            Some(_) => RowSalt::of(next_salt(self.claim_salt)),
            None => self.name.salt,
        }
    }
}

/// A row for each station. Copies of a snapshot share them until one is changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Rows(pub Arc<Grid>);

impl Rows {
    /// With room for the rows of the `strays` too, which are in ascending order.
    pub fn new(fleet: &Fleet, strays: &[StationId]) -> Self {
        let width = FIRST_VALUE + fleet.fields().len();
        let needed = strays.last().map_or(0, |&id| usize::from(id) + 1);
        let grid = Grid::new(needed.max(fleet.class().stations), width);
        let room = rovers(fleet).last().map_or(0, |id| usize::from(id) + 1);
        Rows(grid.with_room(room).into())
    }

    /// The ids that were counted as rovers, and are none or a relay's in `fleet`: their epoch was
    /// taken back. They keep their rows, as the retired do.
    pub fn strays(&self, fleet: &Fleet) -> Vec<StationId> {
        let is_stray = |&id: &StationId| {
            let role = fleet.roles().get(usize::from(id));
            role.is_none_or(|&it| it == Role::Relay) && self.run(id).is_some()
        };
        self.ids().filter(is_stray).collect()
    }

    pub fn ids(&self) -> Range<StationId> {
        0..self.0.rows() as StationId
    }

    pub fn adopted(&self, fields: &[Field], fleet: &Fleet) -> Self {
        let (strays, places) = (self.strays(fleet), places(fields, fleet.fields()));
        let mut rows = Rows::new(fleet, &strays);
        for id in rovers(fleet)
            .take_while(|it| self.ids().contains(it))
            .chain(strays)
        {
            let mut row = self.get(id);
            row.values = rearranged(&row.values, &places);
            row.makeup = (places.iter().enumerate())
                .filter_map(|(new, old)| Some(makeup_at(makeup_of(row.makeup, (*old)?), new)))
                .sum();
            rows.set(id, row);
        }
        rows
    }

    /// Gives these rows the mark [`NEEDS_SALT`], unless they are claimed.
    pub fn mark_salts(&mut self, ids: impl Iterator<Item = StationId>) {
        for id in ids {
            let mut row = self.get(id);
            if row.claimed.is_none() && !row.name.salt.is_none() {
                row.claim_salt = NEEDS_SALT;
                self.set(id, row);
            }
        }
    }

    /// Forgets the salts of these `ids`, except those of the `most` latest terms.
    pub fn forget_salts(&mut self, mut ids: Vec<StationId>, most: usize) {
        ids.retain(|&id| !self.get(id).name.salt.is_none());
        ids.sort_unstable_by_key(|&id| (self.get(id).name.term, id));
        for &id in ids.iter().rev().skip(most) {
            let mut row = self.get(id);
            row.name.salt = RowSalt::default();
            self.set(id, row);
        }
    }

    /// Rows of so many `fields` that were saved before format 11 end with their names.
    pub fn complete(&mut self, fields: usize) {
        if self.0.columns() == NAME_COLUMNS + fields {
            Arc::make_mut(&mut self.0).insert_zeros(NAME_COLUMNS..FIRST_VALUE);
        }
    }

    /// The run that wrote a row.
    #[inline]
    pub fn run(&self, id: StationId) -> Option<Run> {
        Run::from(self.0.get(id.into(), 1)).checked_sub(1)
    }

    #[inline]
    pub fn value(&self, id: StationId, field: usize) -> u32 {
        self.0.get(id.into(), FIRST_VALUE + field)
    }

    #[inline]
    pub fn get(&self, id: StationId) -> Row {
        let number = |column| self.0.get(id.into(), column);
        let [term, run, claimed] = [0, 1, 2].map(|column| Run::from(number(column)));
        let (mut values, columns) = (Values::default(), FIRST_VALUE..self.0.columns());
        (values.iter_mut().zip(columns)).for_each(|(it, column)| *it = number(column));
        Row {
            name: Name {
                term,
                run: run.checked_sub(1),
                salt: RowSalt(number(3)),
                epoch: number(4),
            },
            values,
            claimed: claimed.checked_sub(1),
            claim_salt: number(5) & !TOP_BIT,
            is_early: number(6) & 1 == 1,
            makeup: number(6) >> 1 | number(5) & TOP_BIT,
        }
    }

    pub fn set(&mut self, id: StationId, row: Row) {
        let name = row.name;
        let [term, run, claimed] =
            [name.term, count(name.run), count(row.claimed)].map(|it| it as u32);
        let flags = row.makeup << 1 | u32::from(row.is_early);
        let numbers = [
            term,
            run,
            claimed,
            name.salt.0,
            name.epoch,
            row.claim_salt | row.makeup & TOP_BIT,
            flags,
        ];
        let grid = Arc::make_mut(&mut self.0);
        for (column, &number) in (0..grid.columns()).zip(numbers.iter().chain(&row.values)) {
            grid.set(id.into(), column, number);
        }
    }
}

/// The part of a [makeup](Row::makeup) that is for the field at this `place`.
pub(crate) fn makeup_of(makeup: u32, place: usize) -> u32 {
    makeup >> (MAKEUP_BITS * place as u32) & ((1 << MAKEUP_BITS) - 1)
}

/// The makeup that has only this `part`.
pub(crate) fn makeup_at(part: u32, place: usize) -> u32 {
    part << (MAKEUP_BITS * place as u32)
}

/// The stations that have rows: the rovers, retired ones too.
pub(super) fn rovers(fleet: &Fleet) -> impl Iterator<Item = StationId> {
    let roster = (0..).zip(fleet.roles());
    roster.filter_map(|(id, role)| matches!(role, Role::Rover | Role::Retired).then_some(id))
}
