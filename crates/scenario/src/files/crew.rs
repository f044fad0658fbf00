//! The relays' places for the crew that lays them.

use std::io::Write;
use std::path::Path;

use anyhow::Result;
use geo::Point;
use geojson::{Feature, FeatureCollection, Geometry};
use gpx::{Gpx, GpxVersion, Route, Waypoint};
use quiet_mesh_core::{StationId, find_station};
use serde::Serialize;

use super::roster::DUTIES;
use super::save::{create_private, word};
use crate::{FenceDuty, Located, Scenario, Station, Stop};

/// One stop of the crew's walk.
#[derive(Serialize)]
struct Visit {
    order: usize,
    id: StationId,
    fence: FenceDuty,
    tolerance_m: f64,
    x_m: f64,
    y_m: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    lat: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    lon: Option<f64>,
}

impl Scenario {
    /// Writes the fence's places in walking order as `relays.csv`, and with an origin as
    /// `relays.gpx` and `relays.geojson` too.
    pub fn save_for_crew(&self, folder: &Path) -> Result<()> {
        let visit = |(order, (id, stop)): (usize, (StationId, Stop))| {
            let Located { place, lat, lon } = self.locate(stop.place);
            let tolerance_m = (self.tolerance_m() * 10.0).round() / 10.0;
            Visit {
                order,
                id,
                fence: stop.duty(),
                tolerance_m,
                x_m: place.x_m,
                y_m: place.y_m,
                lat,
                lon,
            }
        };
        let visits: Vec<Visit> = (1..).zip(self.walking_order()).map(visit).collect();
        save_table(&folder.join("relays.csv"), &visits)?;

        let names = self.names(Station::is_in_fence);
        let (mut features, mut waypoints) = (Vec::new(), Vec::new());
        for visit in &visits {
            let Some(point) = visit.lon.zip(visit.lat).map(Point::from) else {
                return Ok(());
            };
            let mut feature = Feature::from(Geometry::from(&point));
            feature.properties = serde_json::to_value(visit)?.as_object().cloned();
            features.push(feature);
            let duty = word(DUTIES, visit.fence);
            let mut waypoint = Waypoint::new(point);
            let id = visit.id.to_string();
            waypoint.name = Some(match find_station(&id, names.iter().copied()) {
                Ok(_) => id,
                Err(_) => format!("id:{id}"),
            });
            waypoint.description = Some(format!(
                "Stop {}: a {duty}, within {} m of here",
                visit.order, visit.tolerance_m
            ));
            waypoints.push(waypoint);
        }
        let collection = FeatureCollection::from_iter(features);
        let create = |name| create_private(&folder.join(name));
        writeln!(create("relays.geojson")?, "{collection}")?;
        let walk = Gpx {
            version: GpxVersion::Gpx11,
            creator: Some("quiet-mesh".to_owned()),
            routes: vec![Route {
                points: waypoints.clone(),
                ..Route::new()
            }],
            waypoints,
            ..Gpx::default()
        };
        Ok(gpx::write(&walk, create("relays.gpx")?)?)
    }
}

/// Writes rows, if there are any, to a CSV file that only its owner can read.
pub fn save_table(path: &Path, rows: &[impl Serialize]) -> Result<()> {
    if rows.is_empty() {
        return Ok(());
    }
    let mut table = csv::Writer::from_writer(create_private(path)?);
    rows.iter().try_for_each(|it| table.serialize(it))?;
    Ok(table.flush()?)
}
