//! Which of a rover's delivered records a backup has. Each number is the place after the last such record.

use alloc::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Run;

/// An answer tells of a backup for no more windows than this.
const MOST_DUE: usize = 256;

#[derive(Clone, Default)]
pub(super) struct Copies {
    pub made: u64,
    /// A backup through each of these runs has those too. The oldest is first.
    due: VecDeque<(Run, u64)>,
}

/// What a start goes on from. It leaves out all that is due but the first and the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedCopies(u64, [Option<(Run, u64)>; 2]);

impl Copies {
    /// For a rover whose records are `delivered` up to some place.
    pub fn of(SavedCopies(made, due): SavedCopies, delivered: u64) -> Self {
        Copies {
            made: made.min(delivered),
            due: due
                .into_iter()
                .flatten()
                .filter(|it| it.1 <= delivered)
                .collect(),
        }
    }

    pub fn saved(&self) -> SavedCopies {
        SavedCopies(
            self.made,
            [self.due.front().copied(), self.due.back().copied()],
        )
    }

    /// By `run`, every gateway that answers has the records that are `delivered`.
    pub fn note_saved(&mut self, run: Run, delivered: u64) {
        if delivered > self.due.back().map_or(self.made, |it| it.1) {
            (self.due.len() == MOST_DUE).then(|| self.due.remove(1));
            self.due.push_back((run, delivered));
        }
    }

    pub fn note_backup(&mut self, through: Run) {
        while let Some((_, until)) = self.due.pop_front_if(|it| it.0 <= through) {
            self.made = until;
        }
    }

    /// A gateway lacks records, and may make a backup before it has them again.
    pub fn note_gap(&mut self) {
        self.due.clear();
    }
}
