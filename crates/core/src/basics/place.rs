use serde::{Deserialize, Serialize};

/// The range of a transmission at full power, in the units of [`Plan::ranges`](crate::Plan).
pub const FULL_RANGE: u16 = u16::MAX;

/// A position on the ground.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// Metres east.
    pub x_m: f64,
    /// Metres north.
    pub y_m: f64,
}

impl Place {
    /// The distance to `other` in metres.
    pub fn distance(self, other: Place) -> f64 {
        libm::hypot(self.x_m - other.x_m, self.y_m - other.y_m)
    }
}
