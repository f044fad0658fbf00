//! What the console needs and no station knows: base camp's time zone, and the ground.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use jiff::tz::TimeZone;
use quiet_mesh_client::{StationId, Timestamp};
use quiet_mesh_core::{Ground, Origin, Place};
use quiet_mesh_scenario::Survey;

pub(crate) struct Setting {
    pub zone: TimeZone,
    /// The floor's centre lines, and the corners of each area beyond it.
    pub ground: Ground,
    pub areas: Vec<Vec<Place>>,
    pub origin: Option<Origin>,
    /// Where the scenario starts each rover that drives, and when it was written.
    pub starts: BTreeMap<StationId, Place>,
    pub planned_at: Option<Timestamp>,
}

/// The zone with a name such as America/Phoenix, or this machine's.
pub fn time_zone(name: Option<&str>) -> Result<TimeZone> {
    let named = |it| {
        TimeZone::get(it).with_context(|| format!("{it:?} is no time zone, as America/Phoenix is"))
    };
    name.map_or_else(|| Ok(TimeZone::system()), named)
}

impl Setting {
    pub fn new(zone: TimeZone) -> Self {
        let (ground, areas, origin, starts, planned_at) = Default::default();
        Setting {
            zone,
            ground,
            areas,
            origin,
            starts,
            planned_at,
        }
    }

    /// How far a `place` is from the floor, if that is known to be its centre lines alone.
    pub fn off_floor_m(&self, place: Place) -> Option<f64> {
        (!self.ground.lines.is_empty() && self.areas.is_empty())
            .then(|| self.ground.distance_m(place))
    }

    /// Takes the ground and the rovers' places from the scenario in a `folder`.
    pub fn read(&mut self, folder: &Path) -> Result<()> {
        let scenario = Survey::to_plan(folder, None)?.scenario;
        let written = folder.join("stations.csv").metadata();
        let written = written.and_then(|it| it.modified()).ok();
        let rovers = (0..)
            .zip(&scenario.stations)
            .filter(|it| it.1.is_free_rover());
        self.starts = rovers.map(|(id, it)| (id, it.place)).collect();
        self.planned_at = written.and_then(|it| it.try_into().ok());
        self.ground = scenario.ground.unwrap_or_default();
        (self.areas, self.origin) = (scenario.areas, scenario.origin);
        Ok(())
    }
}
