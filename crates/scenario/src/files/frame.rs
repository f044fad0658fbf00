//! The units in which files give positions.

use std::fmt;

use anyhow::Result;
use quiet_mesh_core::{Origin, Place};
use serde::Serialize;

use super::sources;
use super::table::{Column, Row, Table};
use super::text::quote;

pub(super) const X: Column = Column::decimal(&["x_m", "x", "easting", "easting_m", "east_m"]);
pub(super) const Y: Column = Column::decimal(&["y_m", "y", "northing", "northing_m", "north_m"]);
pub(super) const LAT: Column =
    Column::decimal(&["lat", "latitude", "lat_deg", "latitude_deg"]).with_signs(&["latitude"]);
pub(super) const LON: Column = Column::decimal(&[
    "lon",
    "longitude",
    "lng",
    "long",
    "lon_deg",
    "longitude_deg",
]);
/// The hemispheres of degrees that have no sign.
pub(super) const NORTH_SOUTH: Column = Column::plain(&["north_south", "ns", "lat_ref"]);
pub(super) const EAST_WEST: Column = Column::plain(&["east_west", "ew", "lon_ref"]);
const NORTH_OR_SOUTH: &[(&str, f64)] = &[("N", 1.0), ("S", -1.0), ("north", 1.0), ("south", -1.0)];
const EAST_OR_WEST: &[(&str, f64)] = &[("E", 1.0), ("W", -1.0), ("east", 1.0), ("west", -1.0)];
pub(super) const PLACING: [Column; 6] = [X, Y, LAT, LON, NORTH_SOUTH, EAST_WEST];
/// The line that a point is on.
pub(super) const LINE: Column = Column::plain(&["line", "line_id", "branch"]);

/// Room for any national grid.
const MAX_COORDINATE_M: f64 = 1e8;
/// Positions are in some other unit if most have another within this share of a range.
const HEAP_SPACING: f64 = 0.01;
const HEAP_SAMPLES: usize = 101;
pub(super) const MISSING_FIX_M: f64 = 500_000.0;
/// What lies this far from all else is in another frame, or has a slip in a leading digit.
pub(super) const FAR_M: f64 = 20_000.0;
/// No fleet stands further from its origin.
const WIDEST_M: f64 = 100_000.0;

/// How a scenario's files may give positions.
#[derive(Clone, Copy, Debug)]
pub(super) struct Frame {
    /// What lets them give degrees.
    pub(super) origin: Option<Origin>,
    /// Metres mean nothing beside an origin that the user never saw.
    pub(super) takes_metres: bool,
    pub(super) range_m: f64,
}

impl Frame {
    /// The frame of a table of stations. Unless the scenario states an origin, degrees are laid on
    /// the plane that touches the Earth at the middle of the `ground`, or with none at the median
    /// station. The fence's slots are sensitive to the plane, and must not follow the rovers.
    pub(super) fn of(
        table: &Table,
        stated: Option<Origin>,
        ground: impl FnOnce() -> Result<Option<Origin>>,
        range_m: f64,
    ) -> Result<Self> {
        let mut frame = Frame {
            origin: stated,
            takes_metres: true,
            range_m,
        };
        if stated.is_some() || !has_degrees(table) {
            return Ok(frame);
        }
        let stations = middle_in_degrees(table)?;
        // A ground that is somewhere else is refused when it is read.
        let is_near = |it: &Origin| it.place(stations.lat, stations.lon).is_ok();
        frame.origin = Some(ground()?.filter(is_near).unwrap_or(stations));
        frame.takes_metres = false;
        Ok(frame)
    }

    /// Each row's place. Metres beside degrees must agree with them, but may be those of a map
    /// that stretches them.
    pub(super) fn places(self, table: &Table) -> Result<Vec<Place>> {
        self.places_after(table, &[])
    }

    /// As [`Self::places`], where degrees may correct the place that each row `had`.
    pub(super) fn places_after(self, table: &Table, had: &[Option<Place>]) -> Result<Vec<Place>> {
        let has_metres = table.has(X) || table.has(Y);
        match self.origin {
            Some(origin) if has_degrees(table) || !(has_metres || self.takes_metres) => {
                by_degrees(table, (origin, self.takes_metres), had)
            }
            None if has_degrees(table) && !has_metres => Err(table.error(
                "the stations are in metres, so these must be too, unless scenario.toml has an `origin`",
            )),
            None if has_degrees(table) => {
                by_degrees(table, (middle_in_degrees(table)?, false), had)?;
                self.metres(table)
            }
            _ if !self.takes_metres && table.len() > 0 => {
                Err(table.error("the stations have latitude and longitude, so these must too"))
            }
            _ => self.metres(table),
        }
    }

