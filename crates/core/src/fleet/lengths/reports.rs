//! The one length of a row in the window for reports.

use crate::fence::frames::RowList;
use crate::{Class, TAG_LEN};

/// The fewest and the most bytes of records that a class may give each rover in a window.
pub const REPORT_BYTES: [usize; 2] = [16, 3_800];

/// A report's own fields, and what sealing it to base camp adds: a public key and a tag.
pub(crate) const HEAD_LEN: usize = 33;
pub(crate) const SEALING_LEN: usize = 32 + TAG_LEN;

/// What a row of base camp's has beside its signature and its answers, and the answers in a byte.
pub(crate) const ANSWERS_HEAD_LEN: usize = 10;
pub(crate) const ANSWERS_A_BYTE: usize = 4;

/// A row is as long as the answers to so many rovers, at most. Its signature takes some of that room.
const ROVERS_A_PAGE: usize = 1_024;

impl Class {
    /// The bytes of every row in the window: its kind, a report or base camp's answers, and a tag.
    pub fn report_row_len(&self) -> usize {
        let answers = self.rovers().min(ROVERS_A_PAGE).div_ceil(ANSWERS_A_BYTE);
        let longest = (SEALING_LEN + HEAD_LEN + self.reports).max(ANSWERS_HEAD_LEN + answers);
        let len = 1 + longest + TAG_LEN;
        len.next_multiple_of(RowList::unit(len))
    }
}
