//! The units in which files give positions.

use anyhow::{Result, bail};
use quiet_mesh_core::{Origin, Place};

use super::degrees::{
    check_columns, gives_degrees, has_degrees, lat_lon, middle_in_degrees, x_and_y_are_degrees,
};
use super::twice;
use super::units::{self, Unit};
use crate::files::table::columns::{LAT, X, Y};
use crate::files::table::{Row, Table};
use crate::files::text::feet::FOOT_M;
use crate::files::text::numbers::median;
use crate::geometry::place;
use crate::graph::Graph;
use crate::{Located, Mesh};

/// Room for any national grid.
const MAX_COORDINATE_M: f64 = 1e8;
/// Positions are in some other unit if most have another within this share of a range.
const HEAP_SPACING: f64 = 0.01;
const HEAP_SAMPLES: usize = 101;
/// No rovers are so small that they park closer.
const LEAST_SPACING_M: f64 = 0.3;
pub const MISSING_FIX_M: f64 = 500_000.0;

/// How a scenario's files may give positions.
#[derive(Clone, Copy, Debug)]
pub struct Frame {
    /// What lets them give degrees.
    pub origin: Option<Origin>,
    /// Metres mean nothing beside an origin that the user never saw.
    pub takes_metres: bool,
    /// That of the stations' positions. Degrees leave no doubt, and count as metres.
    pub unit: Unit,
    pub range_m: f64,
}

