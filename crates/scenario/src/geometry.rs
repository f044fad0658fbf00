//! Places as vectors, for arithmetic and for the `geo` crate.

use geo::{BoundingRect, LineString, Polygon, Rect};
pub use geo::{Coord, Vector2DOps};
use quiet_mesh_core::Place;

pub fn coord(place: Place) -> Coord {
    Coord::from([place.x_m, place.y_m])
}

pub fn place(east_and_north_m: impl Into<Coord>) -> Place {
    let (x_m, y_m) = east_and_north_m.into().x_y();
    Place { x_m, y_m }
}

/// The `angle` is in radians, anticlockwise from east.
pub fn shifted(from: Place, distance_m: f64, angle: f64) -> Place {
    let (y, x) = angle.sin_cos();
    place(coord(from) + Coord { x, y } * distance_m)
}

pub fn midpoint(a: Place, b: Place) -> Place {
    place((coord(a) + coord(b)) / 2.0)
}

/// The rectangle that holds `places`, of which there must be one at least.
pub fn bounds(places: impl IntoIterator<Item = Place>) -> Rect {
    let all = LineString::from_iter(places.into_iter().map(coord));
    all.bounding_rect().expect("there is a place")
}

pub(crate) fn polygon(corners: &[Place]) -> Polygon {
    Polygon::new(corners.iter().copied().map(coord).collect(), Vec::new())
}

/// To the nearest decimetre, which keeps saved files short.
pub(crate) fn decimetres(metres: f64) -> f64 {
    (metres * 10.0).round() / 10.0 + 0.0
}

pub(crate) fn rounded(exact: Place) -> Place {
    place([exact.x_m, exact.y_m].map(decimetres))
}
