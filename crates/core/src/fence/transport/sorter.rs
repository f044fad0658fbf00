//! What the acceptors make of the rows in the window for reports.

use alloc::vec::Vec;

use super::{Drafter, Gather, Text, VoterEntry};
use crate::fence::Index;
use crate::fence::timetable::Load;

/// Puts the rows in the order of their bytes, which says nothing of whose they are.
pub(super) struct Sorter(pub Load);

impl Drafter for Sorter {
    fn draft(&self, _: &[VoterEntry], rows: &Gather) -> Text {
        let mut rows = Vec::from_iter(
            rows.rows()
                .map(|it| it.1)
                .filter(|it| it.len() == self.0.longest_row),
        );
        rows.sort_unstable();
        let mut text = rows.concat();
        text.resize(self.0.window_len(), 0);
        Text::Proposal(text)
    }

    fn is_quorum(&self, _: &[u8], _: &[Index]) -> bool {
        false
    }
}
