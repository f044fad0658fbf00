use std::fmt;
use std::time::Duration;

use quiet_mesh_core::{Place, Plan, Run, Slot, Time};

/// What a radio needs from the station that it serves.
pub trait Host {
    /// The clock reads `now`, which never goes back. It is read on attaching, at each block's start
    /// and at each deadline, but a station that was away misses readings.
    ///
    /// A virtual clock takes the return to mean that the station has done all that `now` calls for.
    fn advance(&mut self, now: Time);

    /// Whether a reading of `now` is too far ahead to be right. The radio must then forget it, or
    /// every right reading after it would be a step back.
    fn is_absurd(&self, _now: Time) -> bool {
        false
    }

    /// Says, before the first reading of each attachment, whether the clock `waits` for
    /// [`Self::advance`] to return. On one that does not, no call may block.
    fn clock(&mut self, _waits: bool) {}

    /// The clock may stand at its last reading, and has asked whether all before that is done.
    fn settle(&mut self) {}

    /// The radio has lost the clock. The next [`Self::advance`] may repeat the last reading.
    fn lose_time(&mut self) {}

    /// The plan for one block, given the station's own position, or `None` or an empty plan to stay
    /// silent.
    ///
    /// Plans are asked for ahead of the clock, so that a slow [`Self::advance`] cannot delay one.
    /// A real clock asks for a run's first plans before that run starts. A block may be asked for
    /// again after a move or a pause.
    fn plan(&mut self, run: Run, block: u64, place: Place) -> Option<Plan>;

    /// The frame for a slot of the current block, or `None` to have the radio send random filler.
    /// No slot is asked for twice, and a slot that nobody hears may not be asked for at all.
    fn frame(&mut self, slot: Slot) -> Option<Vec<u8>>;

    /// A frame was received in a slot of the current block.
    fn hear(&mut self, slot: Slot, frame: &[u8]);
}

/// A radio with a clock. It has no thread of its own, and never blocks.
pub trait Radio {
    /// Does whatever is due. Call it when the radio's token is ready or its timeout has passed.
    fn serve(&mut self, host: &mut dyn Host);

    /// The longest that the event loop may sleep.
    fn timeout(&self) -> Option<Duration>;

    /// Whether the radio is on the air, and why not.
    fn state(&self) -> &LinkState;
}

/// Whether a radio is on the air. A radio that is not keeps trying.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkState {
    /// The radio's first try has had no answer yet.
    Connecting,
    /// The air is out of reach, for this reason.
    Down(String),
    /// The channel turned this station away, for this reason.
    Refused(String),
    /// The radio has the time.
    Attached,
}

impl fmt::Display for LinkState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            LinkState::Connecting => f.write_str("connecting"),
            LinkState::Down(reason) => write!(f, "down: {reason}"),
            LinkState::Refused(reason) => write!(f, "refused: {reason}"),
            LinkState::Attached => f.write_str("attached"),
        }
    }
}
