//! An entry as numbers, which is how tables and frames hold it.

use crate::algorithms::Values;
use crate::book::Entry;
use crate::book::entry::Salt;
use crate::{MAX_FIELDS, Run};

/// The column of a [`Row`] in which the values begin.
pub(crate) const FIRST_VALUE: usize = 3;

/// The most numbers in a [`Row`].
pub(crate) const COLUMNS: usize = FIRST_VALUE + MAX_FIELDS;

/// The entry's two lags, its salt, and its values. The first three are mostly 0. The
/// first is the *mark*, which all rows share after an abort.
pub(crate) type Row = [u32; COLUMNS];

/// A claim's salt travels with 1 added, and a birthmark with this.
const BIRTHMARKS: u32 = (1 << Salt::BITS) + 1;

impl Entry {
    pub fn to_row(self, now: Run) -> Row {
        let ([book, commit], mut row) = (self.lags(now), Row::default());
        let claim = self.claim.map(|it| u32::from(it) + 1);
        let salt = claim.or(self.birthmark.map(|it| u32::from(it) + BIRTHMARKS));
        row[..FIRST_VALUE].copy_from_slice(&[book, commit, salt.unwrap_or(0)]);
        row[FIRST_VALUE..].copy_from_slice(&self.values);
        row
    }

    pub fn from_row(row: &[u32], now: Run) -> Option<Self> {
        let (&[book, commit, salt], row) = row.split_first_chunk()?;
        let mut values = Values::default();
        values[..row.len()].copy_from_slice(row);
        let [claim, birthmark] = [1, BIRTHMARKS].map(|it| salt.checked_sub(it)?.try_into().ok());
        let entry = Entry::of_lags(now, [book, commit], claim, values)?;
        Some(Entry { birthmark, ..entry })
    }
}
