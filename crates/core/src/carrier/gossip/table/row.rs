//! An entry as numbers, which is how tables and frames hold it.

use crate::algorithms::Values;
use crate::snapshot::Entry;
use crate::snapshot::claim::Claim;
use crate::{MAX_FIELDS, Run};

/// The column of a [`Row`] in which the values begin.
pub(crate) const FIRST_VALUE: usize = 5;

/// The most numbers in a [`Row`].
pub(crate) const COLUMNS: usize = FIRST_VALUE + MAX_FIELDS;

/// The entry's two lags, the three parts of its claim, and its values. The first five are mostly 0. The
/// first is the *mark*, which all rows share after an abort.
pub(crate) type Row = [u32; COLUMNS];

impl Entry {
    pub fn to_row(self, now: Run) -> Row {
        let ([snapshot, commit], mut row) = (self.lags(now), Row::default());
        let claim = self.claim.map_or(0, Claim::to_word);
        let [low, middle, high] = [0, 32, 64].map(|shift| (claim >> shift) as u32);
        row[..FIRST_VALUE].copy_from_slice(&[snapshot, commit, low, middle, high]);
        row[FIRST_VALUE..].copy_from_slice(&self.values);
        row
    }

    pub fn from_row(row: &[u32], now: Run) -> Option<Self> {
        let (&[snapshot, commit, low, middle, high], row) = row.split_first_chunk()?;
        let mut values = Values::default();
        values[..row.len()].copy_from_slice(row);
        let [low, middle, high] = [low, middle, high].map(u128::from);
        let claim = Claim::from_word(high << 64 | middle << 32 | low);
        Entry::of_lags(now, [snapshot, commit], claim, values)
    }
}
