//! The floor to serve, and the ground on which a station may stand.

use geo::{
    BooleanOps, BoundingRect, Buffer, Coord, Euclidean, Length, LineString, MultiPolygon, Simplify,
};
use quiet_mesh_core::{Ground, Place};
use rand::Rng;
use wide::f32x8;

use crate::geometry::{coord, place};
use crate::outline::{Outline, polygons};

/// A station keeps this far from a keep-out area.
const BERTH_M: f64 = 6.0;

/// A point of the floor.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub(super) at: Coord,
    /// The floor that it stands for. A point of the rim stands for none.
    pub(super) area_m2: f32,
    /// What it is worth that it is served at all.
    pub(super) stake_m2: f32,
}

/// Up to eight samples that lie close together, one in each lane.
pub(super) struct Tile {
    pub(super) middle: Coord,
    pub(super) radius_m: f64,
    /// From the middle.
    pub(super) offsets_m: [f32x8; 2],
    pub(super) area_m2: f32x8,
    pub(super) stake_m2: f32x8,
}

/// Halves the samples across their longer side, until each part fits a tile.
pub(super) fn tiles(samples: &mut [Sample]) -> Vec<Tile> {
    let Some(bounds) = LineString::from_iter(samples.iter().map(|it| it.at)).bounding_rect() else {
        return Vec::new();
    };
    if samples.len() > 8 {
        let is_wide = bounds.width() > bounds.height();
        let key = |it: &Sample| if is_wide { it.at.x } else { it.at.y };
        samples.sort_by(|a, b| key(a).total_cmp(&key(b)));
        let halves = samples.chunks_mut(samples.len().div_ceil(16) * 8);
        return halves.flat_map(tiles).collect();
    }
    let middle = bounds.center();
    let lanes = |of: &dyn Fn(&Sample) -> f32| {
        f32x8::from_array(std::array::from_fn(|it| samples.get(it).map_or(0.0, of)))
    };
    vec![Tile {
        middle,
        radius_m: apart_m(middle, bounds.min()),
        offsets_m: [
            lanes(&|it| (it.at.x - middle.x) as f32),
            lanes(&|it| (it.at.y - middle.y) as f32),
        ],
        area_m2: lanes(&|it| it.area_m2),
        stake_m2: lanes(&|it| it.stake_m2),
    }]
}

/// All that a fence's places follow from, besides its design and colours.
pub struct Terrain {
    pub(super) floor: Outline,
    pub(super) keep_out: Outline,
}

impl Terrain {
    /// The floor is that of `ground` together with `areas`.
    pub fn new(ground: Option<&Ground>, areas: &[Vec<Place>], keep_out: &[Vec<Place>]) -> Self {
        Terrain {
            floor: Outline::new(polygons(ground, areas, 1.0)),
            keep_out: Outline::new(polygons(None, keep_out, 0.0).buffer(BERTH_M)),
        }
    }

    /// The same, less the floor that lies too deep in keep-out areas for an invitation. A small
    /// piece is widened, until it has enough listeners to call for each other.
    pub(super) fn within_reach(&self, range_m: f64) -> Terrain {
        let deep = self.keep_out.polygons.buffer(-0.7 * range_m);
        let mut floor = self.floor.polygons.clone();
        for piece in &self.floor.polygons {
            let across_m = (piece.bounding_rect()).map_or(0.0, |it| it.width().max(it.height()));
            if let by_m @ 1.0.. = (1.6 * range_m - across_m) / 2.0 {
                floor = floor.union(&piece.buffer(by_m));
            }
        }
        Terrain {
            floor: Outline::new(floor.difference(&deep)),
            keep_out: Outline::new(self.keep_out.polygons.clone()),
        }
    }

    pub(super) fn rim_m(&self) -> f64 {
        rings(&self.floor.polygons)
            .map(|it| Euclidean.length(it))
            .sum()
    }

    /// The nearest place of the floor.
    pub(super) fn foot(&self, at: Coord) -> Coord {
        self.floor.nearest(place(at)).map_or(at, coord)
    }

    pub(super) fn may_stand(&self, at: Coord) -> bool {
        !self.keep_out.contains(place(at))
    }

    /// The nearest place to `at` where a station may stand.
    pub(super) fn footing(&self, at: Coord) -> Coord {
        if self.may_stand(at) {
            return at;
        }
        let edge = self.keep_out.nearest_edge(place(at));
        let edge = coord(edge.expect("it lies in a keep-out area"));
        edge + (edge - at) * (0.2 / apart_m(edge, at).max(1e-9))
    }

