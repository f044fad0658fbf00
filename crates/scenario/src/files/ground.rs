//! The table of a ground's centre lines.

use anyhow::{Result, anyhow, bail, ensure};
use geo::{Distance, Euclidean, Point};
use quiet_mesh_core::{Ground, GroundPoint, Origin, Role};

use super::formats::{self, Shapes};
use super::places::degrees::{has_degrees, middle_in_degrees};
use super::places::frame::{Frame, MISSING_FIX_M};
use super::places::runs::{self, LONG_STEP};
use super::places::units;
use super::table::columns::LINE;
use super::table::{Column, Row, Schema, Table};
use super::text::Source;
use crate::floor::joined;
use crate::geometry::{bounds, coord, midpoint, polygon};
use crate::{Scenario, Station};

const WIDTH: Column = Column::decimal("width_m").or("floor_width_m floor_width width");
const SCHEMA: Schema = Schema::of_places(&[LINE, WIDTH], 100_000, "points");
const MAX_WIDTH_M: f64 = 100_000.0;
/// A width is public, so one that comes from the rovers is rounded up to this share of a range.
const WIDTH_STEP: f64 = 0.2;
/// A receiver logs points far closer than this share of a range, and its jitter is no bend.
const LEAST_STEP: f64 = 0.08;

/// Where the floor's width comes from.
#[derive(Clone, Copy, PartialEq)]
pub enum Width {
    /// The file, which must give it.
    Stated,
    /// The same, in a folder that a program saved. A long last step in that is no slip of the hand.
    Saved,
    /// The user, in metres.
    Given(f64),
    /// The file if it has a column of widths, or else these metres.
    StatedOr(f64),
    /// The file if it gives the floor's, or else the rovers.
    StatedOrFitted,
}

/// The middle of a floor that is given in degrees, to about a kilometre, so that a small change
/// to the ground seldom moves it. [`read`] gives the file's warnings.
pub fn middle((file, shapes): (&Source, Shapes)) -> Result<Option<Origin>> {
    let schema = match shapes {
        Shapes::Outlines => super::polygons::SCHEMA,
        _ => SCHEMA,
    };
    let table = formats::shapes(&Source::new(&file.path), schema, shapes, false)?;
    if !has_degrees(&table) {
        return Ok(None);
    }
    let Origin { lat, lon } = middle_in_degrees(&table)?;
    let [lat, lon] = [lat, lon].map(|it| (100.0 * it).round() / 100.0);
    Ok(Some(Origin { lat, lon }))
}

/// Reads the points of each line in order. With no `line` column they are all one.
pub fn read(file: &Source, stations: &[Station], frame: Frame, width: Width) -> Result<Ground> {
    let table = formats::shapes(file, SCHEMA, Shapes::Lines, frame.origin.is_none())?;
    let width = match width {
        Width::StatedOr(_) if table.has(WIDTH) => Width::Stated,
        Width::StatedOr(width_m) => Width::Given(width_m),
        _ => width,
    };
    if table.has(WIDTH) && !matches!(width, Width::Given(_)) {
        units::check(&table, "widths", &[WIDTH], frame.unit)?;
    }
    let rovers = stations.iter().filter(|it| it.role == Role::Rover);
    let distances_m =
        |ground: &Ground| Vec::from_iter(rovers.clone().map(|it| ground.distance_m(it.place)));
    let with_width = |width_m: Option<f64>| {
        let mut lines = lines(&table, stations, frame, width == Width::Saved, width_m)?;
        let is_raw = !matches!(width, Width::Stated | Width::Saved);
        if is_raw {
            lines.retain_mut(|it| thin(it, LEAST_STEP * frame.range_m));
        }
        let mut lines = joined(lines);
        for line in lines.iter_mut().filter(|_| is_raw) {
            halve_far_ends(line, frame.range_m);
        }
        let ground = Ground { lines };
        ground.validate().map_err(|why| anyhow!("{file}: {why}"))?;
        anyhow::Ok(ground)
    };
    let stated = || with_width(None);
    let ground = match width {
        Width::Given(width_m) => with_width(Some(width_m))?,
        // On a map, a bare `width` is often that of the water.
        Width::StatedOrFitted if matches!(&*table.heading(WIDTH), "" | "width") => match stated() {
            Ok(ground) if distances_m(&ground).iter().all(|&it| it == 0.0) => ground,
            _ => {
                let offsets_m = distances_m(&with_width(Some(1.0))?).into_iter();
                let near_m = offsets_m.filter(|&it| it <= frame.range_m);
                let farthest_m = near_m.fold(0.0, f64::max);
                let step_m = WIDTH_STEP * frame.range_m;
                let width_m = ((2.0 * farthest_m + 1.0) / step_m).ceil() * step_m;
                file.warn(format!(
                    "there is no `width_m`, nor a `width` that holds the rovers, so the floor is taken as \
                     {width_m:.0} m wide, which does; --floor-width METRES gives its true width"
                ));
                with_width(Some(width_m))?
            }
        },
        _ => table.require(&[WIDTH]).and_then(|()| stated())?,
    };
    if let Some([from, to]) = long_step(&ground, frame.range_m) {
        let km = from.place.distance(to.place) / 1e3;
        let [from, to] = [from, to].map(|it| frame.locate(it.place));
        file.warn(format!(
            "the floor goes {km:.1} km in one step, from {from} to {to}; is one a stray point, or do two lines lack a `line` column?"
        ));
    }
    Ok(ground)
}

