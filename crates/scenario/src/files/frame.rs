use anyhow::Result;
use map_3d::Ellipsoid;
use quiet_mesh_core::Place;

use super::table::{Column, Row, Table};

pub(super) const X: Column = Column::decimal(&["x_m", "x", "easting", "easting_m", "east_m"]);
pub(super) const Y: Column = Column::decimal(&["y_m", "y", "northing", "northing_m", "north_m"]);
pub(super) const LAT: Column = Column::decimal(&["lat", "latitude", "lat_deg", "latitude_deg"]);
pub(super) const LON: Column = Column::decimal(&[
    "lon",
    "longitude",
    "lng",
    "long",
    "lon_deg",
    "longitude_deg",
]);

/// Room for any national grid.
const MAX_COORDINATE_M: f64 = 1e8;
/// This far from where it touches the Earth, the plane shortens a distance by 0.3%.
const MAX_FROM_ORIGIN_M: f64 = 500_000.0;

/// How a scenario's files give positions.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
#[serde(tag = "unit", rename_all = "kebab-case")]
pub enum Frame {
    /// As metres east and north.
    Metres,
    /// As WGS 84 degrees, laid on the plane that touches the Earth at the median station.
    Degrees {
        /// The latitude of x = 0, y = 0.
        lat: f64,
        /// The longitude of x = 0, y = 0.
        lon: f64,
    },
}

impl Frame {
    /// The frame of a table of stations. Metres win when it has both.
    pub(super) fn of(table: &Table) -> Result<Self> {
        if (table.has(X) && table.has(Y)) || !(table.has(LAT) || table.has(LON)) {
            if table.is_called(X, "x") && could_be_degrees(table) {
                return Err(table.error("`x` and `y` look like degrees; call them `lon` and `lat`, or else `x_m` and `y_m`"));
            }
            return Ok(Frame::Metres);
        }
        table.require(&[LAT, LON])?;
        let points: Vec<[f64; 2]> = table.rows().map(degrees).collect::<Result<_>>()?;
        // The median is not drawn away by a bad fix, nor by the antimeridian.
        let [lat, lon] = [0, 1].map(|axis| {
            let mut values: Vec<f64> = points.iter().map(|point| point[axis]).collect();
            values.sort_by(f64::total_cmp);
            values.get(values.len() / 2).copied().unwrap_or_default()
        });
        Ok(Frame::Degrees { lat, lon })
    }

    /// Checks that a table gives its positions in this frame.
    pub(super) fn require(self, table: &Table) -> Result<()> {
        let (own, other, name) = match self {
            Frame::Metres => ([X, Y], [LAT, LON], "metres"),
            Frame::Degrees { .. } => ([LAT, LON], [X, Y], "latitude and longitude"),
        };
        if table.len() > 0 && !table.has(own[0]) && other.iter().all(|&it| table.has(it)) {
            return Err(table.error(format!("the stations are in {name}, so these must be too")));
        }
        table.require(&own)
    }

    pub(super) fn place(self, row: Row) -> Result<Place> {
        if self == Frame::Metres {
            let metres = |column| row.number(column, -MAX_COORDINATE_M, MAX_COORDINATE_M);
            return Ok(Place {
                x_m: metres(X)?,
                y_m: metres(Y)?,
            });
        }
        let [lat, lon] = degrees(row)?;
        self.metres(lat, lon).map_err(|why| row.error(LAT, why))
    }

    /// The place at a latitude and longitude near the fleet.
    pub fn metres(self, lat: f64, lon: f64) -> Result<Place, String> {
        let Frame::Degrees {
            lat: lat0,
            lon: lon0,
        } = self
        else {
            return Err("the stations are in metres".to_owned());
        };
        let [lat, lon, lat0, lon0] = [lat, lon, lat0, lon0].map(f64::to_radians);
        let (x_m, y_m, up_m) =
            map_3d::geodetic2enu(lat, lon, 0.0, lat0, lon0, 0.0, Ellipsoid::WGS84);
        let away_m = x_m.hypot(y_m).hypot(up_m);
        if away_m > MAX_FROM_ORIGIN_M {
            return Err(format!(
                "this is {:.0} km from the middle of the fleet, and the limit is {} km; \
                 is it a missing fix, or are latitude and longitude swapped?",
                away_m / 1e3,
                MAX_FROM_ORIGIN_M / 1e3
            ));
        }
        Ok(Place { x_m, y_m })
    }

    /// The latitude and longitude of a place, if the files gave any.
    pub fn degrees(self, place: Place) -> Option<(f64, f64)> {
        let Frame::Degrees { lat, lon } = self else {
            return None;
        };
        let (lat0, lon0) = (lat.to_radians(), lon.to_radians());
        let at = |up_m| {
            map_3d::enu2geodetic(
                place.x_m,
                place.y_m,
                up_m,
                lat0,
                lon0,
                0.0,
                Ellipsoid::WGS84,
            )
        };
        // The ground lies below the plane by the plane's height there.
        let (lat, lon, _) = at(-at(0.0).2);
        Some((lat.to_degrees(), lon.to_degrees()))
    }
}

fn degrees(row: Row) -> Result<[f64; 2]> {
    Ok([
        row.number(LAT, -90.0, 90.0)?,
        row.number(LON, -180.0, 180.0)?,
    ])
}

/// Map programs export longitude and latitude as `X` and `Y`. As metres, they would be one heap.
fn could_be_degrees(table: &Table) -> bool {
    let spans = [(X, 180.0), (Y, 90.0)].map(|(column, most)| {
        let values: Vec<f64> = table
            .rows()
            .map(|row| row.number(column, -most, most).ok())
            .collect::<Option<_>>()?;
        let low = values.iter().copied().reduce(f64::min)?;
        Some(values.into_iter().fold(low, f64::max) - low)
    });
    matches!(spans, [Some(x), Some(y)] if x.max(y) > 0.0 && x.max(y) < 5.0)
}
