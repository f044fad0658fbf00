//! How far the radio's clock is ahead of the computer's. All times are in nanoseconds.
//!
//! A reading may be late, since it waited while the station was paused or names a block that began
//! long ago. It is never early. So only two readings that kept pace with each other tell the lead.
//! Even those may have waited equally long, so the ceiling stays above what earlier ones have shown,
//! and allows for the time that the line took to answer. While it owes an answer, the ceiling stays.

/// Readings that are closer than this may both have waited in one buffer.
const LEAST_SPAN: i128 = 200_000_000;

/// Readings that differ by more did not keep pace.
const MOST_JITTER: i128 = 250_000_000;

/// No sound clock gains one part in so many.
const DRIFT: i128 = 1000;

#[derive(Clone, Copy)]
pub(super) struct Lead {
    /// The most that it can have been at `uptime`.
    ceiling: i128,
    /// The least that it was then, unless the radio's clock has stood still.
    floor: Option<i128>,
    uptime: i128,
    /// What a recent reading gave, and the uptime then.
    candidate: Option<(i128, i128)>,
    agreed: Option<i128>,
    /// Whether the line has answered since the first reading.
    is_timed: bool,
}

impl Lead {
    /// For a radio's clock that reads less than `bound` at `uptime`.
    pub fn new(bound: i128, uptime: i128) -> Self {
        Lead {
            ceiling: bound - uptime,
            floor: None,
            uptime,
            candidate: None,
            agreed: None,
            is_timed: false,
        }
    }

    /// For a clock that may have stepped on by `step` since.
    pub fn loosened(self, step: i128) -> Self {
        Lead::new(self.bound(self.uptime) + step, self.uptime)
    }

    /// For a clock that has stepped back, whose earlier readings may have been wrong.
    pub fn forget_floor(&mut self) {
        self.floor = None;
    }

    /// The most that the radio's clock can read at `uptime`.
    pub fn bound(&self, uptime: i128) -> i128 {
        uptime + self.ceiling + (uptime - self.uptime) / DRIFT
    }

    /// What the radio's clock reads at `uptime`, if that is known.
    pub fn time(&self, uptime: i128) -> Option<i128> {
        self.agreed.map(|lead| uptime + lead)
    }

    /// The first readings may have been as late as the line's first answer. Later ones raise nothing, or
    /// small steps would add up.
    pub fn allow_for(&mut self, delay: i128) {
        if let (false, Some(floor)) = (std::mem::replace(&mut self.is_timed, true), self.floor) {
            self.ceiling = self.ceiling.max(floor + delay);
        }
    }

    /// Takes a `reading` that is believed, over a line with that `delay` if it is known.
    pub fn note(&mut self, reading: i128, delay: Option<i128>, uptime: i128) {
        let (lead, drift) = (reading - uptime, (uptime - self.uptime) / DRIFT);
        let floor = self.floor.map_or(lead, |it| lead.max(it - drift));
        (self.ceiling, self.floor, self.uptime) = (self.ceiling + drift, Some(floor), uptime);
        let (earlier, then) = *self.candidate.get_or_insert((lead, uptime));
        let (jitter, span) = ((lead - earlier).abs(), uptime - then);
        if span >= LEAST_SPAN && jitter < MOST_JITTER.min(span / 2) {
            let agreed = lead.max(earlier);
            if let Some(delay) = delay {
                self.ceiling = self.ceiling.min(floor.max(agreed + delay));
            }
            self.agreed = Some(agreed);
        }
        if span >= LEAST_SPAN || jitter >= MOST_JITTER {
            self.candidate = Some((lead, uptime));
        }
    }
}
