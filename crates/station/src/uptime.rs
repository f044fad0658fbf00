//! A clock for ages. Nobody can set it, and it goes on while the computer sleeps.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Uptime(Duration);

impl Uptime {
    pub fn now() -> Self {
        Uptime(
            clock_gettime(ClockId::Boottime)
                .try_into()
                .unwrap_or_default(),
        )
    }

    pub fn elapsed(self) -> Duration {
        Uptime::now().0.saturating_sub(self.0)
    }
}
