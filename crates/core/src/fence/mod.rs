//! The fence: fixed relays whose places are public, and all that follows from those places.

mod beam;
mod cell;
mod cells;
mod colours;
mod duty;
mod grid;
mod ladder;
mod links;
mod map;
mod spares;
mod turns;
mod upkeep;

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

pub use cells::FenceCells;
pub use duty::{FenceDuty, MAX_SPARES};
pub use ladder::PATH_LOSS_EXPONENT;
pub use map::FenceMap;
pub use spares::{Spare, Spares};
pub use turns::{Direction, FoundTurns};
pub use upkeep::{DownRelay, Stretch, Upkeep, WeakRelay};

use self::grid::Grid;
use crate::{MAX_STATIONS, Place, StationId};

/// What every station is told about the fence. All of it is public.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fence {
    /// How far a rover's transmission reaches at full power.
    pub range_m: f64,
    /// How far a relay's does: further than a rover's, if relays stand on masts.
    pub relay_range_m: f64,
    /// The radios' step in power, or 0 if they can send at any power.
    pub power_step_db: f64,
    /// How far their lowest power lies below their highest.
    pub power_span_db: f64,
    /// A rover is never further than this from its fix.
    pub fix_error_m: f64,
    /// A relay is never further than this from its place.
    pub survey_error_m: f64,
    /// The relays. A relay's index is its place in this list, less the spares.
    pub relays: Vec<FenceRelay>,
}

/// A relay, or a parked rover that holds a relay's place.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FenceRelay {
    /// Its place on the roster.
    pub id: StationId,
    /// Where it stands, as surveyed.
    pub place: Place,
    /// What it does there.
    #[serde(alias = "listens", deserialize_with = "duty::of_any_release")]
    pub duty: FenceDuty,
}

impl FenceRelay {
    /// Whether it has a cell.
    pub fn listens(&self) -> bool {
        self.duty == FenceDuty::Listener
    }
}

/// The figures of a fence that set the length of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceShape {
    /// The relays that take turns, with any rover that holds a relay's place.
    pub relays: usize,
    /// Those rovers.
    #[serde(default)]
    pub parked: usize,
    /// The slots in which every relay has one turn.
    pub period: usize,
    /// The slots that news takes between the centre and the farthest relay, with none down.
    pub sweep: usize,
    /// The slots that it is expected to take, where one link in seven fails or a loop has a gap.
    /// Announcements have no room for it, so a shape that was read must be taken from the fence again.
    #[serde(skip)]
    pub crossing: usize,
    /// The sets of cells that open together.
    pub colours: usize,
    /// The most relays that one frame of a roll call reports on.
    pub roll_len: usize,
    /// The spares. This and the next must be taken from the fence again, as the crossing must.
    #[serde(skip)]
    pub spares: usize,
    /// The most that one listener has.
    #[serde(skip)]
    pub listener_spares: usize,
}

/// A fence that cannot work.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum FenceError {
    /// A figure is out of range.
    #[error("the fence's `{key}` is {value}, but must be from {least} to {most}")]
    Figure {
        /// The figure at fault.
        key: &'static str,
        /// What it is.
        value: f64,
        /// Its least value.
        least: f64,
        /// Its greatest value.
        most: f64,
    },
    /// No rover could speak.
    #[error("the fence has no listener")]
    NoListener,
    /// A station has two places.
    #[error("station {0} is in the fence twice")]
    Twice(StationId),
    /// A place is not a number, or is not on Earth.
    #[error("the place of relay {0} is not within 100,000 km of the origin")]
    Place(StationId),
    /// Too many relays would wait for each other's turns.
    #[error("relay {0} has more than {MAX_LINKS} other relays in range")]
    Crowded(StationId),
    /// The fence is in pieces.
    #[error("no chain of relays joins relay {0} to relay {1}")]
    Broken(StationId, StationId),
}

/// The most relays in range of one relay.
const MAX_LINKS: usize = 64;

impl Fence {
    /// A fence of no relays yet, for the reference radio with this range: steps of 1 dB over
    /// 30 dB, fixes at most a fiftieth of the range out, and an exact survey.
    pub fn empty(range_m: f64) -> Fence {
        Fence {
            range_m,
            relay_range_m: range_m,
            power_step_db: 1.0,
            power_span_db: 30.0,
            fix_error_m: range_m / 50.0,
            survey_error_m: 0.0,
            relays: Vec::new(),
        }
    }

    /// Four rows of relays for a floor 0.4 ranges wide, whose centre line runs east from the
    /// origin for `length_m`. Their ids count up from `first_id`.
    pub fn straight(length_m: f64, range_m: f64, first_id: StationId) -> Fence {
        let stride = 0.47 * range_m;
        let last = libm::ceil(length_m / stride) as i32;
        let places = (-2..=last + 2).flat_map(|stop| {
            let side = if stop % 2 == 0 { range_m } else { -range_m };
            let x_m = f64::from(stop) * stride;
            let inner = match (0..=last).contains(&stop) {
                true => FenceDuty::Listener,
                false => FenceDuty::Guard,
            };
            let rows = [(-0.2, inner), (0.64, FenceDuty::Guard)];
            rows.map(|(y, duty)| (Place { x_m, y_m: y * side }, duty))
        });
        let relays = places.zip(first_id..);
        Fence {
            relays: (relays.map(|((place, duty), id)| FenceRelay { id, place, duty })).collect(),
            ..Fence::empty(range_m)
        }
    }

    /// The pairs of relays, by index, that hear each other however the survey is off. The fence need
    /// not be whole.
    pub fn links(&self) -> Vec<[usize; 2]> {
        let grid = Grid::of(self);
        let pairs = |a| (grid.around(a, self.sure_link_m()).into_iter()).map(move |b| [a, b]);
        let pairs = (0..self.relays.len()).flat_map(pairs);
        pairs.filter(|[a, b]| a < b).collect()
    }

    fn sure_link_m(&self) -> f64 {
        self.relay_range_m - 2.0 * self.survey_error_m
    }

    fn validate(&self) -> Result<(), FenceError> {
        let (range, step) = (self.range_m, self.power_step_db);
        let least_step = if step == 0.0 { 0.0 } else { 0.05 };
        let figures = [
            ("range_m", range, 1.0, 1e6),
            ("relay_range_m", self.relay_range_m, range, 10.0 * range),
            ("power_step_db", step, least_step, 10.0),
            ("power_span_db", self.power_span_db, 0.0, 200.0),
            ("fix_error_m", self.fix_error_m, 0.0, range / 2.0),
            ("survey_error_m", self.survey_error_m, 0.0, range / 10.0),
            ("relays", self.relays.len() as f64, 1.0, MAX_STATIONS as f64),
        ];
        for (key, value, least, most) in figures {
            if !(least..=most).contains(&value) {
                return Err(FenceError::Figure {
                    key,
                    value,
                    least,
                    most,
                });
            }
        }
        let is_on_earth = |it: &&FenceRelay| it.place.distance(Place::default()) <= 1e8;
        if let Some(relay) = self.relays.iter().find(|it| !is_on_earth(it)) {
            return Err(FenceError::Place(relay.id));
        }
        match self.relays.iter().any(FenceRelay::listens) {
            true => Ok(()),
            false => Err(FenceError::NoListener),
        }
    }
}