/// Refuses the ground that was read from `path` if it and the areas miss most rovers.
pub fn check_reach(file: &Source, scenario: &Scenario) -> Result<()> {
    let areas = Vec::from_iter(scenario.areas.iter().map(|it| polygon(it)));
    let is_far = |rover: &&Station| {
        let to_lines = scenario.ground.iter().map(|it| it.distance_m(rover.place));
        let to_areas = (areas.iter()).map(|it| Euclidean.distance(&Point(coord(rover.place)), it));
        to_lines.chain(to_areas).all(|it| it > scenario.range_m)
    };
    let rovers = scenario.stations.iter().filter(|it| it.role == Role::Rover);
    let far = rovers.clone().filter(is_far).count();
    ensure!(
        2 * far <= rovers.count(),
        "{file}: {far} rovers are out of range of this floor; are its units and axes those of the stations, and is it wide enough?"
    );
    Ok(())
}

/// Each point has `width_m`, or else its row's.
fn lines(
    table: &Table,
    stations: &[Station],
    frame: Frame,
    is_saved: bool,
    width_m: Option<f64>,
) -> Result<Vec<Vec<GroundPoint>>> {
    let width_m = |row: Row| width_m.map_or_else(|| row.number(WIDTH, 1.0, MAX_WIDTH_M), Ok);
    let fleet = bounds(stations.iter().map(|it| it.place));
    let mut lines = Vec::new();
    let mut all = runs::of(table, frame.places(table)?, LINE, 2)?;
    for rows in &mut all {
        let (first, start) = rows[0];
        if rows.iter().all(|&(_, place)| place == start) {
            let cell = first.at(LINE);
            bail!("{cell}: a line needs two points or more, with its name on each");
        }
        rows.dedup_by_key(|it| it.1);
        runs::check_spikes(rows, stations, frame)?;
        let mut line = Vec::new();
        for &(row, place) in &*rows {
            let away_m = Euclidean.distance(&Point(coord(place)), &fleet);
            if away_m > MISSING_FIX_M {
                let km = away_m / 1e3;
                bail!(
                    "{row}: this is {km:.0} km from the stations; are its units and axes theirs?"
                );
            }
            let width_m = width_m(row)?;
            line.push(GroundPoint { place, width_m });
        }
        if let Some(at) = bulge(&line, stations, frame.range_m) {
            let cell = rows[at].0.at(WIDTH);
            bail!(
                "{cell}: the floor is over {LONG_STEP} times as wide here as at the points beside it; \
                 correct the width, or give a basin as an area"
            );
        }
        lines.push(line);
    }
    if !is_saved {
        runs::check_ends(&all, stations, frame)?;
    }
    Ok(lines)
}

/// A point whose width is out of keeping with its neighbours', with no station out there.
fn bulge(line: &[GroundPoint], stations: &[Station], range_m: f64) -> Option<usize> {
    (0..line.len()).find(|&at| {
        let beside = [at.wrapping_sub(1), at + 1].into_iter();
        let beside_m = beside.filter_map(|it| Some(line.get(it)?.width_m));
        let usual_m = LONG_STEP * beside_m.fold(0.0, f64::max);
        let width_m = line[at].width_m;
        width_m > usual_m.max(runs::LEAST_SPIKE * range_m) && {
            let mut narrowed = line.to_vec();
            narrowed[at].width_m = width_m / 2.0;
            let [wide, narrow] = [line.to_vec(), narrowed].map(|it| Ground { lines: vec![it] });
            let is_out_there = |it: &Station| {
                wide.distance_m(it.place) == 0.0 && narrow.distance_m(it.place) > 0.0
            };
            !stations.iter().any(is_out_there)
        }
    })
}

/// Drops the points that add little to a line, and keeps its ends. Returns whether it is still one.
fn thin(line: &mut Vec<GroundPoint>, least_m: f64) -> bool {
    let end = line.pop();
    line.dedup_by(|next, kept| {
        next.width_m == kept.width_m && next.place.distance(kept.place) < least_m
    });
    line.extend(end);
    line.iter().any(|it| it.place != line[0].place)
}

/// Puts a point half way to an end that would be taken for a stray one when the line is read again.
/// It does so wherever the rovers stand, since the ground is public.
fn halve_far_ends(line: &mut Vec<GroundPoint>, range_m: f64) {
    let places = Vec::from_iter(line.iter().map(|it| it.place));
    let ends = runs::far_ends(&places, &[], range_m);
    for end in ends.into_iter().rev() {
        let [a, b] = end.map(|it| line[it]);
        let place = midpoint(a.place, b.place);
        let width_m = a.width_m.midpoint(b.width_m);
        line.insert(end[0].max(end[1]), GroundPoint { place, width_m });
    }
}

/// The longest step of a ground, if it is out of keeping with the others.
fn long_step(ground: &Ground, range_m: f64) -> Option<[GroundPoint; 2]> {
    let length_m = |step: &[GroundPoint; 2]| step[0].place.distance(step[1].place);
    let steps = ground.lines.iter().flat_map(|line| line.windows(2));
    let mut steps: Vec<_> = steps.map(|it| [it[0], it[1]]).collect();
    steps.sort_by(|a, b| length_m(a).total_cmp(&length_m(b)));
    let limit_m = range_m.max(LONG_STEP * length_m(&steps[steps.len() / 4]));
    steps.pop().filter(|it| length_m(it) > limit_m)
}
