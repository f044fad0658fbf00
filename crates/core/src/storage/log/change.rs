use serde::{Deserialize, Serialize};

use crate::FieldKind;

/// What a client does to a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Change {
    /// Adds to a [`FieldKind::Tally`](crate::FieldKind).
    Add(u32),
    /// Replaces a [`FieldKind::Reading`](crate::FieldKind).
    Set(u32),
    /// Corrects a tally.
    Subtract(u32),
    /// Puts a reading back to what it was before it was first set.
    Clear,
    /// Raises a tally to `total`, unless it holds that much.
    Total {
        /// The only season that may count it.
        season: u32,
        /// All that the tally's writer has counted in that season.
        total: u32,
    },
}

impl Change {
    /// The kind of field that takes it.
    pub fn kind(self) -> FieldKind {
        match self {
            Change::Add(_) | Change::Subtract(_) | Change::Total { .. } => FieldKind::Tally,
            Change::Set(_) | Change::Clear => FieldKind::Reading,
        }
    }

    /// What it adds to a tally.
    pub fn amount(self) -> Option<i64> {
        match self {
            Change::Add(amount) => Some(amount.into()),
            Change::Subtract(amount) => Some(-i64::from(amount)),
            Change::Set(_) | Change::Clear | Change::Total { .. } => None,
        }
    }

    /// What it makes of a field's `value` in `season`. That may not fit the field.
    pub(crate) fn apply(self, value: i64, season: u32) -> i64 {
        match self {
            Change::Add(amount) => value + i64::from(amount),
            Change::Subtract(amount) => value - i64::from(amount),
            Change::Set(new) => new.into(),
            Change::Clear => 0,
            Change::Total { season: own, total } if own == season => value.max(total.into()),
            Change::Total { .. } => value,
        }
    }

    /// The change that adds `amount` to a tally, if any tally could take it.
    pub fn by(amount: i64) -> Option<Self> {
        let size = amount.unsigned_abs().try_into().ok()?;
        Some(match amount < 0 {
            true => Change::Subtract(size),
            false => Change::Add(size),
        })
    }
}
