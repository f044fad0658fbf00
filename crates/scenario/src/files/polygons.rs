//! The outlines of areas, and of what is to be kept out of.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};
use geo::line_intersection::LineIntersection;
use geo::sweep::Intersections;
use geo::{Area, BooleanOps, Distance, Euclidean, MultiPoint, MultiPolygon, Polygon, Validation};
use quiet_mesh_core::Place;
use rayon::prelude::*;

use super::formats::{self, Shapes};
use super::places::degrees::FAR_M;
use super::places::frame::Frame;
use super::places::runs::{self, Run};
use super::table::columns::{ID, LINE, NAME};
use super::table::{Column, Schema, Table};
use super::text::Source;
use super::text::numbers::label;
use crate::Scenario;
use crate::geometry::{bounds, coord, place, polygon};

pub(super) const SCHEMA: Schema = Schema::of_places(&[ID, NAME, LINE], 10_000, "corners");
/// An outline that is walked or clicked shut may have loops up to this many square ranges, and up
/// to this share of its area.
const LOOP: (f64, f64) = (0.01, 0.02);
/// An outline that spans less than this many ranges is in degrees or kilometres.
const LEAST_SPAN: f64 = 0.01;

/// What a file's polygons are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PolygonUse {
    /// They are floor.
    Area,
    /// No relay can be put in them.
    KeepOut,
}

/// Adds the polygons of a file to those that the scenario has.
pub fn add(file: &Source, frame: Frame, scenario: &mut Scenario, to: PolygonUse) -> Result<()> {
    let table = formats::shapes(file, SCHEMA, Shapes::Outlines, frame.origin.is_none())?;
    ensure!(table.len() > 0, "{table}: no corner follows");
    let places = frame.places(&table)?;
    let column = naming_column(&table, &places, frame.range_m)?;
    let runs = runs::of(&table, places, column, 3)?;
    let outlines = (runs.iter())
        .map(|run| outline(run, frame, scenario))
        .collect::<Result<Vec<_>>>()?;

    let away_m = distances_m(&outlines, scenario);
    let nearest = (0..runs.len()).min_by(|&a, &b| away_m[a].total_cmp(&away_m[b]));
    let farthest = (0..runs.len()).max_by(|&a, &b| away_m[a].total_cmp(&away_m[b]));
    let how_far = |at: usize| format!("{:.1} km from the floor and the stations", away_m[at] / 1e3);
    // A whole region's layer of cliffs is sound if any of them is near, while every area is fenced.
    let judged = match to {
        PolygonUse::Area => farthest,
        PolygonUse::KeepOut => nearest,
    };
    let question = "are its units and axes those of the stations?";
    if let Some(at) = judged.filter(|&at| away_m[at] > FAR_M.max(scenario.relay_range_m())) {
        let (row, how_far) = (runs[at][0].0, how_far(at));
        bail!("{row}: this polygon is {how_far}; {question}");
    }
    if let Some(at) = farthest.filter(|&at| away_m[at] > scenario.relay_range_m()) {
        let (line, how_far) = (runs[at][0].0.line, how_far(at));
        let message = format!("the polygon on line {line} is {how_far}; {question}");
        file.warn(message);
    }

    let all = match to {
        PolygonUse::Area => &mut scenario.areas,
        PolygonUse::KeepOut => &mut scenario.keep_out,
    };
    let known = all.clone();
    all.extend(outlines.into_iter().filter(|it| !known.contains(it)));
    Ok(())
}

/// How far each outline is from the floor or a station, whichever is nearer.
fn distances_m(outlines: &[Vec<Place>], scenario: &Scenario) -> Vec<f64> {
    let floor = scenario.floor().polygons;
    let stations = MultiPoint::from_iter(scenario.positions().into_iter().map(coord));
    let distance_m = |corners: &Vec<Place>| {
        let outline = polygon(corners);
        let pieces = floor.iter().map(|it| Euclidean.distance(&outline, it));
        pieces.fold(Euclidean.distance(&outline, &stations), f64::min)
    };
    outlines.par_iter().map(distance_m).collect()
}