    /// Points of the floor, spread evenly at about `pitch_m`. Each `turn` gives others.
    pub(super) fn inside(&self, pitch_m: f64, turn: usize) -> Vec<Coord> {
        // A thin floor has too little area to say where it runs.
        let count = (self.floor.area_m2() / pitch_m.powi(2)).max(self.rim_m() / pitch_m / 2.0);
        self.floor.spread(count.max(50.0) as usize, turn)
    }

    /// The same, with points of the rim.
    pub(super) fn samples(&self, pitch_m: f64, turn: usize) -> Vec<Sample> {
        let inside = self.inside(pitch_m, turn);
        let area_m2 = (self.floor.area_m2() / inside.len() as f64) as f32;
        let stake_m2 = 4.0 * area_m2;
        let sample = |at, area_m2| Sample {
            at,
            area_m2,
            stake_m2,
        };
        let phase = (turn as f64 * 0.618).fract();
        let rim = along(&self.floor.polygons, 2.0 * pitch_m, phase).into_iter();
        let inside = inside.into_iter().map(|at| sample(at, area_m2));
        inside.chain(rim.map(|at| sample(at, 0.0))).collect()
    }

    /// The ground within `offset_m` of the floor.
    pub(super) fn around(&self, offset_m: f64) -> MultiPolygon {
        let rough = self.floor.polygons.simplify(offset_m / 40.0);
        rough.buffer(offset_m)
    }
}

fn rings(polygons: &MultiPolygon) -> impl Iterator<Item = &LineString> {
    (polygons.iter()).flat_map(|it| [it.exterior()].into_iter().chain(it.interiors()))
}

/// Even stops round every ring, about `spacing_m` apart, the first at `phase` of that.
pub(super) fn along(polygons: &MultiPolygon, spacing_m: f64, phase: f64) -> Vec<Coord> {
    let mut stops = Vec::new();
    for ring in rings(polygons) {
        let length_m = Euclidean.length(ring);
        let stride_m = length_m / (length_m / spacing_m).round().max(1.0);
        let mut ahead_m = phase * stride_m;
        for line in ring.lines() {
            let line_m = Euclidean.length(&line);
            while ahead_m < line_m {
                stops.push(line.start + line.delta() * (ahead_m / line_m));
                ahead_m += stride_m;
            }
            ahead_m -= line_m;
        }
    }
    stops
}

pub(crate) fn apart_m(a: Coord, b: Coord) -> f64 {
    ((a.x - b.x).powi(2) + (a.y - b.y).powi(2)).sqrt()
}

/// For each of `from`, those of `among` that lie within `radius_m`.
pub(crate) fn within(
    from: impl Iterator<Item = Coord>,
    among: impl Iterator<Item = (usize, Coord)>,
    radius_m: f64,
) -> Vec<Vec<usize>> {
    // Rows that are a radius high, each from west to east.
    let row = |at: Coord| (at.y / radius_m).floor() as i64;
    let mut among = Vec::from_iter(among.map(|(nth, at)| (row(at), at, nth)));
    among.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.x.total_cmp(&b.1.x)));
    let near = |at: Coord| {
        let mut near = Vec::with_capacity(8);
        for row in row(at) - 1..=row(at) + 1 {
            let [west, east] = [at.x - radius_m, at.x + radius_m]
                .map(|x| among.partition_point(|it| (it.0, it.1.x) < (row, x)));
            let found = among[west..east].iter();
            let found = found.filter(|it| apart_m(it.1, at) <= radius_m);
            near.extend(found.map(|it| it.2));
        }
        near
    };
    from.map(near).collect()
}

/// For each of `count` items, the `lists` that have it.
pub(super) fn inverted(lists: &[Vec<usize>], count: usize) -> Vec<Vec<usize>> {
    let mut inverted = vec![Vec::new(); count];
    for (nth, list) in lists.iter().enumerate() {
        list.iter().for_each(|&it| inverted[it].push(nth));
    }
    inverted
}

/// A step of at most `radius_m`, drawn evenly.
pub(super) fn offset(radius_m: f64, rng: &mut impl Rng) -> Coord {
    loop {
        let [x, y] = [(); 2].map(|()| rng.random_range(-1.0..1.0));
        if x * x + y * y < 1.0 {
            return Coord { x, y } * radius_m;
        }
    }
}
