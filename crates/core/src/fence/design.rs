//! What every station is told about the fence. All of it is public.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Answer, Ladder, Soundings, Step, range_ratio};
use crate::basics::vector::Vector;
use crate::{MAX_STATIONS, Place, StationId};

/// A station's place in [`Fence::stations`].
pub type Index = u16;

/// The most stations that call beside a listener.
pub const MAX_CALLERS: usize = 3;

/// Places are kept to a decimetre, so they are this much further out than the survey.
const ROUNDING_M: f64 = 0.071;

/// The lowest step's range, as a share of a rover's.
const LOWEST: f64 = 0.12;

/// The radios of a fence, and what it must withstand.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Design {
    /// How far a rover is heard.
    pub range_m: f64,
    /// How far a fixed station is heard at full power.
    pub reach_m: f64,
    /// A fixed station's step in power.
    pub step_db: f64,
    /// A fixed station is never further than this from its surveyed place.
    pub survey_m: f64,
    /// A rover moves no further than this between an invitation and the end of its block.
    pub travel_m: f64,
    /// The stations that may fail after the roll call.
    pub k: u8,
    /// The stations that call beside a listener. With fewer than `k`, a cell opens only if a post
    /// that hears as a rover does can find no hole.
    pub callers: u8,
    /// The steps by which an open listener attenuates what it hears. Covers go that much further.
    pub muffle: u8,
    /// The steps by which covers stay under that, so that drift does not jam the listener.
    pub backoff: u8,
    /// Hiding holds for posts that are this much deafer than a rover.
    pub deaf_db: f64,
    /// The stations that may fail after the roll call, against such posts.
    pub deaf_k: u8,
    /// It is for a channel in which powers add. Covers would jam its listeners and hide nobody, so it
    /// has none, and every cell opens. See `journal/hiding-where-powers-add.md`.
    pub powers_add: bool,
}

/// Listeners muffle, so that covers go a quarter past them and leave no hole. Hiding is exact with any
/// two stations gone, and with none gone for posts that hear a fifth less far. A deafer one may
/// find a hole, where it learns nothing alone until the listener and both its callers are gone.
/// `journal/raising-the-covers.md` has what that costs in stations.
impl Default for Design {
    fn default() -> Design {
        Design {
            muffle: 14,
            backoff: 1,
            deaf_db: 3.25,
            deaf_k: 0,
            ..Design::reference(2)
        }
    }
}

impl Design {
    /// The reference radio with listeners that hear as far as rovers do, where `k` stations may
    /// fail after the roll call. It takes more stations than the default, and hides less.
    pub fn reference(k: u8) -> Design {
        Design {
            range_m: 250.0,
            reach_m: 1500.0,
            step_db: 0.25,
            survey_m: 5.0,
            travel_m: 1.0,
            k,
            callers: k,
            muffle: 0,
            backoff: 0,
            deaf_db: 0.0,
            deaf_k: k,
            powers_add: false,
        }
    }

    /// The same for a radio with steps of `step_db`. Covers go at least as far past a listener, and
    /// back off at least as far.
    #[must_use]
    pub fn with_steps_of(self, step_db: f64) -> Design {
        let steps = |old: u8| libm::ceil(f64::from(old) * self.step_db / step_db) as u8;
        let backoff = steps(self.backoff.min(self.muffle));
        Design {
            step_db,
            muffle: steps(self.muffle.saturating_sub(self.backoff)).saturating_add(backoff),
            backoff: steps(self.backoff),
            ..self
        }
    }

    /// A fixed station's steps.
    pub fn ladder(&self) -> Ladder {
        Ladder::new(self.reach_m, LOWEST * self.range_m, self.step_db)
    }

    /// A station's cover, from its highest step that is `clear` of each open listener. It has none
    /// if even its lowest reaches one.
    pub fn cover(&self, mut clear: impl Iterator<Item = Option<Step>>) -> Option<Step> {
        let top = self.ladder().top();
        let least = clear.try_fold(top, |least, it| Some(least.min(it?)))?;
        let cover = least
            .0
            .saturating_add(self.muffle)
            .checked_sub(self.backoff)?;
        (!self.powers_add).then_some(top.min(Step(cover)))
    }

    /// The answer of a station with these highest steps that are clear of the listener, and of the `others`.
    pub fn answer(
        &self,
        sent_at: Step,
        clear: Option<Step>,
        others: impl Iterator<Item = Option<Step>>,
    ) -> Option<Answer> {
        let most = self.cover(others)?;
        let cover = most.min(self.cover([clear].into_iter())?);
        Some(Answer {
            sent_at,
            cover,
            headroom: most.0 - cover.0,
        })
    }

