use std::time::Duration;
use std::{fmt, io};

use mio::{Registry, Token};
use quiet_mesh_core::{Host, StationId};

use crate::PublicFleet;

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

    /// Whether its air is simulated.
    fn is_stand_in(&self) -> bool {
        false
    }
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

    /// It is about to be dropped, and opened anew for another epoch. A virtual clock waits for that.
    fn retune(&mut self) {}

    /// The longest that the event loop may sleep.
    fn timeout(&self) -> Option<Duration>;

    /// Whether the radio is on the air, and why not.
    fn state(&self) -> &LinkState;

    /// What else is wrong with it, for the station's alarms.
    fn trouble(&self) -> Option<String> {
        None
    }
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
