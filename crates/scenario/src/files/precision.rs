//! Whether a survey can be as good as its fence needs, by what the file itself shows.

use anyhow::Result;
use quiet_mesh_core::{Origin, Place};

use super::frame::{LAT, LON, gives_degrees, lat_lon, median};
use super::sources::{DEGREE_M, SLACK_M, last_digit};
use super::table::{Column, Row, Table};
use super::text::{fold, quote};

const FIX: Column = Column::plain(&["fix", "fix_type", "fix_quality", "fix_status", "gps_fix"]);
const SATELLITES: Column = Column::plain(&["sat", "sats", "satellites", "num_sats", "sats_used"]);
const HDOP: Column = Column::decimal(&["hdop"]);
const ACCURACY: Column = Column::decimal(&[
    "accuracy_m",
    "accuracy",
    "horizontal_accuracy",
    "horizontal_accuracy_m",
    "h_acc",
    "hrms",
    "eph",
]);
/// What a receiver notes of each fix. Any table of positions may have them.
pub(super) const QUALITIES: [Column; 4] = [FIX, SATELLITES, HDOP, ACCURACY];

/// Folded. A fix in two dimensions assumes a height, whose error moves it sideways.
const POOR_FIXES: [&str; 8] = [
    "none", "no", "nofix", "0", "false", "invalid", "2d", "2dfix",
];
const LEAST_SATELLITES: f64 = 4.0;
/// Above this, a fix is out by at least as many metres.
const FAIR_HDOP: f64 = 5.0;
/// What degrees are rounded to: decimals of a degree, of a minute and of a second.
const ROUNDINGS: [f64; 3] = [1.0, 1.0 / 60.0, 1.0 / 3600.0];
/// Degrees were rounded if luck puts so many of them on round numbers less often than this.
const LUCK: f64 = 1e-3;

/// Refuses a position that its receiver did not trust to `bound_m`.
pub(super) fn check_fixes(table: &Table, bound_m: f64) -> Result<()> {
    for row in table.rows() {
        let noted = |column| row.number(column, 0.0, f64::MAX).ok();
        let is_poor = [
            POOR_FIXES.contains(&fold(row.text(FIX)).as_str()),
            // Some programs write 0 for what they do not know.
            noted(SATELLITES).is_some_and(|it| it > 0.0 && it < LEAST_SATELLITES),
            noted(HDOP).is_some_and(|it| it > FAIR_HDOP.max(bound_m)),
            noted(ACCURACY).is_some_and(|it| it > bound_m.max(SLACK_M)),
        ];
        if let Some((column, _)) = QUALITIES.into_iter().zip(is_poor).find(|it| it.1) {
            return Err(row.error(column, format!(
                "{} says that this position may be over the {bound_m} m out that the fence allows for; \
                 survey this relay again",
                quote(row.text(column))
            )));
        }
    }
    Ok(())
}

/// Refuses `places` that are read from degrees whose rounding alone can put them over `bound_m` out.
pub(super) fn check_rounding(
    table: &Table,
    places: &[Place],
    origin: Origin,
    bound_m: f64,
) -> Result<()> {
    let rows = table.rows().zip(places).filter(|it| gives_degrees(&it.0));
    let column = |axis| Vec::from_iter(rows.clone().map(|(row, _)| Angle::of(row, axis)));
    let axes = [LAT, LON].map(|axis| (axis, usual_step(&column(axis))));
    for (row, &place) in rows.clone() {
        let [north_m, east_m] =
            axes.map(|(axis, usual)| DEGREE_M * Angle::of(row, axis).step(usual) / 2.0);
        let off_m = north_m.hypot(east_m * origin.lat.to_radians().cos());
        let [lat, lon] = lat_lon(row)?;
        if off_m > bound_m.max(SLACK_M) && origin.place(lat, lon).is_ok_and(|it| it == place) {
            return Err(row.error(LAT, format!(
                "degrees that were rounded to so few decimals can be {off_m:.1} m out, and the fence allows for {bound_m} m; \
                 export the survey from its receiver again with 7 decimals, or state a larger --survey-error"
            )));
        }
    }
    Ok(())
}

/// A latitude or longitude as it is written.
struct Angle {
    degrees: f64,
    last_digit: f64,
}

impl Angle {
    fn of(row: Row, axis: Column) -> Self {
        Angle {
            degrees: row.number(axis, f64::MIN, f64::MAX).unwrap_or_default(),
            last_digit: last_digit(row, [axis; 2]),
        }
    }

    /// How far writing can have moved it. The floor is for the noise of floating point.
    fn blur(&self) -> f64 {
        (self.last_digit / 2.0).max(1e-9)
    }

    fn is_multiple(&self, step: f64) -> bool {
        (self.degrees - (self.degrees / step).round() * step).abs() <= self.blur()
    }

    /// What it was rounded to, in a column that is mostly rounded to `usual`.
    fn step(&self, usual: f64) -> f64 {
        match self.is_multiple(usual) {
            true => usual,
            false => self.last_digit,
        }
    }
}

/// What most of a column was rounded to. Its digits do not show that: a cell may have lost its last
/// zeros, been padded with more, or been converted from whole seconds.
fn usual_step(column: &[Angle]) -> f64 {
    let written = median(column.iter().map(|it| it.last_digit).collect());
    let is_usual = |&step: &f64| {
        let round = Vec::from_iter(column.iter().filter(|it| it.is_multiple(step)));
        let chance = |it: &&Angle| (2.0 * it.blur().min(written / 2.0).max(1e-9) / step).min(1.0);
        4 * round.len() >= 3 * column.len() && round.iter().map(chance).product::<f64>() < LUCK
    };
    let decimals = |unit: f64| (0..7).map(move |count| unit / 10_f64.powi(count));
    let steps = ROUNDINGS.into_iter().flat_map(decimals);
    steps
        .filter(|&it| it > 9.0 * written)
        .filter(is_usual)
        .fold(written, f64::max)
}
