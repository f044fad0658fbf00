use std::time::Duration;
use std::{fmt, io};

use mio::{Registry, Token};
use quiet_mesh_core::{Place, Plan, Run, Slot, StationId, Time};
use serde::{Deserialize, Serialize};

use crate::PublicFleet;

/// What a radio needs from the station that it serves.
///
/// A station does not rely on its radio for order: it is silent under a clock that steps back or
/// leaps ahead, and builds no slot's frame twice.
pub trait Host {
    /// The clock reads `now`. Read it on attaching, at each block's start and at each deadline.
    /// A reading may be repeated.
    ///
    /// A virtual clock takes the return to mean that the station has done all that `now` calls for.
    fn advance(&mut self, now: Time);

    /// The latest time that the station has believed, in this start or an earlier one, and would not
    /// take back.
    fn latest(&self) -> Time;

    /// The last run that the station knows a quorum to have decided. Unlike [`Self::latest`], it
    /// cannot come of one wrong clock.
    fn decided(&self) -> Option<Run> {
        None
    }

    /// The last run that the station saw in this epoch, and how long ago it began by the computer's clock.
    fn began(&self) -> Option<(Run, Duration)> {
        None
    }

    /// Says that the clock is a virtual one, which `waits` for every call to return. Until then no
    /// call waits for the disk, and none for long for the protocol.
    fn clock(&mut self, _waits: bool) {}

    /// Says that a clock at the far end of a line took this long to answer, so that its readings may be
    /// as late.
    fn delay(&mut self, _round_trip: Duration) {}

    /// The clock may stand at its last reading, and has asked whether all before that is done.
    fn settle(&mut self) {}

    /// The radio has lost the clock. The next [`Self::advance`] may repeat the last reading.
    fn lose_time(&mut self) {}

    /// The answer to [`Radio::ask_time`]. It advances nothing.
    fn told_time(&mut self, _now: Time) {}

    /// When the radio must ask for this station's plans, and what they bind it to.
    fn planning(&self) -> Planning {
        Planning::Ahead
    }

    /// The plan for one block, or `None` to stay silent. Only apertures need the station's own `fix`.
    ///
    /// Ask when [`Self::planning`] says. A block may be asked for again after a move or a pause.
    fn plan(&mut self, run: Run, block: u64, fix: Option<Fix>) -> Option<Plan>;

    /// The frame for a slot of the current block, or `None` to have the radio send random filler.
    /// Ask in the order of the slots. One that nobody hears need not be asked for.
    fn frame(&mut self, slot: Slot) -> Option<Vec<u8>>;

    /// A frame was received in a slot of the current block, or within the radio's turnaround
    /// before it.
    fn hear(&mut self, slot: Slot, frame: &[u8]);

    /// Whether the receiver should stay on until the next run. Ask after each deadline. The station has
    /// lost its fleet, which may have gone on to an epoch whose runs are at another time.
    fn searches(&mut self) -> bool {
        false
    }

    /// A frame was received between runs.
    fn overhear(&mut self, _frame: &[u8]) {}
}

/// When a radio asks for its station's plans, and what they bind it to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Planning {
    /// In a fleet with no fence. Ask 2 s ahead of the clock, so for a run's first plans before
    /// that run starts.
    #[default]
    Ahead,
    /// In the fence. Ask at the start of each block that is not [pledged](quiet_mesh_core::Block::pledged_at),
    /// after [`Host::advance`], and then for each block of its [pledge](quiet_mesh_core::Timing::pledge).
    /// Play it only with all those plans. They replace the last pledge, and are played whatever
    /// becomes of the station.
    Pledged,
    /// A rover on a fence, whose plan follows what it has heard. Ask at each block's start, after
    /// [`Host::advance`]. It transmits only where [cells open](quiet_mesh_core::PhaseKind::opens_cells).
    Cued,
}

/// Where a station is, as its radio knows it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fix {
    /// In the frame of the fleet's ground.
    Metres(Place),
    /// On WGS 84. The fleet must have been provisioned with an origin.
    Degrees {
        /// North of the equator.
        lat: f64,
        /// East of Greenwich.
        lon: f64,
    },
}

/// Makes a station's [`Radio`]. The [`Address`](crate::Address) of a channel is one.
pub trait Driver: Send {
    /// A radio for `station` of `fleet`, whose descriptors raise `token`. It is called again, after
    /// the last radio is dropped, when an epoch changes the fleet. An error ends the station, so
    /// leave whatever may fail for a while to [`Radio::serve`].
    fn open(
        &mut self,
        station: StationId,
        fleet: PublicFleet,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Box<dyn Radio>>;
}

/// A radio with a clock. It has no thread of its own, and never blocks.
pub trait Radio {
    /// Does whatever is due. Call it when the radio's token is ready or its timeout has passed.
    fn serve(&mut self, host: &mut dyn Host);

    /// Has the clock read afresh, for a station that may have been frozen. The answer comes in a
    /// later [`Self::serve`], as [`Host::told_time`]. Returns whether one will: a radio need not
    /// answer if [`Self::serve`] always finds the present time.
    fn ask_time(&mut self) -> bool {
        false
    }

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
