//! Which rows of a table make one line or outline, and which point is no part of it.

use std::collections::HashSet;

use anyhow::{Result, bail};
use quiet_mesh_core::Place;

use super::frame::Frame;
use crate::Station;
use crate::files::table::{Column, Row, Table};
use crate::files::text::numbers::{label, median};
use crate::files::text::{is_among, quote, words};

/// A spike is longer than this many ranges.
pub const LEAST_SPIKE: f64 = 4.0;
/// It is also this many times as long as it is wide, and as the shape's short steps.
const SPIKE_RATIO: f64 = 5.0;
/// A step is suspect if it is this many times as long as others.
pub const LONG_STEP: f64 = 15.0;
const HEIGHTS: &str = "elevation elev ele altitude alt height depth z";

pub type Run<'a> = Vec<(Row<'a>, Place)>;

/// The rows of each shape, which `column` tells apart. A shape has `fewest` points or more.
pub fn of(
    table: &Table,
    places: Vec<Place>,
    column: Column,
    fewest: usize,
) -> Result<Vec<Run<'_>>> {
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
        let heading = quote(heading);
        bail!(
            "{table}: the column {heading} seems to tell shapes apart; rename it `line`, or `notes` if they are one"
        );
    }
    let rows: Run = table.rows().zip(places).collect();
    let (mut runs, mut seen) = (Vec::new(), HashSet::new());
    for run in rows.chunk_by(|a, b| label(a.0.text(column)) == label(b.0.text(column))) {
        let name = run[0].0.text(column);
        if !seen.insert(label(name).to_lowercase()) {
            let (cell, name) = (run[0].0.at(column), quote(name));
            bail!(
                "{cell}: {name} came before; keep each line's points together, under one spelling"
            );
        }
        runs.push(run.to_vec());
    }
    Ok(runs)
}

/// Heights that are rounded come in blocks, as the names of shapes do.
fn is_height(heading: &str, cells: &[&str]) -> bool {
    let is_number =
        |it: &&str| it.starts_with(|it: char| it.is_ascii_digit() || "+-.".contains(it));
    words(heading).any(|it| is_among(&it, HEIGHTS)) && cells.iter().all(is_number)
}

/// The ends of a line that lie far beyond the point before them, with no station out there. Each
/// is given with that point, by their indices.
pub fn far_ends(line: &[Place], stations: &[Station], range_m: f64) -> Vec<[usize; 2]> {
    let Some(last) = Some(line.len() - 1).filter(|&it| it > 1) else {
        return Vec::new();
    };
    let usual_m = median(line.windows(2).map(|it| it[0].distance(it[1])).collect());
    let is_far = |end: &[usize; 3]| {
        let [tip, from, before] = end.map(|it| line[it]);
        let out_m = tip.distance(from);
        let least_m = (LEAST_SPIKE * range_m).max(LONG_STEP * usual_m.max(from.distance(before)));
        out_m > least_m && is_deserted(tip, out_m / 2.0, stations)
    };
    let ends = [[0, 1, 2], [last, last - 1, last - 2]].into_iter();
    ends.filter(is_far).map(|it| [it[0], it[1]]).collect()
}

/// Refuses any of the [`far_ends`] of the `lines`, unless another of them passes it.
pub fn check_ends(lines: &[Run], stations: &[Station], frame: Frame) -> Result<()> {
    for line in lines {
        let places = Vec::from_iter(line.iter().map(|it| it.1));
        for end in far_ends(&places, stations, frame.range_m) {
            let [(row, tip), (_, from)] = end.map(|it| line[it]);
            let mut others = lines.iter().filter(|it| !std::ptr::eq(*it, line)).flatten();
            if others.all(|it| it.1.distance(tip) > frame.range_m) {
                return stray(row, tip, tip.distance(from), "in its last step", frame);
            }
        }
    }
    Ok(())
}

fn stray(row: Row, tip: Place, out_m: f64, how: &str, frame: Frame) -> Result<()> {
    let (km, tip) = (out_m / 1e3, frame.locate(tip));
    bail!(
        "{row}: the shape goes {km:.1} km out to {tip} {how}, so that looks like a stray point; \
         correct it, or if it is right add a point half way there"
    )
}

fn is_deserted(place: Place, within_m: f64, stations: &[Station]) -> bool {
    (stations.iter()).all(|it| it.place.distance(place) >= within_m)
}

/// Refuses a point to which a shape darts out and from which it comes straight back, unless a
/// station stands there.
pub fn check_spikes(points: &[(Row, Place)], stations: &[Station], frame: Frame) -> Result<()> {
    let range_m = frame.range_m;
    let mut steps_m = Vec::from_iter(points.windows(2).map(|it| it[0].1.distance(it[1].1)));
    steps_m.sort_by(f64::total_cmp);
    for three in points.windows(3) {
        let [(_, from), (row, tip), (_, to)] = [three[0], three[1], three[2]];
        let out_m = tip.distance(from).min(tip.distance(to));
        let usual_m = from.distance(to).max(steps_m[steps_m.len() / 4]);
        let least_m = (LEAST_SPIKE * range_m).max(SPIKE_RATIO * usual_m);
        if out_m > least_m && is_deserted(tip, 2.0 * range_m, stations) {
            return stray(row, tip, out_m, "and straight back", frame);
        }
    }
    Ok(())
}
