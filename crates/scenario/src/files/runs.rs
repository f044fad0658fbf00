//! Which rows of a table make one line or outline, and which point is no part of it.

use std::collections::HashSet;

use anyhow::{Error, Result};
use quiet_mesh_core::Place;

use super::frame::{Frame, LINE, median};
use super::roster::label;
use super::table::{Column, Row, Table};
use super::text::{fold, quote};
use crate::Station;

/// A spike is longer than this many ranges.
pub(super) const LEAST_SPIKE: f64 = 4.0;
/// It is also this many times as long as it is wide, and as the shape's short steps.
const SPIKE_RATIO: f64 = 5.0;
/// A step is suspect if it is this many times as long as others.
pub(super) const LONG_STEP: f64 = 15.0;
const HEIGHTS: [&str; 8] = [
    "elevation",
    "elev",
    "ele",
    "altitude",
    "alt",
    "height",
    "depth",
    "z",
];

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
    let mut unread = (table.unread()).filter(|it| !table.has(column) && !is_height(it.0, &it.1));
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

/// Heights that are rounded come in blocks, as the names of shapes do.
fn is_height(heading: &str, cells: &[&str]) -> bool {
    let is_number =
        |it: &&str| it.starts_with(|it: char| it.is_ascii_digit() || "+-.".contains(it));
    let mut words = heading.split(|it: char| !it.is_alphabetic());
    words.any(|word| HEIGHTS.contains(&fold(word).as_str())) && cells.iter().all(is_number)
}

/// The ends of a line that lie far beyond the point before them, with no station out there. Each
/// is given with that point, by their indices.
pub(super) fn far_ends(line: &[Place], stations: &[Station], range_m: f64) -> Vec<[usize; 2]> {
    let Some(last) = Some(line.len() - 1).filter(|&it| it > 1) else {
        return Vec::new();
    };
    let usual_m = median(line.windows(2).map(|it| it[0].distance(it[1])).collect());
    let is_far = |end: &[usize; 3]| {
        let [tip, from, before] = end.map(|it| line[it]);
        let out_m = tip.distance(from);
        out_m > (LEAST_SPIKE * range_m).max(LONG_STEP * usual_m.max(from.distance(before)))
            && !stations
                .iter()
                .any(|it| it.place.distance(tip) < out_m / 2.0)
    };
    let ends = [[0, 1, 2], [last, last - 1, last - 2]].into_iter();
    ends.filter(is_far).map(|it| [it[0], it[1]]).collect()
}

/// Refuses any of the [`far_ends`] of the `lines`, unless another of them passes it.
pub(super) fn check_ends(lines: &[Run], stations: &[Station], frame: Frame) -> Result<()> {
    for line in lines {
        let places = Vec::from_iter(line.iter().map(|it| it.1));
        for end in far_ends(&places, stations, frame.range_m) {
            let [(row, tip), (_, from)] = end.map(|it| line[it]);
            let mut others = lines.iter().filter(|it| !std::ptr::eq(*it, line)).flatten();
            if others.all(|it| it.1.distance(tip) > frame.range_m) {
                return Err(stray(
                    row,
                    tip,
                    tip.distance(from),
                    "in its last step",
                    frame,
                ));
            }
        }
    }
    Ok(())
}

fn stray(row: Row, tip: Place, out_m: f64, how: &str, frame: Frame) -> Error {
    row.fault(format!(
        "the shape goes {:.1} km out to {} {how}, so that looks like a stray point; \
         correct it, or if it is right add a point half way there",
        out_m / 1e3,
        frame.locate(tip)
    ))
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
            return Err(stray(row, tip, out_m, "and straight back", frame));
        }
    }
    Ok(())
}
