//! What the acceptors make of the rows in the window for reports.

use alloc::vec::Vec;

use super::{Drafter, Gather, Text, VoterEntry};
use crate::fence::Index;

/// Puts the rows of this length in the order of their bytes, which says nothing of whose they are.
pub(super) struct Sorter(pub usize);

impl Drafter for Sorter {
    fn draft(&self, _: &[VoterEntry], rows: &Gather) -> Text {
        let mut rows = Vec::from_iter(rows.rows().map(|it| it.1).filter(|it| it.len() == self.0));
        rows.sort_unstable();
        Text::Proposal(rows.concat())
    }

    fn is_quorum(&self, _: &[u8], _: &[Index]) -> bool {
        false
    }
}
