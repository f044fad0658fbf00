//! Whether a station is ahead of its radio, as the station and its clients see that.

use quiet_mesh_client::Status;
use quiet_mesh_radio::LinkState;
use quiet_mesh_radio::wire::{AHEAD_OF_CHANNEL, NUMBERED_AHEAD};

use super::State;
use super::timekeeper::BEHIND;
use crate::fleet::RadioClock;

impl RadioClock {
    /// That of the station with this status.
    pub fn of(status: &Status) -> Self {
        Self::new(status.clock.is_some(), status.alarms.iter())
    }

    /// A channel gives no reading to a station that is ahead of it, but only a refusal.
    fn new<'a>(has_time: bool, mut complaints: impl Iterator<Item = &'a String>) -> Self {
        if has_time {
            RadioClock::Believed
        } else if complaints.any(|it| it.contains(BEHIND) || it.contains(AHEAD_OF_CHANNEL)) {
            RadioClock::Behind
        } else {
            RadioClock::Unknown
        }
    }
}

impl State {
    /// Whether a virtual clock gives it the run numbers of a quicker calendar. They prove no time of its own,
    /// and to erase by them would take its ratchet past the fleet's.
    pub(super) fn counts_borrowed_runs(&self) -> bool {
        self.clock_waits
            && matches!(&self.link, LinkState::Refused(it) if it.contains(NUMBERED_AHEAD))
    }

    pub(super) fn radio_clock(&self) -> RadioClock {
        let (silence, link) = (self.silence.map(|it| it.to_string()), self.link.to_string());
        let has_time = self.node.status().time.is_some();
        RadioClock::new(has_time, silence.iter().chain([&link]))
    }
}
