use serde::{Deserialize, Serialize};

use crate::{MAX_FIELDS, Run};

/// One value for each field, and zeros after the last.
pub(crate) type Values = [u32; MAX_FIELDS];

/// The most numbers in a [`Row`].
pub(crate) const COLUMNS: usize = 1 + MAX_FIELDS;

/// An entry as one run's tables and frames hold it: a mark, then the values. The mark is 0 for a
/// sound entry, 1 for a flagged one that never entered a run, and else 2 plus the entry's age.
pub(crate) type Row = [u32; COLUMNS];

/// A station's input as it stood at the start of a run. Of two, the later one holds every input
/// that any run has counted, even where it is the smaller.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Stamped {
    /// None for a station that has never entered a run.
    pub run: Option<Run>,
    pub values: Values,
}

/// What a table holds for one station. Where two entries meet, the greater one stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Entry {
    /// The input of a member.
    Sound(Values),
    /// The latest known input of a recovering station, which the run excludes.
    Flagged(Stamped),
}

impl Entry {
    /// What to remember of this entry from the table of `run`.
    pub fn stamped(self, run: Run) -> Stamped {
        match self {
            Entry::Sound(values) => Stamped {
                run: Some(run),
                values,
            },
            Entry::Flagged(stamped) => stamped,
        }
    }

    pub fn to_row(self, run: Run) -> Row {
        let mark = match self {
            Entry::Sound(_) => 0,
            Entry::Flagged(Stamped { run: None, .. }) => 1,
            Entry::Flagged(Stamped {
                run: Some(entered), ..
            }) => u32::try_from(run - entered + 2).unwrap_or(u32::MAX),
        };
        let mut row = [mark; COLUMNS];
        row[1..].copy_from_slice(&self.stamped(run).values);
        row
    }

    pub fn from_row(row: &[u32], run: Run) -> Option<Self> {
        let mut values = Values::default();
        values[..row.len() - 1].copy_from_slice(&row[1..]);
        let run = match row[0] {
            0 => return Some(Entry::Sound(values)),
            1 => None,
            mark => Some(run.checked_sub(Run::from(mark - 2))?),
        };
        Some(Entry::Flagged(Stamped { run, values }))
    }
}