    /// The share of each range at which an open listener hears, if it has asked for this `raise`.
    pub fn hearing(&self, raise: u8) -> f64 {
        range_ratio(-(f64::from(self.muffle) + f64::from(raise)) * self.step_db)
    }

    /// How far out one station's place may be, as seen from another.
    pub(super) fn error_m(&self) -> f64 {
        2.0 * (self.survey_m + ROUNDING_M)
    }
}

/// A fixed station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Station {
    /// Its place on the roster.
    pub id: StationId,
    /// The colour of a listener's cell. A guard has none.
    pub colour: Option<u8>,
    decimetres: [i32; 2],
}

impl Station {
    /// A station that was surveyed at `place`.
    pub fn new(id: StationId, place: Place, colour: Option<u8>) -> Station {
        let whole = |m: f64| match m.is_nan() {
            true => i32::MAX,
            false => libm::round(10.0 * m) as i32,
        };
        Station {
            id,
            colour,
            decimetres: [place.x_m, place.y_m].map(whole),
        }
    }

    /// Where it was surveyed.
    pub fn place(&self) -> Place {
        let [x_m, y_m] = self.decimetres.map(|it| f64::from(it) * 0.1);
        Place { x_m, y_m }
    }
}

/// The fixed stations of a fleet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fence {
    /// Their radios, and what they must withstand.
    pub design: Design,
    /// Listeners and guards, in any order.
    pub stations: Vec<Station>,
    /// The paths between them, if those have been measured.
    pub soundings: Soundings,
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
    #[error("the place of station {0} is not within 100,000 km of the origin")]
    Place(StationId),
}

impl Fence {
    /// A fence that has been surveyed, and not [sounded](Self::sounded).
    pub fn new(design: Design, stations: Vec<Station>) -> Fence {
        Fence {
            design,
            stations,
            soundings: Soundings::default(),
        }
    }

    /// The number of colours.
    pub fn colours(&self) -> u8 {
        let last = self.stations.iter().filter_map(|it| it.colour).max();
        last.map_or(0, |it| it.saturating_add(1))
    }

    /// The listeners that are open in the block of `colour`.
    pub fn listeners(&self, colour: u8) -> Vec<Index> {
        let stations = (0..).zip(&self.stations);
        let listeners = stations.filter(|(_, it)| it.colour == Some(colour));
        listeners.map(|(index, _)| index).collect()
    }

    /// Checks a fence that was read. The other methods take that for granted.
    pub fn validate(&self) -> Result<(), FenceError> {
        let (it, most_callers) = (self.design, MAX_CALLERS as f64);
        let range = it.range_m;
        // With finer steps, the lowest of 256 would be too loud for an invitation.
        let finest_db = super::decibels(2.0 * it.reach_m / range) / 255.0;
        let figures = [
            ("range_m", range, 1.0, 1e6),
            ("reach_m", it.reach_m, 2.0 * range, 20.0 * range),
            ("step_db", it.step_db, finest_db, 4.0),
            ("survey_m", it.survey_m, 0.0, range / 10.0),
            ("travel_m", it.travel_m, 0.0, range / 2.0),
            ("k", it.k.into(), 0.0, most_callers),
            ("callers", it.callers.into(), 0.0, most_callers),
            ("muffle", it.muffle.into(), 0.0, 10.0 / it.step_db),
            ("backoff", it.backoff.into(), 0.0, 10.0 / it.step_db),
            ("deaf_db", it.deaf_db, 0.0, 10.0),
            ("deaf_k", it.deaf_k.into(), 0.0, it.k.into()),
            ("colours", self.colours().into(), 0.0, 64.0),
            (
                "stations",
                self.stations.len() as f64,
                1.0,
                MAX_STATIONS as f64,
            ),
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
        let mut ids = BTreeSet::new();
        for station in &self.stations {
            if station.place().distance(Place::default()) > 1e8 {
                return Err(FenceError::Place(station.id));
            }
            if !ids.insert(station.id) {
                return Err(FenceError::Twice(station.id));
            }
        }
        match self.colours() {
            0 => Err(FenceError::NoListener),
            _ => Ok(()),
        }
    }

    /// Where `station` was surveyed, as seen from `from`.
    pub(super) fn offset(&self, station: Index, from: Index) -> Vector {
        let at = |index| Vector::from(self.stations[usize::from(index)].place());
        at(station) - at(from)
    }
}
