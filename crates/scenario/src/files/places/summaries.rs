//! The rows that a spreadsheet adds to a table of positions, which would be taken for stations.

use anyhow::{Result, bail};

use crate::files::table::columns::{LAT, LON, NAME, X, Y};
use crate::files::table::{Column, Row, Table};
use crate::files::text::{fold, is_among, numbers, quote};

const WORDS: &str = "total totals subtotal sum average avg mean median stdev count";
/// People are called these too, so their numbers must bear them out.
const EXTREME_WORDS: &str = "min max minimum maximum";
/// How many rows at each end of a table may sum up the others.
const END_ROWS: usize = 8;
/// Among fewer rows, one is the sum or the mean of the others by chance.
const FEWEST_ROWS: usize = 5;

/// Refuses a row that sums up the others. Its name gives it away, or in any language its numbers do.
pub fn check(table: &Table, id: Column) -> Result<()> {
    let rows: Vec<Row> = table.rows().collect();
    let points = |axes: [Column; 2]| {
        let number = |row: Row, axis| row.number(axis, f64::MIN, f64::MAX).ok();
        let point = |&row: &Row| Some([number(row, axes[0])?, number(row, axes[1])?]);
        rows.iter().map(point).collect::<Option<Vec<_>>>()
    };
    // Both tolerances are about a metre.
    let in_degrees = points([LAT, LON]).map(|it| (it, 1e-5));
    let (points, tolerance) = in_degrees
        .or_else(|| Some((points([X, Y])?, 1.0)))
        .unwrap_or_default();
    let column = |row: Row| if row.text(NAME).is_empty() { id } else { NAME };
    let has_digit = |row: Row| row.text(column(row)).bytes().any(|it| it.is_ascii_digit());
    let most_have_digits = 2 * rows.iter().filter(|&&it| has_digit(it)).count() > rows.len();

    for (at, &row) in rows.iter().enumerate() {
        let number = numbers::id(row.text(id));
        if number.is_some_and(|it| it as usize <= rows.len()) {
            continue;
        }
        let is_called = |words| {
            let last = [NAME, id].map(|it| row.text(it).split_whitespace().next_back());
            last.iter().flatten().any(|it| is_among(&fold(it), words))
        };
        let sums_up = |others: &[[f64; 2]]| {
            let is = |of: fn(Vec<f64>) -> f64| {
                let along = |axis: usize| of(others.iter().map(|it| it[axis]).collect());
                (0..2).all(|axis| (along(axis) - points[at][axis]).abs() <= tolerance)
            };
            // The corner of a grid is a least or a greatest too, but is named like the rest.
            let may_be_extreme = is_called(EXTREME_WORDS) || (most_have_digits && !has_digit(row));
            let is_extreme = is(|it| it.into_iter().fold(f64::MAX, f64::min))
                || is(|it| it.into_iter().fold(f64::MIN, f64::max));
            let may_be_total = others.len() >= FEWEST_ROWS
                && !others.contains(&points[at])
                && (!has_digit(row) || number.is_some() && at + 1 == rows.len());
            let is_total =
                is(|it| it.iter().sum()) || is(|it| it.iter().sum::<f64>() / it.len() as f64);
            others.len() > 1 && (may_be_extreme && is_extreme || may_be_total && is_total)
        };
        let is_measured = at < points.len()
            && (at + END_ROWS >= rows.len() && sums_up(&points[..at])
                || at < END_ROWS && sums_up(&points[at + 1..]));
        if is_called(WORDS) || is_measured {
            let name = quote(row.text(column(row)));
            let cell = row.at(column(row));
            bail!(
                "{cell}: {name} looks like a row of totals, extremes or averages; remove each such row, or give a real station an `id`"
            );
        }
    }
    Ok(())
}
