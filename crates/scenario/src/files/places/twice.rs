//! A row that gives its position twice must give the same one.

use anyhow::{Result, bail};
use geo::Coord;
use quiet_mesh_core::{Origin, Place};
use rstar::RTree;
use rstar::primitives::GeomWithData;

use super::degrees::{FAR_M, gives_degrees};
use crate::degrees;
use crate::files::table::columns::{LAT, LON, NOTED_LAT, NOTED_LON, X, Y};
use crate::files::table::{Column, Row, Table};
use crate::files::text::numbers::median;
use crate::geometry::coord;

pub const DEGREE_M: f64 = 111_700.0;
/// What two sources may differ by, beyond their last digits.
pub const SLACK_M: f64 = 0.1;
/// A map's grid stretches neighbouring distances alike, to within this share of them and these metres.
const GRID_SLACK: (f64, f64) = (0.02, 1.0);
/// How many of its neighbours a row is held against on such a grid.
const NEIGHBOURS: usize = 4;

/// A row's position by its degrees, and by its other source.
struct Pair<'a> {
    at: usize,
    row: Row<'a>,
    place: Place,
    other: Place,
    /// Whether that source still has a place which the degrees are meant to correct.
    is_stale: bool,
    /// The worth of the last digit of its degrees.
    step_m: f64,
}

/// Holds the other positions in each row against its `places`, which are by its degrees. Metres
/// are on the plane of `origin` if that `is_stated` and they lie near, and else on some map's grid.
/// One that only repeats the place that a row `had` is passed over. Of two that agree on one plane,
/// the finer is kept.
pub fn reconcile(
    table: &Table,
    places: &mut [Place],
    (origin, is_stated): (Origin, bool),
    had: &[Option<Place>],
) -> Result<()> {
    for axes in [[X, Y], [NOTED_LON, NOTED_LAT]] {
        let numbers = |row: Row| {
            let [x, y] = axes.map(|it| row.number(it, -1e9, 1e9).ok());
            x.zip(y).filter(|_| gives_degrees(&row))
        };
        // A map program calls its degrees X and Y too.
        let as_degrees = |(lon, lat): (f64, f64)| {
            let is_near = (lat - origin.lat).abs() < 10.0 && lon.abs() <= 180.0;
            origin.place(lat, lon).ok().filter(|_| is_near)
        };
        let given = Vec::from_iter(table.rows().filter_map(numbers));
        let in_degrees = axes[0] != X
            || 2 * given.iter().filter_map(|&it| as_degrees(it)).count() > given.len()
                && !table.has_unit(X);
        let unit_m = if in_degrees { DEGREE_M } else { 1.0 };
        let finest = table.rows().map(|row| last_digit(row, axes));
        let other_step_m = unit_m * finest.fold(1.0, f64::min);
        // A row may have lost its last zeros, or be one of a few that were typed in full.
        let step_m = |row| DEGREE_M * last_digit(row, [LAT, LON]);
        let all_steps_m = table.rows().filter(gives_degrees).map(step_m);
        let steps_m = [median(all_steps_m.collect()), other_step_m];
        let pair = |(at, (row, &place)): (usize, (_, &Place))| {
            let (x_m, y_m) = numbers(row)?;
            let other = match in_degrees {
                true => as_degrees((x_m, y_m))?,
                false => Place { x_m, y_m },
            };
            let had = had.get(at).copied().flatten();
            let is_stale = had.is_some_and(|it| it.distance(other) <= SLACK_M + other_step_m);
            Some(Pair {
                at,
                row,
                place,
                other,
                is_stale,
                step_m: step_m(row).min(steps_m[0]),
            })
        };
        let pairs = Vec::from_iter(table.rows().zip(&*places).enumerate().filter_map(pair));
        let gap_m = |it: &Pair| it.place.distance(it.other);
        let is_on_plane = is_stated && median(pairs.iter().map(gap_m).collect()) < FAR_M;
        let odd = match is_on_plane {
            true => (pairs.iter().filter(|it| !it.is_stale))
                .find(|it| gap_m(it) > SLACK_M + it.step_m + other_step_m)
                .map(|it| (it.row, gap_m(it))),
            false => odd_on_grid(&pairs, steps_m),
        };
        if let Some((row, gap_m)) = odd {
            let other = match axes[0] == X {
                true => "`x_m`, `y_m`",
                false => "the properties `lat`, `lon`",
            };
            let cell = row.at(LAT);
            bail!(
                "{cell}: this position and that in {other} disagree by {gap_m:.1} m; correct the stale one, or remove its columns"
            );
        }
        let is_coarser = |it: &&Pair| is_on_plane && it.step_m > other_step_m.max(SLACK_M);
        for pair in pairs.iter().filter(is_coarser) {
            if !pair.is_stale || rounds_to(pair, origin) {
                places[pair.at] = pair.other;
            }
        }
    }
    Ok(())
}