    fn metres(self, table: &Table) -> Result<Vec<Place>> {
        table.require(&[X, Y])?;
        if !(table.has_unit(X) && table.has_unit(Y)) && table.mentions_feet() {
            return Err(table.error(
                "the file speaks of feet, and its positions name no unit; \
                 call their columns `x_ft` and `y_ft`, or `x_m` and `y_m`",
            ));
        }
        let places: Vec<Place> = table.rows().map(in_metres).collect::<Result<_>>()?;
        if let Some(row) = missing_fix(&places).and_then(|at| table.rows().nth(at)) {
            return Err(row.error(
                X,
                "0, 0 is over 500 km from all the others; is it a missing fix?",
            ));
        }
        if !table.has_unit(X) && self.heap_spacing_m(&places).is_some() {
            return Err(table.error(
                "as metres these positions are one heap, so they look like degrees or kilometres; \
                 call the columns `lon` and `lat`, or give metres in `x_m` and `y_m`",
            ));
        }
        Ok(places)
    }

    /// How far apart most places are, if they lie as close as degrees or kilometres would. A few
    /// bad fixes change nothing.
    pub(super) fn heap_spacing_m(self, places: &[Place]) -> Option<f64> {
        let nearest_m = |from: &Place| {
            let distances = places.iter().map(|to| to.distance(*from));
            distances
                .filter(|&it| it > 0.0)
                .fold(f64::INFINITY, f64::min)
        };
        let sample = places.iter().step_by(places.len() / HEAP_SAMPLES + 1);
        let spacing_m = median(sample.map(nearest_m).collect());
        let middle = middle(places);
        let spread_m = median(places.iter().map(|it| it.distance(middle)).collect());
        (places.len() > 1 && spacing_m < HEAP_SPACING * self.range_m && spread_m < self.range_m)
            .then_some(spacing_m)
    }

    pub(super) fn locate(self, place: Place) -> Located {
        Located::new(place, self.origin)
    }
}

fn in_metres(row: Row) -> Result<Place> {
    let metres = |column| row.number(column, -MAX_COORDINATE_M, MAX_COORDINATE_M);
    Ok(Place {
        x_m: metres(X)?,
        y_m: metres(Y)?,
    })
}

/// Beside an origin that is stated, a row with no degrees may give metres.
fn by_degrees(
    table: &Table,
    (origin, is_stated): (Origin, bool),
    had: &[Option<Place>],
) -> Result<Vec<Place>> {
    table.require(&[LAT, LON])?;
    check_hemispheres(table)?;
    let has_units = table.has_unit(X) && table.has_unit(Y);
    let has_metres =
        is_stated && table.has(X) && table.has(Y) && (has_units || !table.mentions_feet());
    let place = |row: Row| {
        if has_metres && !gives_degrees(&row) && (has_units || !x_and_y_are_degrees(row, origin)) {
            return in_metres(row);
        }
        let [lat, lon] = lat_lon(row)?;
        origin.place(lat, lon).map_err(|why| row.error(LAT, why))
    };
    let mut places: Vec<Place> = table.rows().map(place).collect::<Result<_>>()?;
    sources::reconcile(table, &mut places, (origin, is_stated), had)?;
    Ok(places)
}

/// A map program calls its degrees X and Y. Metres could pass for them only on a few square metres.
pub(super) fn x_and_y_are_degrees(row: Row, origin: Origin) -> bool {
    let [lon, lat] = [X, Y].map(|it| row.number(it, -180.0, 180.0).ok());
    let place = lat
        .zip(lon)
        .and_then(|(lat, lon)| origin.place(lat, lon).ok());
    place.is_some_and(|it| it.x_m.hypot(it.y_m) < WIDEST_M)
}

/// The median is not drawn away by a bad fix, nor by the antimeridian.
pub(super) fn middle_in_degrees(table: &Table) -> Result<Origin> {
    table.require(&[LAT, LON])?;
    check_hemispheres(table)?;
    let points: Vec<[f64; 2]> = table.rows().map(lat_lon).collect::<Result<_>>()?;
    let [lat, lon] = [0, 1].map(|axis| median(points.iter().map(|point| point[axis]).collect()));
    Ok(Origin { lat, lon })
}

fn middle(places: &[Place]) -> Place {
    let along = |axis: fn(&Place) -> f64| median(places.iter().map(axis).collect());
    Place {
        x_m: along(|it| it.x_m),
        y_m: along(|it| it.y_m),
    }
}

/// How many places are exactly alike, if that is most of them.
pub(super) fn largest_pile(places: &[Place]) -> Option<usize> {
    let spot = middle(places);
    let count = places.iter().filter(|&&it| it == spot).count();
    (count > 1 && 2 * count > places.len()).then_some(count)
}

