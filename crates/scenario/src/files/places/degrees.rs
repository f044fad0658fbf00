//! A row's latitude and longitude.

use anyhow::{Result, bail};
use quiet_mesh_core::Origin;

use crate::files::table::columns::{EAST_WEST, LAT, LON, NORTH_SOUTH, X, Y};
use crate::files::table::{Row, Table};
use crate::files::text::numbers::median;
use crate::files::text::quote;

const NORTH_OR_SOUTH: &[(&str, f64)] = &[("N", 1.0), ("S", -1.0), ("north", 1.0), ("south", -1.0)];
const EAST_OR_WEST: &[(&str, f64)] = &[("E", 1.0), ("W", -1.0), ("east", 1.0), ("west", -1.0)];
/// What lies this far from all else is in another frame, or has a slip in a leading digit.
pub const FAR_M: f64 = 20_000.0;
/// No fleet stands further from its origin.
const WIDEST_M: f64 = 100_000.0;

pub fn has_degrees(table: &Table) -> bool {
    table.rows().any(|row| gives_degrees(&row))
}

pub fn gives_degrees(row: &Row) -> bool {
    !row.text(LAT).is_empty() || !row.text(LON).is_empty()
}

/// A map program calls its degrees X and Y. Metres could pass for them only on a few square metres.
pub fn x_and_y_are_degrees(row: Row, origin: Origin) -> bool {
    let [lon, lat] = [X, Y].map(|it| row.number(it, -180.0, 180.0).ok());
    let place = lat
        .zip(lon)
        .and_then(|(lat, lon)| origin.place(lat, lon).ok());
    place.is_some_and(|it| it.x_m.hypot(it.y_m) < WIDEST_M)
}

/// The median is not drawn away by a bad fix, nor by the antimeridian.
pub fn middle_in_degrees(table: &Table) -> Result<Origin> {
    check_columns(table)?;
    let points: Vec<[f64; 2]> = table.rows().map(lat_lon).collect::<Result<_>>()?;
    let [lat, lon] = [0, 1].map(|axis| median(points.iter().map(|point| point[axis]).collect()));
    Ok(Origin { lat, lon })
}

/// Refuses unsigned degrees beside a column of hemispheres under a heading that is not known. It
/// may as well tell a river's banks apart, so it cannot simply be read.
pub fn check_columns(table: &Table) -> Result<()> {
    table.require(&[LAT, LON])?;
    for (degrees, column, words) in [
        (LAT, NORTH_SOUTH, NORTH_OR_SOUTH),
        (LON, EAST_WEST, EAST_OR_WEST),
    ] {
        let side = |text: &&str| words.iter().find(|it| it.0.eq_ignore_ascii_case(text));
        let flips = |cells: &[&str]| {
            let sides: Option<Vec<_>> = cells.iter().map(side).collect();
            sides.is_some_and(|all| all.iter().any(|it| it.1 < 0.0))
        };
        let is_signed = table.texts(degrees).any(|it| it.starts_with(['-', '−']));
        let is_open = !is_signed && !table.has(column);
        if let Some((heading, _)) = table.unread().find(|it| is_open && flips(&it.1)) {
            let (heading, name) = (quote(heading), column.name);
            bail!(
                "{table}: the column {heading} seems to give the hemisphere; rename it `{name}`, or `notes` to have it skipped"
            );
        }
    }
    Ok(())
}

pub fn lat_lon(row: Row) -> Result<[f64; 2]> {
    if row.number(LAT, f64::MIN, f64::MAX)?.abs() > 360.0 {
        let advice = "this is not degrees, but perhaps projected metres, NMEA's ddmm.mm or degrees times 1e7; \
                      export decimal degrees in WGS 84 (EPSG:4326)";
        return Err(row.error(LAT, advice));
    }
    let has_hemisphere = [NORTH_SOUTH, EAST_WEST].map(|it| row.text(it)) != [""; 2];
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
