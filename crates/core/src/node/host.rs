//! A station as its radio sees it. The daemon and the firmware both implement this.

use alloc::vec::Vec;
use core::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Place, Plan, Run, Slot, SyncWords, Time};

/// Which of the machines that have had one id a station is, as far as it knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hardware {
    /// The epoch that gave it the id.
    pub joined: u32,
    /// It is silent before this run.
    pub first_run: Run,
    /// And from this one on.
    pub shut_out_from: Option<Run>,
    /// The epoch that it is in. It stays last, since release 0.13.0 leaves it out.
    #[serde(deserialize_with = "or_zero")]
    pub epoch: u32,
}

fn or_zero<'a, D: serde::Deserializer<'a>>(rest: D) -> Result<u32, D::Error> {
    Ok(u32::deserialize(rest).unwrap_or(0))
}

impl Hardware {
    /// Whether it has a better claim to the id in `run` than the `other`. The later epoch decides, since
    /// that may have taken a replacement back. Between copies of one folder it says nothing.
    pub fn outranks(&self, other: &Self, run: Run) -> bool {
        let rank = |it: &Self| {
            let runs = it.first_run..it.shut_out_from.unwrap_or(Run::MAX);
            let epoch = (self.joined != other.joined).then_some(it.epoch.max(it.joined));
            (runs.contains(&run), epoch, it.joined)
        };
        rank(self) > rank(other)
    }
}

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

    /// Where its epoch's fence has the station. A stand-in moves a relay whose place changes.
    fn place(&self) -> Option<Place> {
        None
    }

    /// Whether it wants the time from a stand-in that plays another epoch.
    fn keeps_time_astray(&self) -> bool {
        false
    }

    /// Whether an epoch has shut this hardware out, and its last run is over. A stand-in then gives
    /// its id to any replacement.
    fn is_shut_out(&self) -> bool {
        false
    }

    /// A stand-in has one endpoint for an id, and gives it by this.
    fn hardware(&self) -> Hardware {
        Hardware::default()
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

    /// The clock was read afresh, as the station asked. It advances nothing.
    fn told_time(&mut self, _now: Time) {}

    /// When the radio must ask for this station's plans, and what they bind it to.
    fn planning(&self) -> Planning {
        Planning::Ahead
    }

    /// Says how far out its fixes may be from now on, or `None` if the receiver does not tell.
    fn fix_error(&mut self, _metres: Option<f64>) {}

    /// The plan for one block, or `None` to stay silent. Apertures need the station's own `fix`, and a
    /// station of the fence checks its place by it.
    ///
    /// Ask when [`Self::planning`] says. A block may be asked for again after a move or a pause.
    fn plan(&mut self, run: Run, block: u64, fix: Option<Fix>) -> Option<Plan>;

    /// The sync words that go with the plans of `run`.
    fn sync_words(&mut self, _run: Run) -> Option<SyncWords> {
        None
    }

    /// The frame for a slot of the current block, or `None` to have the radio send random filler.
    /// Ask in the order of the slots. One that nobody hears need not be asked for.
    fn frame(&mut self, slot: Slot) -> Option<Vec<u8>>;

    /// The radio has the current block's plan and frames, so there is time to work ahead.
    fn prepare(&mut self) {}

    /// A frame was received in a slot of the current block, or within the radio's turnaround
    /// before it.
    fn hear(&mut self, slot: Slot, frame: &[u8]);

    /// Whether a beacon has outdated the plans that were given for the run under way. A radio that holds many must
    /// drop them, [lose the time](Self::lose_time), and ask again.
    fn has_outdated_plans(&self) -> bool {
        false
    }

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
    /// In the fence. Ask at the start of each block that is not [pledged](crate::Block::pledged_at),
    /// after [`Host::advance`], and then for each block of its [pledge](crate::Timing::pledge).
    /// Play it only with all those plans. They replace the last pledge, and are played whatever
    /// becomes of the station.
    Pledged,
    /// A rover on a fence, whose plan follows what it has heard. Ask at each block's start, after
    /// [`Host::advance`]. It transmits only where [cells open](crate::PhaseKind::opens_cells).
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
