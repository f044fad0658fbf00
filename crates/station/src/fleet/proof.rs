//! Whether a run has shown an epoch by hand to be in force. It begins by the clock, so it can begin at a few
//! stations and still lose.

use super::{Identity, unsaved};

/// Marks an epoch by hand of which the station has held a proposal. That may have committed, though it never heard so.
const PROVEN: &str = "proven";

impl Identity {
    /// Whether the epoch went by hand, and the station has held no proposal of it.
    pub(super) fn is_unproven(&self) -> bool {
        self.fleet.epoch() > 0
            && self.announcement.is_empty()
            && !unsaved::exists(&self.path.join(PROVEN))
    }

    /// Notes that it has held one. After a failure, the next run does.
    pub fn note_proposal(&self) {
        if self.is_unproven() {
            self.mark(PROVEN);
        }
    }
}
