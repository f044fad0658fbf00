//! Whether a run has shown an epoch by hand to be in force. It begins by the clock, so it can begin at a few
//! stations and still lose.

use super::{Identity, unsaved};

/// Marks an epoch by hand in which the station has seen a run commit.
const PROVEN: &str = "proven";

impl Identity {
    /// Whether the epoch went by hand, and the station has seen no run commit in it.
    pub(super) fn is_unproven(&self) -> bool {
        self.fleet.epoch() > 0
            && self.announcement.is_empty()
            && !unsaved::exists(&self.path.join(PROVEN))
    }

    /// Notes that a run has committed in this epoch. After a failure, the next commit does.
    pub fn note_commit(&self) {
        if self.is_unproven() {
            self.mark(PROVEN);
        }
    }
}