impl Frame {
    /// The frame of a table of stations. Unless the scenario states an origin, degrees are laid on
    /// the plane that touches the Earth at the middle of the `ground`, or with none at the median
    /// station. The fence's slots are sensitive to the plane, and must not follow the rovers.
    pub fn of(
        table: &Table,
        stated: Option<Origin>,
        ground: impl FnOnce() -> Result<Option<Origin>>,
        range_m: f64,
    ) -> Result<Self> {
        let mut frame = Frame {
            origin: stated,
            takes_metres: true,
            unit: match table.rows().all(|it| gives_degrees(&it)) {
                true => Unit::Metres,
                false => Unit::of(table, &[X, Y]),
            },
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
    pub fn places(self, table: &Table) -> Result<Vec<Place>> {
        self.places_after(table, &[])
    }

    /// As [`Self::places`], where degrees may correct the place that each row `had`.
    pub fn places_after(self, table: &Table, had: &[Option<Place>]) -> Result<Vec<Place>> {
        let has_metres = table.has(X) || table.has(Y);
        match self.origin {
            Some(origin) if has_degrees(table) || !(has_metres || self.takes_metres) => {
                let places = by_degrees(table, (origin, self.takes_metres), had)?;
                if !table.rows().all(|it| gives_degrees(&it)) {
                    units::check(table, "positions", &[X, Y], self.unit)?;
                }
                Ok(places)
            }
            None if has_degrees(table) && !has_metres => bail!(
                "{table}: the stations are in metres, so these must be too, unless scenario.toml has an `origin`"
            ),
            None if has_degrees(table) => {
                by_degrees(table, (middle_in_degrees(table)?, false), had)?;
                self.metres(table)
            }
            _ if !self.takes_metres && table.len() > 0 => {
                bail!("{table}: the stations have latitude and longitude, so these must too")
            }
            _ => self.metres(table),
        }
    }

    fn metres(self, table: &Table) -> Result<Vec<Place>> {
        table.require(&[X, Y])?;
        units::check(table, "positions", &[X, Y], self.unit)?;
        let places: Vec<Place> = table.rows().map(in_metres).collect::<Result<_>>()?;
        if let Some(row) = missing_fix(&places).and_then(|at| table.rows().nth(at)) {
            let cell = row.at(X);
            bail!("{cell}: 0, 0 is over 500 km from all the others; is it a missing fix?");
        }
        if !table.has_unit(X) && self.heap_spacing_m(&places).is_some() {
            bail!(
                "{table}: as metres these positions are one heap, so they look like degrees or kilometres; \
                 call the columns `lon` and `lat`, or give metres in `x_m` and `y_m`"
            );
        }
        Ok(places)
    }

    /// Refuses stations that stand as no fleet does, and would in another unit.
    pub fn check_units(self, table: &Table, places: &[Place]) -> Result<()> {
        let (file, all) = (&table.file, places.len());
        let is_crowded = |from: &&Place| {
            let is_close = |to: &Place| to != *from && to.distance(**from) < LEAST_SPACING_M;
            places.iter().any(is_close)
        };
        if let Some(spacing_m) = self.heap_spacing_m(places) {
            // One pair may be parked together, and have fixes that are nearer still.
            let mut crowded = places.iter().filter(is_crowded);
            if spacing_m < LEAST_SPACING_M && self.origin.is_none() && crowded.nth(2).is_some() {
                bail!(
                    "{table}: most stations are under {LEAST_SPACING_M} m from another, so these look like degrees or kilometres; give metres"
                );
            }
            file.warn("most stations are under a hundredth of the range from another; are the units right?");
        }
        if self.unit == Unit::Unnamed {
            let advice = units::advice(&[X, Y]);
            let joined = |range_m| Graph::new(Mesh::of(places, range_m).hearers()).parts()[0].len();
            if 10 * joined(self.range_m) < 9 * all && joined(self.range_m / FOOT_M) == all {
                bail!(
                    "{table}: as metres these stations are out of each other's range, and as feet they are one mesh; {advice}"
                );
            }
        }
        let spot = middle(places);
        let count = places.iter().filter(|&&it| it == spot).count();
        if count > 1 && 2 * count > all {
            file.warn(format!("{count} of {all} stations share one position; did they have a fix, or were the positions rounded?"));
        }
        Ok(())
    }

    /// How far apart most places are, if they lie as close as degrees or kilometres would. A few
    /// bad fixes change nothing.
    fn heap_spacing_m(self, places: &[Place]) -> Option<f64> {
        let nearest_m = |from: &Place| {
            let gaps_m = places.iter().map(|to| to.distance(*from));
            gaps_m.filter(|&it| it > 0.0).fold(f64::INFINITY, f64::min)
        };
        let sample = places.iter().step_by(places.len() / HEAP_SAMPLES + 1);
        let spacing_m = median(sample.map(nearest_m).collect());
        let middle = middle(places);
        let spread_m = median(places.iter().map(|it| it.distance(middle)).collect());
        (places.len() > 1 && spacing_m < HEAP_SPACING * self.range_m && spread_m < self.range_m)
            .then_some(spacing_m)
    }

    pub fn locate(self, place: Place) -> Located {
        Located::new(place, self.origin)
    }
}

fn in_metres(row: Row) -> Result<Place> {
    let metres = |column| row.number(column, -MAX_COORDINATE_M, MAX_COORDINATE_M);
    Ok(place([metres(X)?, metres(Y)?]))
}

/// Beside an origin that is stated, a row with no degrees may give metres.
fn by_degrees(
    table: &Table,
    (origin, is_stated): (Origin, bool),
    had: &[Option<Place>],
) -> Result<Vec<Place>> {
    check_columns(table)?;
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
    twice::reconcile(table, &mut places, (origin, is_stated), had)?;
    Ok(places)
}

fn middle(places: &[Place]) -> Place {
    let along = |axis: fn(&Place) -> f64| median(places.iter().map(axis).collect());
    place([along(|it| it.x_m), along(|it| it.y_m)])
}

/// Where a map's grid has its 0, 0 among places that are all far from there.
fn missing_fix(places: &[Place]) -> Option<usize> {
    let out_m = |place: &Place| place.x_m.hypot(place.y_m);
    let others_m = places.iter().map(out_m).filter(|&it| it > 0.0);
    let nearest_m = others_m.reduce(f64::min)?;
    let at = places.iter().position(|it| out_m(it) == 0.0);
    at.filter(|_| nearest_m > MISSING_FIX_M)
}
