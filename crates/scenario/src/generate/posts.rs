use geo::Rect;
use quiet_mesh_core::Place;
use rand::prelude::*;

use self::PostLayout::*;
use super::rng;
use crate::geometry::{bounds, place, rounded};
use crate::{Floor, Post, Scenario};

const CLUSTER: usize = 5;

/// How a rival lays out its posts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PostLayout {
    /// Over two ranges apart, so that none share a station
    Spaced,
    /// Anywhere among the stations
    Random,
    /// In close pairs
    Pairs,
    /// In groups of five
    Clusters,
    /// In an even row whose ranges overlap
    Chain,
}

/// Up to `count` posts, numbered from west to east. With a ground they stand on its floor, wherever
/// the rovers are. Without one they stand among the stations, and each hears one.
///
/// `gap_m` replaces the usual distance within a pair, along a chain, or from a cluster's centre on each axis.
pub fn posts(
    scenario: &Scenario,
    layout: PostLayout,
    gap_m: Option<f64>,
    count: usize,
    seed: u64,
) -> Vec<Post> {
    let gap_m = match layout {
        Spaced | Random => 2.0 * scenario.range_m + 1.0,
        Pairs => gap_m.unwrap_or(100.0),
        Clusters => gap_m.unwrap_or(200.0),
        Chain => gap_m.unwrap_or(300.0),
    };
    let (wanted, rng) = (Wanted(layout, count, gap_m), &mut rng("posts", seed));
    let mut places = match &scenario.ground {
        Some(ground) => on_floor(&Floor::of(ground), wanted, rng),
        None => in_mesh(scenario, wanted, rng),
    };
    places.truncate(count);
    places.sort_by(|a, b| a.x_m.total_cmp(&b.x_m));
    Post::numbered(places)
}

/// A layout, its number of posts and their gap.
struct Wanted(PostLayout, usize, f64);

fn on_floor(floor: &Floor, Wanted(layout, count, gap_m): Wanted, rng: &mut StdRng) -> Vec<Place> {
    let length_m = floor.length_m();
    let evenly = |count| (0..count).map(move |nth| length_m * (nth as f64 + 0.5) / count as f64);
    let anywhere = |_| rng.random_range(0.0..length_m);
    let mut along_m: Vec<f64> = match layout {
        Spaced => evenly(count.min((length_m / gap_m) as usize).max(1)).collect(),
        Random => (0..count).map(anywhere).collect(),
        Pairs => Vec::from_iter(evenly(count.div_ceil(2)).flat_map(|it| steps(it, 2, gap_m))),
        Clusters => {
            let centres = Vec::from_iter((0..count.div_ceil(CLUSTER)).map(anywhere));
            let near = |it: &f64| (it + gap_m * rng.random_range(-1.0..1.0)).clamp(0.0, length_m);
            centres.iter().cycle().take(count).map(near).collect()
        }
        Chain => steps(length_m / 2.0, count, gap_m).collect(),
    };
    let mut places: Vec<Place> = Vec::new();
    along_m.retain(|it| (0.0..=length_m).contains(it));
    for along_m in along_m {
        let aside = match layout {
            Random | Clusters => rng.random_range(-0.5..0.5),
            _ => 0.0,
        };
        let exact = floor.place(along_m, aside * floor.width_m(along_m));
        if layout != Spaced || places.iter().all(|it| it.distance(exact) > gap_m - 0.5) {
            places.push(rounded(exact));
        }
    }
    places
}

fn in_mesh(mesh: &Scenario, Wanted(layout, count, gap_m): Wanted, rng: &mut StdRng) -> Vec<Place> {
    let (stations, bounds) = (mesh.positions(), bounds(mesh.positions()));
    let hears = |post: &Place| stations.iter().any(|it| it.distance(*post) <= mesh.range_m);
    let among_stations = |_| {
        let mut draws = (0..10_000).map(|_| near(centre(bounds), f64::INFINITY, bounds, rng));
        draws.find(hears)
    };
    let mut places: Vec<Place> = match layout {
        Spaced => grid(bounds, count, gap_m),
        Random => (0..count).filter_map(among_stations).collect(),
        Pairs => (grid(bounds, count.div_ceil(2), gap_m).into_iter())
            .flat_map(|middle| row(middle, 2, gap_m))
            .collect(),
        Clusters => {
            let centres = Vec::from_iter((0..count.div_ceil(CLUSTER)).filter_map(among_stations));
            let near = |&centre: &Place| near(centre, gap_m, bounds, rng);
            centres.iter().cycle().take(count).map(near).collect()
        }
        Chain => row(centre(bounds), count, gap_m).collect(),
    };
    places.retain(hears);
    places
}

fn steps(middle_m: f64, count: usize, spacing_m: f64) -> impl Iterator<Item = f64> {
    (0..count).map(move |step| middle_m + (step as f64 - (count as f64 - 1.0) / 2.0) * spacing_m)
}

fn row(middle: Place, count: usize, spacing_m: f64) -> impl Iterator<Item = Place> {
    steps(middle.x_m, count, spacing_m).map(move |x_m| rounded(Place { x_m, ..middle }))
}

fn centre(bounds: Rect) -> Place {
    rounded(place(bounds.center()))
}

/// A place within `bounds`, at most `reach_m` from `at` along each axis.
fn near(at: Place, reach_m: f64, bounds: Rect, rng: &mut StdRng) -> Place {
    let mut draw = |at: f64, middle: f64, extent: f64| {
        let low = (at - reach_m).max(middle - extent / 2.0);
        let high = (at + reach_m).min(middle + extent / 2.0);
        low + (high - low) * rng.random::<f64>()
    };
    let x_m = draw(at.x_m, centre(bounds).x_m, bounds.width());
    let y_m = draw(at.y_m, centre(bounds).y_m, bounds.height());
    rounded(Place { x_m, y_m })
}

/// The middles of at most `count` equal cells, each at least `apart_m` on a side.
fn grid(bounds: Rect, count: usize, apart_m: f64) -> Vec<Place> {
    let (width_m, height_m, centre) = (bounds.width(), bounds.height(), centre(bounds));
    let fit = |extent_m: f64| ((extent_m / apart_m) as usize).max(1);
    let square_rows = (count as f64 * height_m / width_m.max(1.0)).sqrt().round() as usize;
    let rows = square_rows.min(count).clamp(1, fit(height_m));
    let columns = (count / rows).min(fit(width_m));
    let row = |nth| {
        let y_m = centre.y_m + ((nth as f64 + 0.5) / rows as f64 - 0.5) * height_m;
        row(Place { y_m, ..centre }, columns, width_m / columns as f64)
    };
    (0..rows).flat_map(row).collect()
}
