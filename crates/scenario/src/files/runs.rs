//! Which rows of a table make one line or outline, and which point is no part of it.

use std::collections::HashSet;

use anyhow::Result;
use quiet_mesh_core::Place;

use super::frame::{Frame, LINE};
use super::roster::label;
use super::table::{Column, Row, Table};
use super::text::quote;
use crate::Station;

/// A spike is longer than this many ranges.
pub(super) const LEAST_SPIKE: f64 = 4.0;
/// It is also this many times as long as it is wide, and as the shape's short steps.
const SPIKE_RATIO: f64 = 5.0;

pub(super) type Run<'a> = Vec<(Row<'a>, Place)>;

/// The rows of each shape, which `column` tells apart. A shape has `fewest` points or more.
pub(super) fn of<'a>(
    table: &'a Table,
    places: Vec<Place>,
    column: Column,
    fewest: usize,
) -> Result<Vec<Run<'a>>> {
    let tells_apart = |cells: &[&str]| {
        let runs = Vec::from_iter(cells.chunk_by(|a, b| a == b));
        let names = HashSet::<&str>::from_iter(cells.iter().copied());
        cells.len() == table.len()
            && runs.len() == names.len()
            && runs.len() > 1
            && runs.iter().all(|it| it.len() >= fewest)
    };
    let mut unread = table.unread().filter(|_| !table.has(column));
    if let Some((heading, _)) = unread.find(|it| tells_apart(&it.1)) {
        return Err(table.error(format!(
            "the column {} seems to tell shapes apart; rename it `{}`, or `notes` if they are one",
            quote(heading),
            LINE.name()
        )));
    }
    let rows: Run = table.rows().zip(places).collect();
    let mut seen = HashSet::new();
    let run = |rows: &[(Row<'a>, Place)]| {
        let (first, name) = (rows[0].0, rows[0].0.text(column));
        let again = format!(
            "{} came before; keep each line's points together, under one spelling",
            quote(name)
        );
        match seen.insert(label(name).to_lowercase()) {
            true => Ok(rows.to_vec()),
            false => Err(first.error(column, again)),
        }
    };
    rows.chunk_by(|a, b| label(a.0.text(column)) == label(b.0.text(column)))
        .map(run)
        .collect()
}

/// Refuses a point to which a shape darts out and from which it comes straight back, unless a
/// station stands there.
pub(super) fn check_spikes(
    points: &[(Row, Place)],
    stations: &[Station],
    frame: Frame,
) -> Result<()> {
    let range_m = frame.range_m;
    let mut steps_m = Vec::from_iter(points.windows(2).map(|it| it[0].1.distance(it[1].1)));
    steps_m.sort_by(f64::total_cmp);
    for three in points.windows(3) {
        let [(_, from), (row, tip), (_, to)] = [three[0], three[1], three[2]];
        let out_m = tip.distance(from).min(tip.distance(to));
        let usual_m = from.distance(to).max(steps_m[steps_m.len() / 4]);
        let is_there = |it: &Station| it.place.distance(tip) < 2.0 * range_m;
        if out_m > (LEAST_SPIKE * range_m).max(SPIKE_RATIO * usual_m)
            && !stations.iter().any(is_there)
        {
            return Err(row.fault(format!(
                "the shape goes {:.1} km out to {} and straight back, so that looks like a stray point; \
                 correct it, or if it is right add a point on the way there",
                out_m / 1e3,
                frame.locate(tip)
            )));
        }
    }
    Ok(())
}
