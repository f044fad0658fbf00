//! What the book holds of each rover.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use super::count;
use super::entry::Salt;
use super::settle::rovers;
use crate::algorithms::{Values, by_field, places, rearranged};
use crate::{Field, Fleet, Role, Run, StationId};

/// The numbers of a row that come before its values: the term, and the [`count`]s of the stamp's
/// run and of the claim's. A birthmark goes with term 0, and takes its place with every bit flipped,
/// which makes it later than the stamp's run, as no term is.
pub(super) const RUN_COLUMNS: usize = 3;

/// A rover's input as it stood at the start of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Stamped {
    /// Its writer has owned the row from this run on, or for longer.
    pub term: Run,
    /// It holds the inputs whose first run is at most this. None if it was never entered.
    pub run: Option<Run>,
    #[serde(with = "by_field")]
    pub values: Values,
}

impl Stamped {
    /// Whether this is `other` with later inputs, and not the work of an owner that it displaced.
    pub fn extends(&self, other: &Stamped) -> bool {
        self.run > other.run && self.term >= other.term
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Row {
    /// The last entry that counted.
    pub stamped: Stamped,
    /// The run of the latest claim since then.
    pub claimed: Option<Run>,
    /// That of the last entry that counted, or as many of its top bits as there was room for.
    pub birthmark: Option<Salt>,
}

impl Row {
    pub fn has_birthmark(&self, whole: Salt) -> bool {
        (self.birthmark).is_some_and(|it| whole.unbounded_shr(it.leading_zeros()) == it)
    }

    /// The term of the row's owner. Only a rover that has committed the run before it, or a later
    /// one, can know whether it is that owner.
    pub fn term(&self) -> Run {
        self.stamped.term.max(count(self.claimed))
    }
}

/// A row for each station, end to end. Copies of a book share them until one is changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Rows {
    pub width: usize,
    pub numbers: Arc<[u32]>,
}

impl Rows {
    /// With room for the rows of the `strays` too, which are in ascending order.
    pub fn new(fleet: &Fleet, strays: &[StationId]) -> Self {
        let width = RUN_COLUMNS + fleet.fields().len();
        let needed = strays.last().map_or(0, |&id| usize::from(id) + 1);
        let numbers = vec![0; width * needed.max(fleet.class().stations)].into();
        Rows { width, numbers }
    }

    /// The ids that were counted as rovers, and are none or a relay's in `fleet`: their epoch was
    /// taken back. They keep their rows, as the retired do.
    pub fn strays(&self, fleet: &Fleet) -> Vec<StationId> {
        let is_stray = |&id: &StationId| {
            let role = fleet.roles().get(usize::from(id));
            role.is_none_or(|&it| it == Role::Relay) && self.get(id).stamped.run.is_some()
        };
        self.ids().filter(is_stray).collect()
    }

    fn ids(&self) -> Range<StationId> {
        0..(self.numbers.len() / self.width.max(1)) as StationId
    }

    pub fn adopted(&self, fields: &[Field], fleet: &Fleet) -> Self {
        let (strays, places) = (self.strays(fleet), places(fields, fleet.fields()));
        let mut rows = Rows::new(fleet, &strays);
        for id in rovers(fleet)
            .take_while(|it| self.ids().contains(it))
            .chain(strays)
        {
            let mut row = self.get(id);
            row.stamped.values = rearranged(&row.stamped.values, &places);
            rows.set(id, row);
        }
        rows
    }

    pub fn shorten_birthmarks(&mut self, bits: u32) {
        for id in self.ids() {
            let mut row = self.get(id);
            if let Some(birthmark) = &mut row.birthmark {
                *birthmark >>= (Salt::BITS - bits).saturating_sub(birthmark.leading_zeros());
                self.set(id, row);
            }
        }
    }

    #[inline]
    pub fn get(&self, id: StationId) -> Row {
        let numbers = &self.numbers[usize::from(id) * self.width..][..self.width];
        let values = core::array::from_fn(|at| *numbers.get(RUN_COLUMNS + at).unwrap_or(&0));
        let [term, run, claimed] = [0, 1, 2].map(|column| Run::from(numbers[column]));
        let birthmark = Salt::try_from(!numbers[0]).ok().filter(|_| term > run);
        let term = birthmark.map_or(term, |_| 0);
        let (run, claimed) = (run.checked_sub(1), claimed.checked_sub(1));
        Row {
            stamped: Stamped { term, run, values },
            claimed,
            birthmark,
        }
    }

    pub fn set(&mut self, id: StationId, row: Row) {
        let all = Arc::make_mut(&mut self.numbers);
        let numbers = &mut all[usize::from(id) * self.width..][..self.width];
        let stamped = row.stamped;
        let term = (row.birthmark).map_or(stamped.term, |it| (!u32::from(it)).into());
        let runs = [term, count(stamped.run), count(row.claimed)];
        numbers[..RUN_COLUMNS].copy_from_slice(&runs.map(|run| run as u32));
        numbers[RUN_COLUMNS..].copy_from_slice(&stamped.values[..self.width - RUN_COLUMNS]);
    }
}