/// Where a map's grid has its 0, 0 among places that are all far from there.
fn missing_fix(places: &[Place]) -> Option<usize> {
    let out_m = |place: &Place| place.x_m.hypot(place.y_m);
    let nearest_m = places
        .iter()
        .map(out_m)
        .filter(|&it| it > 0.0)
        .reduce(f64::min)?;
    let at = places.iter().position(|it| out_m(it) == 0.0);
    at.filter(|_| nearest_m > MISSING_FIX_M)
}

pub(super) fn has_degrees(table: &Table) -> bool {
    table.rows().any(|row| gives_degrees(&row))
}

pub(super) fn gives_degrees(row: &Row) -> bool {
    !row.text(LAT).is_empty() || !row.text(LON).is_empty()
}

/// Refuses unsigned degrees beside a column of hemispheres under a heading that is not known. It
/// may as well tell a river's banks apart, so it cannot simply be read.
fn check_hemispheres(table: &Table) -> Result<()> {
    for (degrees, column, words) in [
        (LAT, NORTH_SOUTH, NORTH_OR_SOUTH),
        (LON, EAST_WEST, EAST_OR_WEST),
    ] {
        let sign = |text: &str| {
            words
                .iter()
                .find(|it| it.0.eq_ignore_ascii_case(text))
                .map(|it| it.1)
        };
        let is_signed = table
            .rows()
            .any(|row| row.text(degrees).starts_with(['-', '−']));
        let flips = |cells: &[&str]| {
            cells.iter().all(|it| sign(it).is_some())
                && cells.iter().any(|it| sign(it) == Some(-1.0))
        };
        if let Some((heading, _)) = table
            .unread()
            .find(|it| !is_signed && !table.has(column) && flips(&it.1))
        {
            return Err(table.error(format!(
                "the column {} seems to give the hemisphere; rename it `{}`, or `notes` to have it skipped",
                quote(heading),
                column.name()
            )));
        }
    }
    Ok(())
}

pub(super) fn lat_lon(row: Row) -> Result<[f64; 2]> {
    if row.number(LAT, f64::MIN, f64::MAX)?.abs() > 360.0 {
        let advice = "this is not degrees, but perhaps projected metres, NMEA's ddmm.mm or degrees times 1e7; \
                      export decimal degrees in WGS 84 (EPSG:4326)";
        return Err(row.error(LAT, advice));
    }
    let has_hemisphere = [NORTH_SOUTH, EAST_WEST]
        .iter()
        .any(|&it| !row.text(it).is_empty());
    let signed = |degrees, most: f64, hemisphere, words| {
        let value = row.number(degrees, -most, most)?;
        match row.optional(hemisphere, |it| row.keyword(it, words))? {
            Some(sign) if value < 0.0 && sign > 0.0 => {
                Err(row.error(hemisphere, format!("this contradicts the sign of {value}")))
            }
            None if has_hemisphere && value > 0.0 => {
                Err(row.error(hemisphere, "a row that gives one hemisphere must give both"))
            }
            sign => Ok(sign.map_or(value, |it| value.copysign(it))),
        }
    };
    Ok([
        signed(LAT, 90.0, NORTH_SOUTH, NORTH_OR_SOUTH)?,
        signed(LON, 180.0, EAST_WEST, EAST_OR_WEST)?,
    ])
}

pub(super) fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or_default()
}

/// The latitude and longitude of a place: the inverse of [`Origin::place`].
pub fn degrees(origin: Origin, Place { x_m, y_m }: Place) -> (f64, f64) {
    let (lat0, lon0) = (origin.lat.to_radians(), origin.lon.to_radians());
    let at = |up_m| map_3d::enu2geodetic(x_m, y_m, up_m, lat0, lon0, 0.0, map_3d::Ellipsoid::WGS84);
    // The ground lies below the plane by the plane's height there.
    let (lat, lon, _) = at(-at(0.0).2);
    (lat.to_degrees(), lon.to_degrees())
}

/// A place as a report gives it: in degrees too, if the scenario has an origin.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Located {
    /// Metres east.
    pub x_m: f64,
    /// Metres north.
    pub y_m: f64,
    /// Degrees north.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lat: Option<f64>,
    /// Degrees east.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lon: Option<f64>,
}

impl Located {
    /// A place on the plane that touches the Earth at `origin`.
    pub fn new(place: Place, origin: Option<Origin>) -> Self {
        let (lat, lon) = origin.map(|it| degrees(it, place)).unzip();
        Located {
            x_m: place.x_m,
            y_m: place.y_m,
            lat,
            lon,
        }
    }

    /// In metres alone.
    pub fn place(self) -> Place {
        Place {
            x_m: self.x_m,
            y_m: self.y_m,
        }
    }
}

impl fmt::Display for Located {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.lat.zip(self.lon) {
            Some((lat, lon)) => write!(f, "(lat {lat:.5}, lon {lon:.5})"),
            None => write!(f, "({:.0}, {:.0})", self.x_m, self.y_m),
        }
    }
}
