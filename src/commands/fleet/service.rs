//! The rovers and the floor that a change leaves unserved.

use quiet_mesh_core::{Role, StationId};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_station::Roster;
use serde::Serialize;

/// A floor that is saved and read again may move by a sliver.
const LEAST_M2: f64 = 1.0;

#[derive(Default, Serialize)]
pub(super) struct LostService {
    /// By the places at which they were last known.
    rovers: Vec<StationId>,
    floor_m2: f64,
}

/// A scenario may still list stations that its roster has retired.
pub(super) fn less_the_retired(scenario: &Scenario, roster: &Roster) -> Scenario {
    let mut left = scenario.clone();
    for &id in &roster.retired {
        let station = &mut left.stations[usize::from(id)];
        (station.role, station.duty) = (Role::Retired, None);
    }
    left
}

impl LostService {
    /// Each epoch comes with its scenario.
    pub fn between((was, last): (&Scenario, &Roster), (is, next): (&Scenario, &Roster)) -> Self {
        let (was, mut is) = (less_the_retired(was, last), less_the_retired(is, next));
        // A move may have spread the rovers over its floor.
        for (old, new) in was.stations.iter().zip(&mut is.stations) {
            if new.is_free_rover() {
                new.place = old.place;
            }
        }
        let (strayed, mut rovers) = (was.strays(), is.strays());
        rovers.retain(|id| last.has(*id) && !strayed.contains(id));
        let floor_m2 = match (&last.fence, &next.fence) {
            (Some(old), Some(new)) if old != new => {
                let unserved_m2 = |fence| was.terrain().unserved(fence).area_m2();
                unserved_m2(new) - unserved_m2(old)
            }
            (None, None) if is.site_in_use().is_some() && was.ground != is.ground => {
                is.share_off_the_floor(&was) * was.floor_m2()
            }
            _ => 0.0,
        };
        LostService {
            rovers,
            floor_m2: if floor_m2 < LEAST_M2 {
                0.0
            } else {
                floor_m2.round()
            },
        }
    }

    pub fn lines(&self, was: &Scenario, next: &Roster) -> Vec<String> {
        let floor = (self.floor_m2 > 0.0).then(|| {
            let unserved = next.fence.as_ref().map(|it| was.terrain().unserved(it));
            let corners = unserved.iter().flat_map(|it| it.outlines()).take(5);
            let near = Vec::from_iter(corners.map(|it| format!(" near {}", was.locate(it[0]))));
            let (floor_m2, near) = (self.floor_m2, near.join(","));
            format!(
                "loses service: {floor_m2} m² of the present floor{near}. Rovers there stay silent"
            )
        });
        let rover = |&id: &StationId| {
            let (rover, place) = (next.describe(id), was.locate(was.station(id).place));
            format!("loses service: {rover}, if it is still at {place}")
        };
        floor
            .into_iter()
            .chain(self.rovers.iter().map(rover))
            .collect()
    }
}
