//! What is asked of a fence, and what was got.

use std::ops::RangeInclusive;

use quiet_mesh_core::fence::Fence;

use super::trial::{Disaster, Unserved, Verdict};

/// A crew must put each station this near its place, as a share of a rover's range.
pub const TOLERANCE: f64 = 0.02;

/// What a fence is to achieve, with as few stations as can be found.
#[derive(Clone, Debug, PartialEq)]
pub struct Aim {
    /// The fence has the first of these, unless the floor is so wide that it cannot be served with
    /// so few. Each colour lengthens a run, and saves stations.
    pub colours: RangeInclusive<u8>,
    /// The share of the stations that are down, each by chance.
    pub down_share: f64,
    /// The mean share of the floor that must then be served.
    pub served_share: f64,
    /// The stations should stay one network through any one of these, with that share down too.
    pub disasters: Vec<Disaster>,
}

/// With 5% down and a bad batch of a tenth, 98% of the rovers are counted.
impl Default for Aim {
    fn default() -> Self {
        Aim::bearing(0.14)
    }
}

impl Aim {
    /// For this share of the stations being down. It serves 99.1% with 5% down, and 98.3% with 14%.
    pub fn bearing(down_share: f64) -> Self {
        Aim {
            // The most that keep a run of 800 rovers under a second.
            colours: 11..=32,
            down_share,
            served_share: 0.991 - (down_share - 0.05) * 0.008 / 0.09,
            disasters: vec![Disaster::Flood(1_500.0), Disaster::Rockfall(1_000.0)],
        }
    }
}

/// A fence, and what the rule makes of it.
#[derive(Clone, Debug)]
pub struct Laid {
    /// New stations come after any that stood, in the order of a short walk, with the next ids.
    pub fence: Fence,
    /// How it bears the aim's share being down.
    pub verdict: Verdict,
    /// The floor that it leaves out with all stations up.
    pub unserved: Unserved,
    /// Whether it serves the aim's share, and all of the floor with all up.
    pub meets_aim: bool,
}
