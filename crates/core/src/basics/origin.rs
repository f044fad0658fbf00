//! Latitude and longitude as metres on a fleet's plane.

use serde::{Deserialize, Serialize};

use crate::Place;

/// WGS 84's radius at the equator, and the square of its eccentricity.
const EQUATOR_M: f64 = 6_378_137.0;
const ECCENTRICITY_SQUARED: f64 = 6.694_379_990_14e-3;

/// This far from where it touches the Earth, the plane shortens a distance by 0.3%.
const MAX_KM: f64 = 500.0;

/// Where a fleet's plane touches the Earth, in WGS 84 degrees. It is x = 0, y = 0.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Origin {
    /// Degrees north.
    pub lat: f64,
    /// Degrees east.
    pub lon: f64,
}

/// A latitude and longitude that are this many kilometres from the origin, which is too far.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "this is {0:.0} km from the middle of the fleet, and the limit is {MAX_KM} km; \
     is it a missing fix, or are latitude and longitude swapped?"
)]
pub struct FarFromOrigin(pub f64);

impl Origin {
    /// The place at a latitude and longitude near the fleet.
    pub fn place(self, lat: f64, lon: f64) -> Result<Place, FarFromOrigin> {
        let (from_axis_m, from_equator_m) = meridian(lat);
        let (own_axis_m, own_equator_m) = meridian(self.lat);
        let (east, outward) = libm::sincos((lon - self.lon).to_radians());
        let (out_m, up_m) = (
            from_axis_m * outward - own_axis_m,
            from_equator_m - own_equator_m,
        );
        let (sin, cos) = libm::sincos(self.lat.to_radians());
        let (x_m, y_m) = (from_axis_m * east, up_m * cos - out_m * sin);
        match libm::hypot(x_m, libm::hypot(out_m, up_m)) / 1e3 {
            ..=MAX_KM => Ok(Place { x_m, y_m }),
            away_km => Err(FarFromOrigin(away_km)),
        }
    }
}

/// How far the ground at a latitude is from the Earth's axis, and from the equator's plane.
fn meridian(lat: f64) -> (f64, f64) {
    let (sin, cos) = libm::sincos(lat.to_radians());
    let normal_m = EQUATOR_M / libm::sqrt(1.0 - ECCENTRICITY_SQUARED * sin * sin);
    (
        normal_m * cos,
        normal_m * (1.0 - ECCENTRICITY_SQUARED) * sin,
    )
}
