//! An entry as numbers, which is how tables and frames hold it.

use crate::algorithms::Values;
use crate::snapshot::Entry;
use crate::snapshot::claim::{CLAIM_WORDS, Claim};
use crate::{MAX_FIELDS, Run};

/// The column of a [`Row`] in which the values begin.
pub(crate) const FIRST_VALUE: usize = 3 + CLAIM_WORDS;

/// The most numbers in a [`Row`].
pub(crate) const COLUMNS: usize = FIRST_VALUE + MAX_FIELDS;

/// The entry's two lags, its claim, its makeup, and its values. All but the values are mostly 0. The
/// first is the *mark*, which all rows share after an abort.
pub(crate) type Row = [u32; COLUMNS];

impl Entry {
    pub fn to_row(self, now: Run) -> Row {
        let mut row = Row::default();
        row[..2].copy_from_slice(&self.lags(now));
        row[FIRST_VALUE - 1] = self.makeup;
        row[2..][..CLAIM_WORDS]
            .copy_from_slice(&self.claim.map(Claim::to_words).unwrap_or_default());
        row[FIRST_VALUE..].copy_from_slice(&self.values);
        row
    }

    pub fn from_row(row: &[u32], now: Run) -> Option<Self> {
        let (&[snapshot, commit, claim @ .., makeup], row) =
            row.split_first_chunk::<FIRST_VALUE>()?;
        let mut values = Values::default();
        values[..row.len()].copy_from_slice(row);
        let entry = Entry::of_lags(now, [snapshot, commit], Claim::from_words(claim), values)?;
        Some(Entry { makeup, ..entry })
    }
}
