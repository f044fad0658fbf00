//! A neighbour of the second attempt's root, which takes over if that root falls silent.
//!
//! It keeps all that the root has gathered, so its draft is mostly the root's own, and the pieces
//! that have already spread still serve. The first attempt has no deputies: two motions at once may
//! split the endorsements, and the second attempt would then come too late.

use super::spread::Text;
use crate::Slot;

/// Each deputy waits so many periods longer than the one before it. One frame may be lost.
pub(super) const PATIENCE_PERIODS: usize = 2;

#[derive(Clone)]
pub(super) struct Deputy {
    pub draft: Text,
    patience: Slot,
    /// When the spread last showed life.
    pub last_news: Slot,
}

impl Deputy {
    /// One that lets so many `seniors` go first, in a spread that begins at `first_slot`. It takes
    /// so many `periods` of silence for the root's end.
    pub fn new(
        draft: Text,
        seniors: usize,
        periods: usize,
        period: usize,
        first_slot: Slot,
    ) -> Self {
        Deputy {
            draft,
            patience: ((periods + seniors * PATIENCE_PERIODS) * period) as Slot,
            last_news: first_slot,
        }
    }

    pub fn is_due(&self, slot: Slot) -> bool {
        slot >= self.last_news + self.patience
    }
}
