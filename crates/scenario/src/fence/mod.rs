//! A scenario's fence: the stations that stand in it, and where they should stand.

mod bracing;
mod failures;
mod laying;
mod mending;
mod rows;
mod service;
mod spares;

use std::sync::Arc;

use anyhow::Result;
use geo::{Distance, Euclidean, MultiPoint, Polygon};
pub use quiet_mesh_core::FenceDuty;
use quiet_mesh_core::{
    Fence, FenceCells, FenceMap, FenceRelay, Place, Role, ScheduleKind, StationId,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use self::failures::Resilience;
pub use self::service::Unserved;
use crate::outline::{Outline, coord, polygons};
use crate::{RadioProfile, Scenario};

/// A relay of no stated duty listens if it is within this many ranges of the floor.
const LISTENING_MARGIN: f64 = 0.25;

/// The pattern of a fence. Both hide alike, from posts anywhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FenceLayout {
    /// Listeners along both rims. It bears 5% of its relays being down.
    #[default]
    Sides,
    /// Listeners down the middle. It needs a fifth fewer relays, and bears 2% being down.
    Floor,
}

/// What a scenario says about its relays, beyond their places. Each has a default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelaySettings {
    /// The pattern in which they were laid.
    pub layout: Option<FenceLayout>,
    /// How far a relay is heard, if that is further than a rover.
    pub relay_range_m: Option<f64>,
    /// A rover is never further than this from its fix.
    pub fix_error_m: Option<f64>,
    /// A relay is never further than this from its surveyed place.
    pub survey_error_m: Option<f64>,
    /// How far the radio's lowest power lies below the one that spans the range, if that is less
    /// than its greatest.
    pub power_span_db: Option<f64>,
    /// The spares that each relay is to have, if those are fewer than hide the rovers.
    pub spares: Option<usize>,
}

/// A place in a fence.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Stop {
    /// Where it is.
    pub place: Place,
    /// What the relay there does.
    pub duty: FenceDuty,
}

impl Stop {
    /// To the nearest decimetre, which keeps saved files short.
    fn new(exact: Place, duty: FenceDuty) -> Self {
        let place = crate::generate::place(exact.x_m, exact.y_m);
        Stop { place, duty }
    }
}

impl Scenario {
    /// How far a station of the fence is heard.
    pub fn relay_range_m(&self) -> f64 {
        self.relays.relay_range_m.unwrap_or(self.range_m)
    }

    /// Whether there is a ground or an area to fence.
    pub fn has_floor(&self) -> bool {
        self.ground.is_some() || !self.areas.is_empty()
    }

    /// Whether any station stands in a fence.
    pub fn has_fence(&self) -> bool {
        self.stations.iter().any(|it| it.is_in_fence())
    }

    /// The relays and parked rovers in order of id, as stations are told of them.
    pub fn fence(&self) -> Option<Fence> {
        let stops = self.stops_and_spares();
        (!stops.is_empty()).then(|| self.fence_of(stops))
    }

    /// All that follows from [`Self::fence`], if the schedule is `cells`. Each call works it out.
    pub fn fence_map(&self) -> Result<Option<Arc<FenceMap>>> {
        let on_cells = self.class.schedule == ScheduleKind::Cells;
        let fence = self.fence().filter(|_| on_cells);
        let map = fence.map(|it| FenceMap::new(it, self.class.radio.turnaround_slots));
        Ok(map.transpose()?.map(Arc::new))
    }

    /// Puts a scenario with a fence on `cells`, and gives its class the fence's figures. Call it
    /// after changing the roster, the relays' settings or the radio.
    pub fn fit_fence(&mut self) -> Result<()> {
        self.class.stations = self.stations.len();
        if self.has_fence() {
            self.class.schedule = ScheduleKind::Cells;
        }
        self.class.fence = self.fence_map()?.map(|map| map.shape_among(&self.roles()));
        Ok(self.class.validate()?)
    }

    /// The guards and listeners in the order of a short walk, from one end to the other.
    pub fn walking_order(&self) -> Vec<(StationId, Stop)> {
        let stops = self.stops();
        let places: Vec<Place> = stops.iter().map(|it| it.1.place).collect();
        let order = crate::walk::walking_order(&places);
        order.into_iter().map(|at| stops[at]).collect()
    }

    /// The bound on a fix's error that the fence allows for.
    pub fn fix_error_m(&self) -> f64 {
        (self.relays.fix_error_m).unwrap_or(Fence::empty(self.range_m).fix_error_m)
    }

    /// Allows for a real survey of the relays' places, unless a bound is stated.
    pub fn allow_for_survey(&mut self) {
        self.relays.survey_error_m = Some(self.real_survey_error_m());
    }