/// The column that tells polygons apart. A name or an id that corners share may as well be that of
/// a side, so it counts only if all the corners together make no other outline.
fn naming_column(table: &Table, places: &[Place], range_m: f64) -> Result<Column> {
    let area_m2 = |corners: &[Place]| {
        let drawn = Some(polygon(corners)).filter(|_| corners.len() > 2)?;
        match drawn.is_valid() {
            true => Some(drawn.unsigned_area()),
            false => without_loops(&drawn, range_m).map(|it| it.unsigned_area()),
        }
    };
    for column in [NAME, ID].into_iter().filter(|_| !table.has(LINE)) {
        let labels = Vec::from_iter(table.texts(column).map(label));
        let names = HashSet::<&String>::from_iter(&labels).len();
        let is_shut = labels.first() == labels.last();
        if !(2..labels.len() - usize::from(is_shut)).contains(&names) {
            continue;
        }
        let mut rest = places;
        let parts_m2 = Vec::from_iter(labels.chunk_by(|a, b| a == b).map(|part| {
            let corners = rest.split_off(..part.len()).expect("each row has a place");
            area_m2(corners).filter(|_| !part[0].is_empty())
        }));
        let Some(one_m2) = area_m2(places) else {
            return Ok(column);
        };
        let several_m2: Option<f64> = parts_m2.iter().copied().sum();
        if several_m2.is_some_and(|it| (it - one_m2).abs() <= LOOP.1 * one_m2) {
            return Ok(column);
        } else if parts_m2.iter().any(Option::is_some) {
            bail!(
                "{table}: these corners make one polygon, or {names} by their `{}`; \
                 call that column `notes` if they are one, or `line` if they are several",
                column.name
            );
        }
    }
    Ok(LINE)
}

/// The corners of a valid polygon.
fn outline(run: &Run, frame: Frame, scenario: &Scenario) -> Result<Vec<Place>> {
    let (first, corners) = (run[0].0, Vec::from_iter(run.iter().map(|it| it.1)));
    let mut ring = run.clone();
    ring.dedup_by_key(|it| it.1);
    ring.pop_if(|last| last.1 == corners[0] && corners.len() > 1);
    if ring.len() < 3 {
        let count = ring.len();
        bail!(
            "{first}: an area has 3 corners or more, not {count}; give each corner its polygon's name under `line`"
        );
    }
    // A thin triangle is all spike.
    if ring.len() > 3 {
        ring.extend_from_within(..2);
        runs::check_spikes(&ring, &scenario.stations, frame)?;
    }
    let drawn = polygon(&corners);
    let bounds = bounds(corners.iter().copied());
    if bounds.width().max(bounds.height()) < LEAST_SPAN * frame.range_m {
        bail!(
            "{first}: as metres this polygon is a speck, so it looks like degrees or kilometres; \
             call the columns `lon` and `lat`, or give metres"
        );
    }
    if drawn.is_valid() {
        return Ok(corners);
    }
    let there = crossing(&drawn).map_or(String::new(), |it| format!(" at {}", frame.locate(it)));
    let Some(mended) = without_loops(&drawn, frame.range_m) else {
        bail!(
            "{first}: this outline crosses or retraces itself{there}; list its corners in order round it, \
             and tell polygons apart by a column `line`"
        );
    };
    let line = first.line;
    first.table.file.warn(format!(
"the outline on line {line} crosses or retraces itself{there}, and is read without its small loops"
    ));
    Ok(mended.exterior().coords().copied().map(place).collect())
}

/// A place where two sides meet that are no neighbours.
fn crossing(drawn: &Polygon) -> Option<Place> {
    let sides = drawn.exterior().lines().filter(|it| it.start != it.end);
    Intersections::from_iter(sides).find_map(|(a, b, met)| match met {
        LineIntersection::Collinear { intersection } => Some(place(intersection.start)),
        LineIntersection::SinglePoint { intersection, .. } => {
            (a.end != b.start && b.end != a.start).then_some(place(intersection))
        }
    })
}

/// The one large piece that an outline encloses, if all else that it does is small loops.
fn without_loops(drawn: &Polygon, range_m: f64) -> Option<Polygon> {
    let pieces = drawn.union(&MultiPolygon::empty()).into_iter();
    let rings = pieces.map(Polygon::into_inner);
    let rings = rings.flat_map(|(outer, holes)| holes.into_iter().chain([outer]));
    let mut loops = Vec::from_iter(rings.map(|it| Polygon::new(it, Vec::new())));
    loops.sort_by(|a, b| a.unsigned_area().total_cmp(&b.unsigned_area()));
    let main = loops.pop()?;
    let most_m2 = (LOOP.0 * range_m * range_m).min(LOOP.1 * main.unsigned_area());
    (main.is_valid() && loops.iter().all(|it| it.unsigned_area() <= most_m2)).then_some(main)
}
