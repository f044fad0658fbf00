//! What the disk has failed to do. All of it is tried again, on one timer, until it works.

use std::time::{Duration, Instant};

/// A full disk must not keep the station spinning.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// What the disk is asked to do.
#[derive(Clone, Copy)]
pub(crate) enum DiskTask {
    Save,
    EraseKeys,
    BeginEpoch,
}

#[derive(Default)]
pub(crate) struct Faults {
    errors: [Option<String>; 3],
    retry_at: Option<Instant>,
}

impl Faults {
    /// Why the last try at `disk_task` failed.
    pub fn of(&self, disk_task: DiskTask) -> Option<&str> {
        self.errors[disk_task as usize].as_deref()
    }

    pub fn any(&self) -> bool {
        self.errors.iter().any(Option::is_some)
    }

    /// Notes how a try has ended. Returns whether that is news.
    pub(super) fn note(&mut self, disk_task: DiskTask, error: Option<String>) -> bool {
        let is_news = self.of(disk_task) != error.as_deref();
        self.errors[disk_task as usize] = error;
        let next = self.retry_at.unwrap_or(Instant::now() + RETRY_PAUSE);
        self.retry_at = self.any().then_some(next);
        is_news
    }

    pub(super) fn until_retry(&self) -> Option<Duration> {
        (self.retry_at).map(|at| at.saturating_duration_since(Instant::now()))
    }

    /// Whether it is time to try again. It says so once for each pause.
    pub(super) fn take_retry(&mut self) -> bool {
        let now = Instant::now();
        let is_due = self.retry_at.is_some_and(|at| at <= now);
        if is_due {
            self.retry_at = Some(now + RETRY_PAUSE);
        }
        is_due
    }
}
