use std::time::{Duration, Instant};

/// How far ahead of the real clock plans are asked for. A station that stalls for less, as on a
/// disk sync, misses no plan, so the stall does not show on the air.
pub(crate) const PLAN_LEAD: Duration = Duration::from_secs(2);

/// How far ahead of the real clock a block is resolved, if its plans are in.
pub(crate) const BLOCK_LEAD: Duration = Duration::from_millis(50);

/// How far ahead a frame is asked for, if its speaker will hear nothing more before it. Hundreds of
/// stations share each core, and this spreads out what they would do at once on cores of their own.
pub(crate) const FRAME_LEAD: Duration = Duration::from_millis(10);

/// A gap this long between two looks at the clock means that the channel itself was held up.
pub(crate) const STALL: Duration = Duration::from_secs(1);

/// Ties air time to this machine's monotonic clock, which no clock step moves.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Pace {
    /// Air time stands still. It has been free to go since this instant, if at all.
    Standing(Option<Instant>),
    /// Air time was `air` at `seen`.
    Going { air: Duration, seen: Instant },
}

impl Pace {
    /// Brings air time up to date. It stands still over a stall, since no plans were asked for
    /// meanwhile. Returns whether there was one.
    pub fn catch_up(&mut self, now: Instant) -> bool {
        let Pace::Going { air, seen } = self else {
            return false;
        };
        let gap = now - std::mem::replace(seen, now);
        if gap < STALL {
            *air += gap;
        }
        gap >= STALL
    }

    /// Air time at `now`, had it gone on through any stall.
    pub fn unbroken_at(self, now: Instant) -> Option<Duration> {
        match self {
            Pace::Standing(_) => None,
            Pace::Going { air, seen } => Some(air + (now - seen)),
        }
    }

    /// Air time at `now`, which is no earlier than the last [`Self::catch_up`].
    pub fn air_at(mut self, now: Instant) -> Option<Duration> {
        self.catch_up(now);
        self.air()
    }

    /// Whether the air has got to `time`. A clock that does not run holds nothing back.
    pub fn has_come(&self, time: Duration) -> bool {
        self.air().is_none_or(|air| time <= air)
    }

    pub fn air(&self) -> Option<Duration> {
        match self {
            Pace::Standing(_) => None,
            Pace::Going { air, .. } => Some(*air),
        }
    }
}
