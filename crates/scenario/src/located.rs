//! Places in degrees.

use std::fmt;

use quiet_mesh_core::{Origin, Place};
use serde::Serialize;

/// The latitude and longitude of a place: the inverse of [`Origin::place`].
pub fn degrees(origin: Origin, Place { x_m, y_m }: Place) -> (f64, f64) {
    let (lat0, lon0) = (origin.lat.to_radians(), origin.lon.to_radians());
    let at = |up_m| map_3d::enu2geodetic(x_m, y_m, up_m, lat0, lon0, 0.0, map_3d::Ellipsoid::WGS84);
    // The ground lies below the plane by the plane's height there.
    let (lat, lon, _) = at(-at(0.0).2);
    (lat.to_degrees(), lon.to_degrees())
}

/// A place as a report gives it: in degrees too, if the scenario has an origin.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Located {
    #[serde(flatten)]
    pub place: Place,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lat: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lon: Option<f64>,
}

impl Located {
    /// A place on the plane that touches the Earth at `origin`.
    pub fn new(place: Place, origin: Option<Origin>) -> Self {
        let (lat, lon) = origin.map(|it| degrees(it, place)).unzip();
        Located { place, lat, lon }
    }
}

impl fmt::Display for Located {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.lat.zip(self.lon) {
            Some((lat, lon)) => write!(f, "(lat {lat:.5}, lon {lon:.5})"),
            None => write!(f, "({:.0}, {:.0})", self.place.x_m, self.place.y_m),
        }
    }
}
