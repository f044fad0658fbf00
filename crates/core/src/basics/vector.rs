//! Plane geometry from operations that every machine rounds alike.

use core::ops::{Add, Mul, Sub};

use crate::Place;

/// A place or a displacement, in metres east and north.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Vector(pub f64, pub f64);

impl Vector {
    pub(crate) fn dot(self, other: Vector) -> f64 {
        self.0 * other.0 + self.1 * other.1
    }

    pub(crate) fn length(self) -> f64 {
        libm::sqrt(self.dot(self))
    }

    pub(crate) fn is_within(self, reach_m: f64, of: Vector) -> bool {
        (self - of).dot(self - of) <= reach_m * reach_m
    }

    /// The same direction at length 1, or east if there is no direction.
    pub(crate) fn unit(self) -> Vector {
        match self.length() {
            0.0 => Vector(1.0, 0.0),
            length => self * (1.0 / length),
        }
    }

    /// A quarter turn to the left.
    pub(crate) fn left(self) -> Vector {
        Vector(-self.1, self.0)
    }
}

/// All the ground within some distance of a place.
#[derive(Clone, Copy)]
pub(crate) struct Disc {
    pub centre: Vector,
    pub radius_m: f64,
}

impl Disc {
    /// A disc that holds all of one or more discs.
    pub(crate) fn around(discs: impl ExactSizeIterator<Item = Disc> + Clone) -> Disc {
        let middle = discs.clone().nth(discs.len() / 2);
        let centre = middle.expect("there is a disc").centre;
        let radii = discs.map(|it| (it.centre - centre).length() + it.radius_m);
        Disc {
            centre,
            radius_m: radii.fold(0.0, f64::max),
        }
    }

    /// Whether any of it is within `reach_m` of `place`.
    pub(crate) fn is_within(&self, reach_m: f64, place: Vector) -> bool {
        place.is_within(reach_m + self.radius_m, self.centre)
    }
}

impl From<Place> for Vector {
    fn from(place: Place) -> Self {
        Vector(place.x_m, place.y_m)
    }
}

impl From<Vector> for Place {
    fn from(Vector(x_m, y_m): Vector) -> Self {
        Place { x_m, y_m }
    }
}

impl Add for Vector {
    type Output = Vector;
    fn add(self, other: Vector) -> Vector {
        Vector(self.0 + other.0, self.1 + other.1)
    }
}

impl Sub for Vector {
    type Output = Vector;
    fn sub(self, other: Vector) -> Vector {
        Vector(self.0 - other.0, self.1 - other.1)
    }
}

impl Mul<f64> for Vector {
    type Output = Vector;
    fn mul(self, factor: f64) -> Vector {
        Vector(self.0 * factor, self.1 * factor)
    }
}
