//! The floor as a polygon.

use std::f64::consts::{PI, TAU};

use geo::algorithm::indexed::IntervalTreeMultiPolygon;
use geo::{
    Area, Closest, ClosestPoint, Contains, ConvexHull, Coord, Line, LinesIter, MultiPoint,
    MultiPolygon, Orient, Point, Polygon, TriangulateEarcut, orient, unary_union,
};
use quiet_mesh_core::{Ground, GroundPoint, Place};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rstar::RTree;

use crate::Scenario;
use crate::geometry::{coord, place, polygon};

/// A disc becomes the polygon of this many sides that holds it.
const DISC_SIDES: usize = 24;

/// The places by which a share of the floor is measured.
const SAMPLES: usize = 2_000;

impl Scenario {
    /// The share of the floor of `other` that is off this one.
    pub fn share_off_the_floor(&self, other: &Scenario) -> f64 {
        let floor = self.floor();
        other.share_of_floor(|at| !floor.contains(at))
    }

    pub(crate) fn share_of_floor(&self, is_meant: impl Fn(Place) -> bool) -> f64 {
        let places = self.floor().spread(SAMPLES, 0);
        let meant = places.iter().filter(|&&it| is_meant(place(it)));
        meant.count() as f64 / places.len().max(1) as f64
    }

    /// Spaces the rovers that are free to move evenly over the floor.
    pub fn spread_over_floor(&mut self) {
        let floor = self.floor();
        let rovers = Vec::from_iter(self.stations.iter_mut().filter(|it| it.is_free_rover()));
        let (count, places) = (rovers.len(), floor.spread(16 * rovers.len().max(8), 0));
        for (nth, rover) in rovers.into_iter().enumerate() {
            let at = places.get((2 * nth + 1) * places.len() / (2 * count));
            rover.place = at.map_or(rover.place, |&it| place(it));
        }
    }

    /// Whether there is a ground or an area to fence.
    pub fn has_floor(&self) -> bool {
        self.ground.is_some() || !self.areas.is_empty()
    }

    /// The area of the ground's floor and of the areas, in square metres.
    pub fn floor_m2(&self) -> f64 {
        self.floor().area_m2()
    }

    /// Places drawn evenly from the floor, or none if there is no floor.
    pub fn draw_from_floor(&self, count: usize, rng: &mut impl Rng) -> Vec<Place> {
        self.floor().draw(count, rng)
    }

    /// The ground's floor and the areas together.
    pub(crate) fn floor(&self) -> Outline {
        Outline::new(polygons(self.ground.as_ref(), &self.areas, 0.0))
    }
}

/// The union of `areas` and of a ground, whose floor is taken as at least `least_width_m` wide.
pub(crate) fn polygons(
    ground: Option<&Ground>,
    areas: &[Vec<Place>],
    least_width_m: f64,
) -> MultiPolygon {
    let lines = ground.iter().flat_map(|it| &it.lines);
    let stretches = lines
        .flat_map(|line| line.windows(2))
        .map(|ends| stretch(ends[0], ends[1], least_width_m));
    let areas = areas.iter().map(|corners| polygon(corners));
    let all: Vec<Polygon> = (stretches.chain(areas))
        .map(|it| it.orient(orient::Direction::Default))
        .collect();
    unary_union(&all)
}

/// The floor between two points of a centre line, with round ends.
fn stretch(from: GroundPoint, to: GroundPoint, least_width_m: f64) -> Polygon {
    let along = coord(to.place) - coord(from.place);
    let (heading, half_side) = (along.y.atan2(along.x), PI / DISC_SIDES as f64);
    let corners = [from, to].into_iter().flat_map(|end| {
        let radius_m = end.width_m.max(least_width_m) / 2.0 / half_side.cos();
        (0..DISC_SIDES).map(move |nth| {
            let (y, x) = (heading + half_side + TAU * nth as f64 / DISC_SIDES as f64).sin_cos();
            coord(end.place) + Coord { x, y } * radius_m
        })
    });
    corners.collect::<MultiPoint>().convex_hull()
}

