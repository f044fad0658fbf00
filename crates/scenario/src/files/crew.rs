//! The relays' places for the crew that lays them, and their positions as built.

use std::io::Write;
use std::path::Path;

use anyhow::{Result, anyhow, bail};
use geo::Point;
use geojson::{Feature, FeatureCollection, Geometry};
use gpx::{Gpx, GpxVersion, Route, Waypoint};
use quiet_mesh_core::{MAX_STATIONS, Role, StationId};
use serde::Serialize;

use super::roster::{DUTIES, DUTY, ID, NAME, label};
use super::table::{Column, Schema};
use super::text::{self, quote};
use super::{Reader, create_private};
use crate::{FenceDuty, Located, Scenario, Station, Stop, Survey};

/// Written for the crew, and of no use on the way back.
const NOTES: [Column; 2] = [Column::plain(&["order"]), Column::plain(&["tolerance_m"])];
const BUILT: Schema = Schema::of_places(
    &[ID, NAME, DUTY, NOTES[0], NOTES[1]],
    MAX_STATIONS,
    "relays",
);

/// A relay that is not on the roster yet is called this, with any ending.
const NEW: &str = "new";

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
            let Located { x_m, y_m, lat, lon } = self.locate(stop.place);
            let tolerance_m = (self.tolerance_m() * 10.0).round() / 10.0;
            Visit {
                order,
                id,
                fence: stop.duty,
                tolerance_m,
                x_m,
                y_m,
                lat,
                lon,
            }
        };
        let visits: Vec<Visit> = (1..).zip(self.walking_order()).map(visit).collect();
        let mut table = csv::Writer::from_writer(create_private(&folder.join("relays.csv"))?);
        visits.iter().try_for_each(|it| table.serialize(it))?;
        table.flush()?;

        let (mut features, mut waypoints) = (Vec::new(), Vec::new());
        for visit in &visits {
            let Some(point) = visit.lon.zip(visit.lat).map(Point::from) else {
                return Ok(());
            };
            let mut feature = Feature::from(Geometry::from(&point));
            feature.properties = serde_json::to_value(visit)?.as_object().cloned();
            features.push(feature);
            let duty = super::save::word(DUTIES, visit.fence);
            let mut waypoint = Waypoint::new(point);
            waypoint.name = Some(visit.id.to_string());
            waypoint.description = Some(format!(
                "Stop {}: a {duty}, within {} m of here",
                visit.order, visit.tolerance_m
            ));
            waypoints.push(waypoint);
        }
        let collection = FeatureCollection::from_iter(features);
        writeln!(
            create_private(&folder.join("relays.geojson"))?,
            "{collection}"
        )?;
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
        Ok(gpx::write(
            &walk,
            create_private(&folder.join("relays.gpx"))?,
        )?)
    }
}

impl Survey {
    /// Moves the fence's stations to the positions in a CSV, GeoJSON or GPX file. Each goes by its
    /// id or name there, and one whose name starts with `new` joins the roster.
    pub fn take_built(&mut self, path: &Path) -> Result<()> {
        let reader = Reader::default();
        let table = reader.table(path, BUILT)?;
        let by_name = table.has(NAME) && !table.has(ID);
        let called = if by_name { NAME } else { ID };
        table.require(&[called])?;
        let stations = &mut self.scenario.stations;
        let mut unseen: Vec<bool> = stations.iter().map(Station::is_in_fence).collect();
        let fault = |name: &str, how| anyhow!("{}: {} {how}", path.display(), quote(name));
        for (row, place) in table.rows().zip(self.frame.places(&table)?) {
            let name = row.text(called).to_owned();
            let duty = row.optional(DUTY, |it| row.keyword(it, DUTIES))?;
            let by_id = label(&name)
                .parse()
                .ok()
                .filter(|&it: &usize| it < unseen.len());
            let by_name = || {
                stations[..unseen.len()]
                    .iter()
                    .position(|it| it.name.as_ref() == Some(&name))
            };
            match by_id.or_else(by_name) {
                Some(id) if std::mem::take(&mut unseen[id]) => {
                    stations[id].place = place;
                    stations[id].duty = duty.or(stations[id].duty);
                }
                Some(id) if stations[id].is_in_fence() => bail!(fault(&name, "is listed twice")),
                None if text::fold(&name).starts_with(NEW) => {
                    stations.push(Station {
                        duty,
                        ..Station::new(place, Role::Relay)
                    });
                }
                _ => bail!(fault(
                    &name,
                    "is not in the fence; call a relay that was added `new`"
                )),
            }
        }
        if let Some(first) = unseen.iter().position(|&it| it) {
            let count = unseen.iter().filter(|&&it| it).count();
            reader.warn(
                path,
                &format!(
                    "{count} of the relays, such as {first}, are not listed and keep their places; \
                 the fence hides rovers only if every place is as surveyed"
                ),
            );
        }
        self.warnings.extend(reader.warnings.take());
        Ok(())
    }
}
