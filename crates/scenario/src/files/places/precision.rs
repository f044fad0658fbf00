//! Whether a survey is as fine as its fence needs: by its receiver's notes, and by its rounding.

use anyhow::{Result, bail};
use quiet_mesh_core::{Origin, Place};

use super::degrees::{gives_degrees, lat_lon};
use super::twice::{DEGREE_M, SLACK_M, last_digit};
use crate::files::table::columns::{LAT, LON};
use crate::files::table::notes::Note;
use crate::files::table::{Column, Row, Table};
use crate::files::text::numbers::median;
use crate::files::text::quote;

/// What degrees are rounded to: decimals of a degree, of a minute and of a second.
const ROUNDINGS: [f64; 3] = [1.0, 1.0 / 60.0, 1.0 / 3600.0];
/// Degrees were rounded if luck puts so many of them on round numbers less often than this.
const LUCK: f64 = 1e-3;

/// Refuses a position that its receiver did not trust to `bound_m`.
pub fn check_fixes(table: &Table, bound_m: f64) -> Result<()> {
    for (at, heading) in table.other_headings() {
        let is_poor =
            |note: Note, row: Row| note.is_poor(heading, row.cell(at), bound_m.max(SLACK_M));
        if let Some(note) = Note::under(heading)
            && let Some(row) = table.rows().find(|&it| is_poor(note, it))
        {
            let [cell, heading] = [row.cell(at), heading].map(quote);
            bail!(
                "{row}: {cell} under {heading} says that this position may be over the {bound_m} m out \
                 that the fence allows for; survey this relay again"
            );
        }
    }
    Ok(())
}

/// Refuses `places` that are read from degrees whose rounding alone can put them over `bound_m` out.
/// The place that a row `had` in the plan may be round by design.
pub fn check_rounding(
    table: &Table,
    (places, had): (&[Place], &[Option<Place>]),
    origin: Origin,
    bound_m: f64,
) -> Result<()> {
    let rows = (table.rows().zip(places.iter().zip(had))).filter(|it| gives_degrees(&it.0));
    let column = |axis| Vec::from_iter(rows.clone().map(|(row, _)| Angle::of(row, axis)));
    let usual = [LAT, LON].map(|axis| usual_step(&column(axis)));
    let pair = |row| {
        [(LAT, usual[0]), (LON, usual[1])].map(|(axis, last_digit)| Angle {
            last_digit,
            ..Angle::of(row, axis)
        })
    };
    let is_new = |place, had: &Option<Place>| had.is_none_or(|it| it.distance(place) > SLACK_M);
    let surveyed = rows.clone().filter(|(_, it)| is_new(*it.0, it.1));
    let odd = odd_steps(&Vec::from_iter(surveyed.map(|it| pair(it.0))), usual);
    for (row, (&place, had)) in rows.clone() {
        let is_own = |&step: &f64| is_new(place, had) && are_multiples(&pair(row), step);
        let own = odd.iter().copied().filter(is_own).fold(0.0, f64::max);
        let steps = [(LAT, usual[0]), (LON, usual[1])]
            .map(|(axis, usual)| Angle::of(row, axis).step(usual));
        let [north_m, east_m] = steps.map(|it| DEGREE_M * it.max(own) / 2.0);
        let off_m = north_m.hypot(east_m * origin.lat.to_radians().cos());
        let [lat, lon] = lat_lon(row)?;
        if off_m > bound_m.max(SLACK_M) && origin.place(lat, lon).is_ok_and(|it| it == place) {
            let cell = row.at(LAT);
            bail!(
                "{cell}: degrees that were rounded to so few decimals can be {off_m:.1} m out, and the fence allows for {bound_m} m; \
                 export the survey from its receiver again with 7 decimals, or state a larger --survey-error"
            );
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

fn are_multiples(pair: &[Angle; 2], step: f64) -> bool {
    pair.iter().all(|it| it.is_multiple(step))
}

fn steps() -> impl Iterator<Item = f64> {
    let decimals = |unit: f64| (0..7).map(move |count| unit / 10_f64.powi(count));
    ROUNDINGS.into_iter().flat_map(decimals)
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
    let coarser = steps().filter(|&it| it > 9.0 * written);
    coarser.filter(is_usual).fold(written, f64::max)
}

/// What some rows were rounded to, where the others have the `usual` steps.
fn odd_steps(rows: &[[Angle; 2]], usual: [f64; 2]) -> Vec<f64> {
    let count = |step| rows.iter().filter(|it| are_multiples(it, step)).count();
    let tries = (ROUNDINGS.len() * rows.len()) as f64;
    let is_odd = |&step: &f64| {
        let chance: f64 = usual.iter().map(|it| it.max(2e-9) / step).product();
        // Of many rows with one decimal more, a few end in zeros by luck.
        tries * chance < LUCK && 2 * count(step) > count(step / 10.0)
    };
    steps().filter(is_odd).collect()
}