/// Whether a row's degrees are no more than its other position, rounded.
fn rounds_to(pair: &Pair, origin: Origin) -> bool {
    let [given, other] = [pair.place, pair.other].map(|it| degrees(origin, it));
    let gap = (given.0 - other.0).abs().max((given.1 - other.1).abs());
    DEGREE_M * gap <= pair.step_m / 2.0 + SLACK_M
}

/// The worth of the finest digit in two cells.
pub fn last_digit(row: Row, axes: [Column; 2]) -> f64 {
    let decimals = |text: &str| {
        let fraction = text.split(['.', ',']).nth(1).unwrap_or_default();
        fraction.bytes().take_while(u8::is_ascii_digit).count()
    };
    let cells = axes.into_iter().map(|it| row.text(it));
    0.1_f64.powi(cells.map(decimals).max().unwrap_or(0) as i32)
}

/// The row that fits its neighbours worst, if their distances on the grid are not those by degrees.
fn odd_on_grid<'a>(pairs: &[Pair<'a>], steps_m: [f64; 2]) -> Option<(Row<'a>, f64)> {
    let numbered = pairs.iter().enumerate();
    let index: RTree<GeomWithData<Coord, usize>> = RTree::bulk_load(Vec::from_iter(
        numbered.map(|(at, it)| GeomWithData::new(coord(it.place), at)),
    ));
    let distances = |from: &Pair| {
        let near = index.nearest_neighbor_iter(coord(from.place));
        let near = near.take(NEIGHBOURS + 1).map(|it| &pairs[it.data]);
        let gaps = |to: &Pair| [from.place.distance(to.place), from.other.distance(to.other)];
        Vec::from_iter(near.map(gaps))
    };
    // Rows half a table apart give the scale, since rounding swamps it between neighbours.
    let apart = pairs.iter().zip(pairs.iter().cycle().skip(pairs.len() / 2));
    let scales = apart.map(|(a, b)| a.place.distance(b.place) / a.other.distance(b.other));
    let scale = median(scales.filter(|it| it.is_normal()).collect());
    let slack_m = GRID_SLACK.1 + 2.0 * (steps_m[0] + scale * steps_m[1]);
    let misfits_m = |pair: &Pair| {
        let gaps = distances(pair).into_iter();
        let gaps = gaps.map(|[true_m, on_grid]| (true_m, (scale * on_grid - true_m).abs()));
        let too_wide = gaps.filter(|(true_m, gap_m)| *gap_m > slack_m + GRID_SLACK.0 * true_m);
        Vec::from_iter(too_wide.map(|it| it.1))
    };
    let misfits = pairs.iter().map(|it| (it.row, misfits_m(it)));
    let total_m = |it: &(Row, Vec<f64>)| it.1.iter().sum::<f64>();
    let (row, gaps_m) = misfits.max_by(|a, b| total_m(a).total_cmp(&total_m(b)))?;
    let widest_m = gaps_m.into_iter().reduce(f64::max)?;
    // Columns that hold one value throughout are no positions.
    (scale > 0.0).then_some((row, widest_m))
}
