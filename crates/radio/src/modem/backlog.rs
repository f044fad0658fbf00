//! What a modem has said while nobody read its line.

use std::time::{Duration, Instant};

/// A backlog comes as fast as the line carries it, so it has no gap as long as this.
const GAP: Duration = Duration::from_millis(100);

/// A modem in a run may never pause. No buffer takes this long to empty.
const LONGEST: Duration = Duration::from_secs(1);

/// The time after a line is opened, in which what arrives may be of any age. The modem may have a
/// buffer of its own, so flushing the port would not do.
pub(super) struct Backlog {
    opened_at: Instant,
    heard_at: Instant,
}

impl Backlog {
    pub fn begin() -> Self {
        Backlog {
            opened_at: Instant::now(),
            heard_at: Instant::now(),
        }
    }

    pub fn note_bytes(&mut self) {
        self.heard_at = Instant::now();
    }

    /// It is over once the line is found empty at this time or later.
    pub fn end(&self) -> Instant {
        (self.heard_at + GAP).min(self.opened_at + LONGEST)
    }
}