    /// No survey is exact, and one by a handheld receiver is no better than a rover's fix.
    pub(crate) fn real_survey_error_m(&self) -> f64 {
        (self.relays.survey_error_m).unwrap_or(Fence::empty(self.range_m).fix_error_m)
    }

    /// How far from its place the crew may put a relay, with every link along a row kept.
    pub fn tolerance_m(&self) -> f64 {
        (1.0 - rows::SPACING) * self.range_m / 2.0
    }

    /// The fence's guards and listeners in order of id.
    fn stops(&self) -> Vec<(StationId, Stop)> {
        let mut stops = self.stops_and_spares();
        stops.retain(|it| it.1.duty != FenceDuty::Spare);
        stops
    }

    /// The fence's stations in order of id, each with its duty settled.
    fn stops_and_spares(&self) -> Vec<(StationId, Stop)> {
        let floor = std::cell::LazyCell::new(|| self.floor());
        let usual_duty = |place| match self.has_floor() {
            true if floor.distance_m(place) > LISTENING_MARGIN * self.range_m => FenceDuty::Guard,
            _ => FenceDuty::Listener,
        };
        let in_fence = (0..).zip(&self.stations).filter(|it| it.1.is_in_fence());
        in_fence
            .map(|(id, it)| {
                let (place, duty) = (it.place, it.duty.unwrap_or_else(|| usual_duty(it.place)));
                (id, Stop { place, duty })
            })
            .collect()
    }

    fn fence_of(&self, stops: impl IntoIterator<Item = (StationId, Stop)>) -> Fence {
        let relay = |(id, stop): (StationId, Stop)| FenceRelay {
            id,
            place: stop.place,
            duty: stop.duty,
        };
        let (usual, radio) = (
            Fence::empty(self.range_m),
            RadioProfile::of(self.class.radio),
        );
        let span_db = radio.map_or(usual.power_span_db, |it| it.output_dbm - it.lowest_dbm);
        let stated_step_db = Some(self.impairments.power_step_db).filter(|&it| it > 0.0);
        Fence {
            relay_range_m: self.relay_range_m(),
            power_step_db: (stated_step_db.or(radio.map(|it| it.power_step_db)))
                .unwrap_or(usual.power_step_db),
            power_span_db: (self.relays.power_span_db).map_or(span_db, |it| it.min(span_db)),
            fix_error_m: self.fix_error_m(),
            survey_error_m: self.relays.survey_error_m.unwrap_or(usual.survey_error_m),
            relays: stops.into_iter().map(relay).collect(),
            ..usual
        }
    }

    /// The fence of stops that have no ids yet.
    fn fence_at(&self, stops: &[Stop]) -> Fence {
        self.fence_of((0..=StationId::MAX).zip(stops.iter().copied()))
    }

    fn cells_of(&self, stops: &[Stop]) -> Result<FenceCells> {
        Ok(FenceCells::new(self.fence_at(stops))?)
    }

    /// The stations of the fence that stand in a polygon to keep out of.
    pub fn trespassers(&self) -> Vec<StationId> {
        let keep_out = Outline::new(polygons(None, &self.keep_out, 0.0));
        let stops = self.stops().into_iter();
        (stops
            .filter(|it| keep_out.contains(it.1.place))
            .map(|it| it.0))
        .collect()
    }

    /// How far each outline is from the floor or a station, whichever is nearer.
    pub(crate) fn distances_m(&self, outlines: &[Vec<Place>]) -> Vec<f64> {
        let floor = polygons(self.ground.as_ref(), &self.areas, 0.0);
        let stations = MultiPoint::from_iter(self.positions().into_iter().map(coord));
        let distance_m = |corners: &Vec<Place>| {
            let outline = Polygon::new(corners.iter().copied().map(coord).collect(), Vec::new());
            let pieces = floor.iter().map(|it| Euclidean.distance(&outline, it));
            pieces.fold(Euclidean.distance(&outline, &stations), f64::min)
        };
        outlines.par_iter().map(distance_m).collect()
    }

    /// The ground's floor and the areas together.
    pub(crate) fn floor(&self) -> Outline {
        Outline::new(polygons(self.ground.as_ref(), &self.areas, 0.0))
    }
}

impl crate::Station {
    /// Whether it is a relay, or a rover that is parked in a relay's place.
    pub fn is_in_fence(&self) -> bool {
        self.role == Role::Relay || (self.role == Role::Rover && self.duty.is_some())
    }

    /// Whether it stands in for the relay at its place.
    pub fn is_spare(&self) -> bool {
        self.role == Role::Relay && self.duty == Some(FenceDuty::Spare)
    }

    /// Whether it is a rover that may drive.
    pub fn is_free_rover(&self) -> bool {
        self.role == Role::Rover && self.duty.is_none()
    }

    fn leave_fence(&mut self) {
        self.duty = None;
        if self.role == Role::Relay {
            self.role = Role::Retired;
        }
    }
}
