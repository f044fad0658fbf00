//! A fleet with a longer period plays only some of its runs' numbers. Any span of so many runs is counted here.

use alloc::sync::Arc;

use super::Fleet;
use crate::{Numbering, Rest, Run, RunCount};

impl Fleet {
    /// The same fleet, playing only one run in `rest`, after the `rests` that its operator has signed.
    pub fn resting(self: Arc<Self>, rest: u8, rests: &[Rest]) -> Arc<Self> {
        Arc::new(Fleet {
            rest: rest.max(1),
            signed_numbering: Numbering::resting(rests),
            ..Arc::unwrap_or_clone(self)
        })
    }

    /// The periods from one run that is played to the next.
    pub fn rest(&self) -> Run {
        self.rest.into()
    }

    /// Whether `run` is on the air.
    pub fn plays(&self, run: Run) -> bool {
        run.is_multiple_of(self.rest())
    }

    /// The numbers that go by in so many runs, at this epoch's pace.
    pub fn numbers_of(&self, RunCount(runs): RunCount) -> Run {
        runs * self.rest()
    }

    pub(crate) fn signed_numbering(&self) -> &Numbering {
        &self.signed_numbering
    }
}
