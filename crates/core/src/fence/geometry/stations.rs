//! Where the fixed stations were surveyed, and the paths that were measured between them. All of it is public.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Design, MAX_CALLERS, Step};
use crate::basics::vector::Vector;
use crate::{MAX_STATIONS, Place, StationId};

/// A station's place in [`Fence::stations`].
pub type Index = u16;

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

/// For each station that was sounded, those of higher id that it reaches: by how much the id is
/// higher, ascending, and the lowest step that spans the path.
///
/// On rough ground the survey says little of who hears whom. So rolls, slots and routes follow these,
/// and a station with an empty disk starts from them. Hiding does not rest on them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Soundings(pub BTreeMap<StationId, Vec<(StationId, Step)>>);

impl Soundings {
    /// Whether nothing was measured.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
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

    /// With the soundings of ground on which it takes the range `path_m` to span a path, either way.
    /// It keeps only what the radios can measure: whole steps, up to their reach.
    #[must_use]
    pub fn sounded(mut self, path_m: impl Fn(&Station, &Station) -> f64) -> Fence {
        let ladder = self.design.ladder();
        let row = |from: &Station| {
            let later = self.stations.iter().filter(|it| it.id > from.id);
            let step = |to: &Station| Some((to.id - from.id, ladder.reaching(path_m(from, to))?));
            let mut row = Vec::from_iter(later.filter_map(step));
            row.sort_unstable();
            (from.id, row)
        };
        self.soundings = Soundings(self.stations.iter().map(row).collect());
        self
    }

    /// The range that it takes to span the path between two stations. That is their distance unless
    /// both were sounded, and no less than it if they were found to be out of reach.
    pub fn path_m(&self, a: Index, b: Index) -> f64 {
        let ids = [a, b].map(|it| self.stations[usize::from(it)].id);
        let (low, high, rows) = (ids[0].min(ids[1]), ids[0].max(ids[1]), &self.soundings.0);
        let apart_m = self.offset(a, b).length();
        let Some(row) = rows
            .get(&low)
            .filter(|_| a != b && rows.contains_key(&high))
        else {
            return apart_m;
        };
        let ladder = self.design.ladder();
        match row.binary_search_by_key(&(high - low), |it| it.0) {
            // Half way to the step below, so that rounding cannot make it another.
            Ok(found) => ladder.range_m(row[found].1) * (1.0 + ladder.ratio(-1)) / 2.0,
            Err(_) => apart_m.max(self.design.reach_m * ladder.ratio(1)),
        }
    }

    /// Whether it would be in more pieces than it is, if these stations were `gone`.
    pub fn is_parted_without(&self, gone: &[StationId]) -> bool {
        let pieces = |gone: &[StationId]| {
            let stays = (0..)
                .zip(&self.stations)
                .filter(|it| !gone.contains(&it.1.id));
            let (mut apart, mut count) = (Vec::from_iter(stays.map(|it| it.0)), 0);
            while let Some(first) = apart.pop() {
                let mut reached = vec![first];
                while let Some(from) = reached.pop() {
                    let is_near = |to: &mut Index| self.path_m(from, *to) <= self.design.reach_m;
                    reached.extend(apart.extract_if(.., is_near));
                }
                count += 1;
            }
            count
        };
        !gone.is_empty() && pieces(gone) > pieces(&[])
    }

    /// Whether a `fix` that is at most `error_m` out proves that `station` is not where it was surveyed.
    pub fn shows_move(&self, station: Index, fix: Place, error_m: f64) -> bool {
        let surveyed = self.stations[usize::from(station)].place();
        self.design.shows_move(fix.distance(surveyed), error_m)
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
            ("muffle", it.muffle.into(), 0.0, 30.0 / it.step_db),
            ("backoff", it.backoff.into(), 0.0, 10.0 / it.step_db),
            ("deaf_db", it.deaf_db, 0.0, 30.0),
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
