mod mark;

use serde::{Deserialize, Serialize};

use self::mark::Mark;
use crate::{MAX_FIELDS, Run};

/// One value for each field, and zeros after the last.
pub(crate) type Values = [u32; MAX_FIELDS];

/// The column of a [`Row`] in which the values begin.
pub(crate) const FIRST_VALUE: usize = 3;

/// The most numbers in a [`Row`].
pub(crate) const COLUMNS: usize = FIRST_VALUE + MAX_FIELDS;

/// An entry as one run's tables and frames hold it: a [`Mark`], the streak, the recall, and then
/// the values. The first three are 0 in nearly every row.
pub(crate) type Row = [u32; COLUMNS];

/// The run after the last one that a station committed with its own entry in the table, or 0.
/// Once a copy of the station has recovered, the original's term stays behind the copy's.
pub(crate) type Term = Run;

/// A station's input as it stood at the start of a run. Of two, the greater one holds every input
/// that any run has counted, even where its values are the smaller.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Stamped {
    pub term: Term,
    /// None for a station that has never entered a run.
    pub run: Option<Run>,
    #[serde(with = "crate::algorithms::by_field")]
    pub values: Values,
}

/// What a table holds for one station. Where two entries meet, the greater one stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Entry {
    /// Whether the station is recovering. The run then excludes it, and this is its latest known
    /// input.
    pub is_flagged: bool,
    pub stamped: Stamped,
    /// For how many runs before its term the station is known to have gone on with no recovery.
    /// Archives work that out for themselves, so an ordinary entry has 0.
    pub streak: u32,
    /// Names the newest run that the station has committed. It is never archived.
    pub recall: u32,
}

impl Stamped {
    /// A stamp whose term is not known. It ranks by its run.
    pub fn without_term(run: Option<Run>, values: Values) -> Self {
        let term = run.unwrap_or(0);
        Stamped { term, run, values }
    }

    /// The stamp as a row of run `now` can tell it. Only stamps seen from one run compare rightly.
    pub fn seen_from(self, now: Run) -> Self {
        match self.keeps_term(now) {
            true => self,
            false => Stamped::without_term(self.run, self.values),
        }
    }

    /// Whether a row of run `now` can still tell the term.
    pub fn keeps_term(self, now: Run) -> bool {
        now.saturating_sub(self.term) <= mark::OLDEST_TERM
    }

    /// Whether a copy made `greater`: its term began while this stamp's was still going on.
    pub fn forks_from(self, greater: Stamped) -> bool {
        self.term < greater.term && Some(greater.term) <= self.run
    }
}

impl Entry {
    pub fn of_member(term: Term, run: Run, values: Values) -> Self {
        let run = Some(run);
        Entry {
            is_flagged: false,
            ..Entry::flagged(Stamped { term, run, values })
        }
    }

    pub fn flagged(stamped: Stamped) -> Self {
        Entry {
            is_flagged: true,
            stamped,
            streak: 0,
            recall: 0,
        }
    }

    /// The input that the run counts, if any.
    pub fn counted(self) -> Option<Values> {
        (!self.is_flagged).then_some(self.stamped.values)
    }

    pub fn to_row(self, now: Run) -> Row {
        let Stamped { term, run, values } = self.stamped;
        let mark = match run {
            None => Mark::NeverEntered,
            Some(run) if self.is_flagged => Mark::Flagged {
                age: now - run,
                lag: run - term,
            },
            Some(_) => Mark::Member { lag: now - term },
        };
        let mut row = Row::default();
        row[..FIRST_VALUE].copy_from_slice(&[mark.pack(), self.streak, self.recall]);
        row[FIRST_VALUE..].copy_from_slice(&values);
        row
    }

    pub fn from_row(row: &[u32], now: Run) -> Option<Self> {
        let (&[mark, streak, recall], row) = row.split_first_chunk()?;
        let mut values = Values::default();
        values[..row.len()].copy_from_slice(row);
        let entry = match Mark::unpack(mark)? {
            Mark::Member { lag } => Entry::of_member(now.checked_sub(lag)?, now, values),
            Mark::NeverEntered => Entry::flagged(Stamped::without_term(None, values)),
            Mark::Flagged { age, lag } => Entry::flagged(Stamped {
                term: now.checked_sub(age + lag)?,
                run: Some(now - age),
                values,
            }),
        };
        Some(Entry {
            streak,
            recall,
            ..entry
        })
    }
}

#[cfg(test)]
mod tests {
    use super::mark::OLDEST_TERM;
    use super::*;

    /// One station's stamps in order: it aborts runs 11 and 12, commits 13, and then aborts all.
    const STAMPS: [(Term, Run); 6] = [(10, 10), (11, 11), (11, 12), (11, 13), (14, 14), (14, 20)];

    #[test]
    fn one_stations_stamps_keep_their_order_and_read_back_however_old_they_are() {
        for now in (OLDEST_TERM..OLDEST_TERM + 30).chain([20, 1 << 30]) {
            let stamps = STAMPS.map(|(term, run)| {
                let entry = Entry::of_member(term, run, Values::default());
                entry.stamped.seen_from(now)
            });
            assert!(stamps.is_sorted_by(|a, b| a < b && !a.forks_from(*b)));
            for entry in stamps.map(Entry::flagged) {
                assert_eq!(Entry::from_row(&entry.to_row(now), now), Some(entry));
            }
        }
    }
}
