use serde::{Deserialize, Serialize};

use crate::{MAX_FIELDS, Run};

/// One value for each field, and zeros after the last.
pub(crate) type Values = [u32; MAX_FIELDS];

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

    pub fn values(&self) -> &Values {
        match self {
            Entry::Sound(values) | Entry::Flagged(Stamped { values, .. }) => values,
        }
    }
}
