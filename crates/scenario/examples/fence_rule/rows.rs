//! Rows of stations along the floor, and the search for the thinnest.

use std::hint::black_box;
use std::time::Instant;

use quiet_mesh_core::Place;
use quiet_mesh_core::fence::{Design, Fence, Index, Station};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{StandardNormal, UnitDisc};
use serde::{Deserialize, Serialize};

const LENGTH_M: f64 = 30_000.0;
const RIM_M: f64 = 50.0;
pub const DOWN: f64 = 0.05;

/// One row of listeners, and one of guards off each rim.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Rows {
    colours: u8,
    listeners_m: f64,
    guards_m: f64,
    off_m: f64,
}

impl Default for Rows {
    fn default() -> Rows {
        Rows {
            colours: 12,
            listeners_m: 211.0,
            guards_m: 1380.0,
            off_m: 450.0,
        }
    }
}

pub fn on_floor(random: &mut SmallRng) -> Place {
    Place {
        x_m: random.random_range(0.0..LENGTH_M),
        y_m: random.random_range(-RIM_M..RIM_M),
    }
}

pub fn near(place: Place, radius_m: f64, random: &mut SmallRng) -> Place {
    let [east, north]: [f64; 2] = random.sample(UnitDisc);
    Place {
        x_m: place.x_m + radius_m * east,
        y_m: place.y_m + radius_m * north,
    }
}

impl Rows {
    /// Listeners come first, from the west. Each station stands up to 10 m from its planned place.
    pub fn lay(&self, design: Design, seed: u64) -> Fence {
        let row = |from_m: f64, to_m: f64, apart_m: f64| {
            let gaps = ((to_m - from_m) / apart_m).round().max(1.0);
            (0..=gaps as u16).map(move |nth| from_m + (to_m - from_m) * f64::from(nth) / gaps)
        };
        let colours = (0..self.colours).cycle().map(Some);
        let listeners = row(30.0, LENGTH_M - 30.0, self.listeners_m).map(|x_m| (x_m, 0.0));
        let sides = [RIM_M + self.off_m, -RIM_M - self.off_m]
            .into_iter()
            .cycle();
        let guards = row(-600.0, LENGTH_M + 600.0, self.guards_m / 2.0).zip(sides);
        let beyond = (1..=design.k + 1).map(|nth| 300.0 * f64::from(nth));
        let ends = beyond.flat_map(|it| [(-it, 0.0), (LENGTH_M + it, 0.0)]);
        let all = listeners
            .zip(colours)
            .chain(guards.chain(ends).map(|it| (it, None)));
        let random = &mut SmallRng::seed_from_u64(seed);
        let station = |(((x_m, y_m), colour), id)| {
            Station::new(id, near(Place { x_m, y_m }, 10.0, random), colour)
        };
        let stations = all.zip(0..).map(station).collect();
        Fence::new(design, stations)
    }

    /// The share of the floor that is served on flat ground, over 128 roll calls for each seed.
    fn served(&self, design: Design, seeds: std::ops::Range<u64>) -> f64 {
        let (mut served, mut asked) = (0, 0);
        for seed in seeds {
            let (fence, random) = (self.lay(design, seed), &mut SmallRng::seed_from_u64(!seed));
            let ups = fence
                .stations
                .iter()
                .map(|_| [(); 128].map(|_| !random.random_bool(DOWN)));
            let ups = Vec::from_iter(ups);
            let cell = |(listener, station): (Index, &Station)| {
                let cell = fence.cell_on_flat_ground(listener, &fence.listeners(station.colour?));
                let invitation_m = |draw: usize| {
                    let is_up = |it: &Index| ups[usize::from(*it)][draw];
                    let up = cell
                        .roll()
                        .iter()
                        .rev()
                        .fold(0, |up, it| 2 * up + u32::from(is_up(it)));
                    let opening = cell.open(up).ok().filter(|_| is_up(&listener));
                    opening.map_or(0.0, |it| it.invitation_m)
                };
                Some((
                    station.place(),
                    std::array::from_fn::<_, 128, _>(invitation_m),
                ))
            };
            let cells = Vec::from_iter((0..).zip(&fence.stations).filter_map(cell));
            let random = &mut SmallRng::seed_from_u64(seed << 32);
            for point in (0..3000).map(|_| on_floor(random)) {
                let close = cells
                    .iter()
                    .filter(|it| (it.0.x_m - point.x_m).abs() < 250.0);
                let close = Vec::from_iter(close.map(|it| (it.0.distance(point), &it.1)));
                served += (0..128)
                    .filter(|&draw| close.iter().any(|it| it.0 <= it.1[draw]))
                    .count();
                asked += 128;
            }
        }
        served as f64 / f64::from(asked)
    }
}

pub fn search(design: Design, mut best: Rows) {
    let stations = |rows: Rows| rows.lay(design, 0).stations.len();
    let cost = |rows: Rows| {
        let excess = (1.0 - rows.served(design, 0..2)) / 0.01;
        stations(rows) as f64 * (1.0 + excess.ln() * if excess > 1.0 { 0.3 } else { 0.03 })
            + excess * excess
    };
    let (random, mut least) = (&mut SmallRng::seed_from_u64(1), cost(best));
    for turn in 0..250 {
        let mut vary = |it: f64, share: f64| {
            let by = random.sample::<f64, _>(StandardNormal) * share;
            it * (by * (1.0 - f64::from(turn) / 280.0)).exp()
        };
        let rows = Rows {
            listeners_m: vary(best.listeners_m, 0.06),
            guards_m: vary(best.guards_m, 0.2).min(1e5),
            off_m: vary(best.off_m, 0.15),
            ..best
        };
        if let Some(found) = Some(cost(rows)).filter(|&it| it < least) {
            (best, least) = (rows, found);
        }
    }
    // A search flatters its winner, so tighten that on new seeds, and report from others again.
    while best.served(design, 100..120) < 0.99 && stations(best) < 900 {
        best.listeners_m *= 0.998;
        best.guards_m *= 0.98;
    }
    println!(
        "{} stations serve {:.2}%: colours={} listeners_m={:.1} guards_m={:.1} off_m={:.1}",
        stations(best),
        100.0 * best.served(design, 200..240),
        best.colours,
        best.listeners_m,
        best.guards_m,
        best.off_m
    );
}

pub fn speed(design: Design, rows: Rows) {
    let fence = rows.lay(design, 0);
    let open = fence.listeners(0);
    let least_us = |work: &dyn Fn(u32)| {
        let time = |_| {
            let start = Instant::now();
            (0..100).for_each(work);
            start.elapsed().as_secs_f64() * 1e4
        };
        (0..200).map(time).fold(f64::INFINITY, f64::min)
    };
    let build = || fence.cell_on_flat_ground(open[3], &open);
    let (cell, build_us) = (build(), least_us(&|_| drop(black_box(build()))));
    let open_us = least_us(&|nth| _ = black_box(cell.open(!(1 << (nth % 32)))));
    println!(
        "A roll of {}: {build_us:.1} µs to build, {open_us:.2} to decide",
        cell.roll().len()
    );
}
