use serde::{Deserialize, Serialize};

use crate::Place;

/// A fleet's planned places and what the schedule derives from them. It is a secret of the fleet.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    places: Vec<Place>,
    range_m: f64,
    drift_m: f64,
    secret: [u8; 32],
}

impl Placement {
    /// The placement with one place for each roster id. A station may stray `drift_m` from its
    /// place. `secret` must be random, and stay the same for as long as the places do.
    pub fn new(places: Vec<Place>, range_m: f64, drift_m: f64, secret: &[u8; 32]) -> Self {
        Placement {
            places,
            range_m,
            drift_m,
            secret: *secret,
        }
    }

    /// The planned places, by station.
    pub fn places(&self) -> &[Place] {
        &self.places
    }
}

impl std::fmt::Debug for Placement {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Placement").finish_non_exhaustive()
    }
}