/// Polygons that can say quickly how near a place is.
pub(crate) struct Outline {
    pub(crate) polygons: MultiPolygon,
    inside: IntervalTreeMultiPolygon<f64>,
    edges: RTree<Line>,
}

impl Outline {
    pub(crate) fn new(polygons: MultiPolygon) -> Self {
        Outline {
            inside: IntervalTreeMultiPolygon::new(&polygons),
            edges: RTree::bulk_load(polygons.lines_iter().collect()),
            polygons,
        }
    }

    pub(crate) fn contains(&self, place: Place) -> bool {
        self.inside.contains(&coord(place))
    }

    /// The nearest place in it, unless it is empty.
    pub(crate) fn nearest(&self, to: Place) -> Option<Place> {
        if self.contains(to) {
            return Some(to);
        }
        self.nearest_edge(to)
    }

    /// The nearest place on its boundary, unless it is empty.
    pub(crate) fn nearest_edge(&self, to: Place) -> Option<Place> {
        let point = Point(coord(to));
        let edge = self.edges.nearest_neighbor(point)?;
        Some(match edge.closest_point(&point) {
            Closest::Intersection(it) | Closest::SinglePoint(it) => place(it.0),
            Closest::Indeterminate => place(edge.start),
        })
    }

    pub(crate) fn distance_m(&self, to: Place) -> f64 {
        self.nearest(to).map_or(f64::INFINITY, |it| it.distance(to))
    }

    pub(crate) fn area_m2(&self) -> f64 {
        self.polygons.unsigned_area()
    }

    /// About `count` points of a skewed lattice, which has no rows for a floor's rim to follow.
    /// Each `turn` shifts it.
    pub(crate) fn spread(&self, count: usize, turn: usize) -> Vec<Coord> {
        let pitch_m = (self.area_m2() / count as f64).sqrt();
        let shift = [0.754_877_666, 0.569_840_291].map(|it| ((turn + 1) as f64 * it).fract());
        let skewed = |it: Coord| [0.96 * it.x + 0.28 * it.y, 0.96 * it.y - 0.28 * it.x];
        let mut crossings = Vec::new();
        for edge in self.polygons.lines_iter() {
            let [a, b] = [edge.start, edge.end].map(|it| skewed(it / pitch_m));
            let row_at = |y: f64| (y - shift[1]).ceil() as i64;
            for row in row_at(a[1].min(b[1]))..row_at(a[1].max(b[1])) {
                let share = (row as f64 + shift[1] - a[1]) / (b[1] - a[1]);
                crossings.push((row, a[0] + share * (b[0] - a[0])));
            }
        }
        crossings.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let mut points = Vec::new();
        for &[(row, from), (_, to)] in crossings.as_chunks().0 {
            let first = shift[0] + (0.382 * row as f64).fract();
            let y = row as f64 + shift[1];
            for column in (from - first).ceil() as i64..(to - first).ceil() as i64 {
                let x = column as f64 + first;
                points.push(Coord::from([0.96 * x - 0.28 * y, 0.28 * x + 0.96 * y]) * pitch_m);
            }
        }
        points
    }

    /// Places drawn evenly from all of it.
    pub(crate) fn draw(&self, count: usize, rng: &mut impl Rng) -> Vec<Place> {
        let triangles: Vec<_> = (self.polygons.iter())
            .flat_map(|it| it.earcut_triangles())
            .collect();
        let Ok(by_area) = WeightedIndex::new(triangles.iter().map(Area::unsigned_area)) else {
            return Vec::new();
        };
        let draw = |_| {
            let [a, b, c] = triangles[rng.sample(&by_area)].to_array();
            let (out, across) = (rng.random::<f64>().sqrt(), rng.random::<f64>());
            place(a + (b - a) * out + (c - b) * out * across)
        };
        (0..count).map(draw).collect()
    }
}
