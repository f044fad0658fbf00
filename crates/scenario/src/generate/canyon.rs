use std::ops::Range;

use quiet_mesh_core::Place;
use rand::Rng;
use rand::rngs::StdRng;

use super::{METRES_PER_STATION, RANGE_M, class, place, rng, shuffled};
use crate::Scenario;

const HALF_WIDTH_M: f64 = 50.0;
const CHOKEPOINT_SPACING_M: f64 = 70.0;
const CAMP_SPACING_M: f64 = 16.5;
/// No station has more neighbours than this on one side.
const REACH: usize = 24;

/// A generated canyon, with the truth that a rival is after.
#[derive(Clone, Debug)]
pub struct Canyon {
    /// The mesh, which runs east from x = 0.
    pub scenario: Scenario,
    /// The canyon's length.
    pub length_m: f64,
    /// The x of the middle of each sparse stretch, in ascending order.
    pub chokepoints_m: Vec<f64>,
    /// The x of the middle of each dense stretch, in ascending order.
    pub camps_m: Vec<f64>,
}

/// A length of canyon with an even spacing of rovers.
struct Stretch {
    span: Range<f64>,
    spacing_m: f64,
}

/// A canyon 100 m wide and 37.5 m long for each station. Every 800 stations have three sparse
/// chokepoints, of degree 5 to 7, and three dense camps, of degree about 30.
pub fn canyon(stations: usize, seed: u64) -> Canyon {
    let rng = &mut rng("canyon", seed);
    let length_m = stations as f64 * METRES_PER_STATION;
    let features = features(length_m, rng);
    let middles = |spacing_m: f64| {
        let alike = features.iter().filter(|it| it.spacing_m == spacing_m);
        alike
            .map(|it| it.span.start.midpoint(it.span.end))
            .collect()
    };
    let positions = scatter(&stretches(&features, stations, length_m), stations, rng);
    Canyon {
        scenario: shuffled(&positions, None, rng),
        length_m,
        chokepoints_m: middles(CHOKEPOINT_SPACING_M),
        camps_m: middles(CAMP_SPACING_M),
    }
}

/// The chokepoints and camps, from west to east, clear of each other and of the ends.
fn features(length_m: f64, rng: &mut StdRng) -> Vec<Stretch> {
    let each = ((length_m / 10_000.0).round() as usize).max(1);
    let scale = (length_m / 8_000.0).min(1.0);
    let clearance_m = 500.0 * scale;
    let mut features: Vec<Stretch> = Vec::new();
    let kinds = [
        (CHOKEPOINT_SPACING_M, 700.0..1_200.0),
        (CAMP_SPACING_M, 700.0..1_500.0),
    ];
    for (spacing_m, lengths_m) in kinds {
        for _ in 0..each {
            let extent_m = rng.random_range(lengths_m.clone()) * scale;
            // A small canyon may have no room left for its camp.
            let free = (0..100).find_map(|_| {
                let start = rng.random_range(clearance_m..length_m - clearance_m - extent_m);
                let span = start..start + extent_m;
                let clear = |other: &Stretch| {
                    other.span.end + clearance_m < span.start
                        || span.end + clearance_m < other.span.start
                };
                features.iter().all(clear).then_some(span)
            });
            features.extend(free.map(|span| Stretch { span, spacing_m }));
        }
    }
    features.sort_by(|a, b| a.span.start.total_cmp(&b.span.start));
    features
}

/// The whole canyon: the features, and between them the spacing that uses up the stations.
fn stretches(features: &[Stretch], stations: usize, length_m: f64) -> Vec<Stretch> {
    let extent = |it: &Stretch| it.span.end - it.span.start;
    let taken_m: f64 = features.iter().map(extent).sum();
    let placed: f64 = features.iter().map(|it| extent(it) / it.spacing_m).sum();
    let spacing_m = (length_m - taken_m) / (stations as f64 - placed);
    let plain = |span| Stretch { span, spacing_m };
    let mut stretches = Vec::new();
    let mut from_m = 0.0;
    for feature in features {
        stretches.push(plain(from_m..feature.span.start));
        stretches.push(Stretch {
            span: feature.span.clone(),
            ..*feature
        });
        from_m = feature.span.end;
    }
    stretches.push(plain(from_m..length_m));
    stretches
}

/// The x that has `rank` stations to its west.
fn x_of_rank(stretches: &[Stretch], mut rank: f64) -> f64 {
    for stretch in stretches {
        let x_m = stretch.span.start + rank * stretch.spacing_m;
        if x_m <= stretch.span.end {
            return x_m;
        }
        rank -= (stretch.span.end - stretch.span.start) / stretch.spacing_m;
    }
    stretches.last().map_or(0.0, |last| last.span.end)
}

/// One station anywhere in each share of the canyon, from west to east. Where chance leaves the
/// mesh too thin for its class, the stations nearby are drawn again with less scatter.
fn scatter(stretches: &[Stretch], stations: usize, rng: &mut StdRng) -> Vec<Place> {
    let mut draw = |rank: usize, scatter: f64| {
        let offset = 0.5 + scatter * rng.random_range(-0.5..0.5);
        place(
            x_of_rank(stretches, rank as f64 + offset),
            scatter * rng.random_range(-HALF_WIDTH_M..HALF_WIDTH_M),
        )
    };
    let mut positions: Vec<Place> = (0..stations).map(|rank| draw(rank, 1.0)).collect();
    let mut scatter = 1.0;
    loop {
        gather_ends(&mut positions);
        let thin: Vec<usize> = (0..stations)
            .filter(|&at| is_thin(&positions, at))
            .collect();
        if thin.is_empty() {
            return positions;
        }
        scatter *= 0.95;
        for rank in thin.into_iter().flat_map(|at| around(at, 3, stations)) {
            positions[rank] = draw(rank, scatter);
        }
    }
}

/// The stations at an end have neighbours on one side only, so the last six keep together.
fn gather_ends(positions: &mut [Place]) {
    let last = positions.len() - 1;
    let span_m = 0.9 * RANGE_M;
    let west_m = positions[last.min(5)].x_m - span_m;
    for position in positions.iter_mut() {
        *position = place(position.x_m.max(west_m), position.y_m);
    }
    let east_m = positions[last.saturating_sub(5)].x_m + span_m;
    for position in positions {
        *position = place(position.x_m.min(east_m), position.y_m);
    }
}

fn around(at: usize, reach: usize, stations: usize) -> Range<usize> {
    at.saturating_sub(reach)..stations.min(at + reach + 1)
}

/// Whether the station `at` has too few neighbours, or too few links cross just west of it.
fn is_thin(positions: &[Place], at: usize) -> bool {
    let class = class(positions.len());
    let near = around(at, REACH, positions.len());
    let linked = |from: usize, to: Range<usize>| {
        to.filter(|&to| to != from && positions[from].distance(positions[to]) <= RANGE_M)
            .count()
    };
    let crossing: usize = (near.start..at)
        .map(|west| linked(west, at..near.end))
        .sum();
    linked(at, near) < class.min_degree || (at > 0 && crossing < class.min_cut)
}
