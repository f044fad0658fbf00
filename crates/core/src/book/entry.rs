//! What a rover brings to a run.

use super::count;
use crate::algorithms::Values;
pub(crate) use crate::fleet::lengths::room::Salt;
use crate::fleet::lengths::room::{COMMIT_LAG_BITS, LONG_AGO, entry_room};
use crate::wire::bits::{BitReader, BitWriter, number_len};
use crate::{Field, FieldKind, Run};

/// Where two copies of a rover both enter, a carrier keeps the greater entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Entry {
    /// Set by a rover that has restarted, and wants its row back. Its values are then 0.
    pub claim: Option<Salt>,
    /// The last run whose commit is on its disk.
    pub committed: Option<Run>,
    /// The newest book that it holds.
    pub book: Option<Run>,
    pub values: Values,
}

impl Entry {
    /// How far the book is behind `run`, and the commit behind the book. Both are mostly 0.
    pub fn lags(&self, run: Run) -> [u32; 2] {
        let commit_lag = count(self.book).saturating_sub(count(self.committed));
        [run - count(self.book), commit_lag.min(LONG_AGO.into())].map(|lag| lag as u32)
    }

    /// The entry of `run` that has these [lags](Self::lags), if there can be one.
    pub fn of_lags(run: Run, lags: [u32; 2], claim: Option<Salt>, values: Values) -> Option<Self> {
        let books = run.checked_sub(lags[0].into())?;
        let commits = books.checked_sub(lags[1].into())?;
        Some(Entry {
            claim,
            committed: commits.checked_sub(1).filter(|_| lags[1] < LONG_AGO),
            book: books.checked_sub(1),
            values,
        })
    }

    /// The bits that [`write`](Self::write) takes.
    pub fn bits(&self, fields: &[Field], run: Run) -> usize {
        self.fitted(fields, run).full_bits(fields, run)
    }

    pub fn write(&self, fields: &[Field], run: Run, bits: &mut BitWriter<'_>) {
        let [book_lag, commit_lag] = self.lags(run);
        bits.put_number(book_lag.into(), u32::BITS);
        bits.put_number(commit_lag.into(), COMMIT_LAG_BITS);
        bits.put(self.claim.is_some().into(), 1);
        match self.claim {
            Some(salt) => bits.put(salt.into(), Salt::BITS),
            None => (fields.iter().zip(self.fitted(fields, run).values))
                .for_each(|(field, value)| bits.put_number(value.into(), field.bits)),
        }
    }

    pub fn read(fields: &[Field], run: Run, bits: &mut BitReader<'_>) -> Option<Self> {
        let lags = [u32::BITS, COMMIT_LAG_BITS].map(|width| bits.take_number(width) as u32);
        let claim = bits.take_flag().then(|| bits.take(Salt::BITS) as Salt);
        let mut values = Values::default();
        for (value, field) in values.iter_mut().zip(fields).filter(|_| claim.is_none()) {
            *value = bits.take_number(field.bits) as u32;
        }
        Entry::of_lags(run, lags, claim, values).filter(|_| !bits.is_past_end())
    }

    /// Memos are hints from the last commit, so they make way for the lags of a very old one.
    fn fitted(mut self, fields: &[Field], run: Run) -> Self {
        if self.full_bits(fields, run) > entry_room(fields) {
            clear(&mut self.values, fields, FieldKind::Memo);
        }
        self
    }

    fn full_bits(&self, fields: &[Field], run: Run) -> usize {
        let lags = self.lags(run).into_iter().zip([u32::BITS, COMMIT_LAG_BITS]);
        let values = self.values.into_iter().zip(fields.iter().map(|it| it.bits));
        let numbers = lags.chain(values.filter(|_| self.claim.is_none()));
        let bits: u32 = numbers.map(|(it, bits)| number_len(it.into(), bits)).sum();
        (1 + bits + self.claim.map_or(0, |_| Salt::BITS)) as usize
    }
}

/// Sets the fields of one `kind` to 0.
pub(crate) fn clear(values: &mut Values, fields: &[Field], kind: FieldKind) {
    let pairs = values.iter_mut().zip(fields);
    (pairs.filter(|(_, field)| field.kind == kind)).for_each(|(value, _)| *value = 0);
}
