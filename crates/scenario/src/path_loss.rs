//! How far a radio reaches over flat, open ground, by the same law as its steps of power.

use std::f64::consts::PI;

use quiet_mesh_core::fence::{decibels, range_ratio};

use crate::Band;

/// The law is pinned where the two-ray model has it: so much is lost over this distance, between
/// antennas this high.
const PINNED_DB: f64 = 108.0;
const PINNED_M: f64 = 250.0;
const PINNED_HEIGHT_M: f64 = 0.5;

/// What an antenna gains by standing at `height_m`.
pub(crate) fn height_gain_db(height_m: f64) -> f64 {
    20.0 * (height_m / PINNED_HEIGHT_M).log10()
}

/// The height at which an antenna gains so much.
pub(crate) fn height_m(gain_db: f64) -> f64 {
    PINNED_HEIGHT_M * 10_f64.powf(gain_db / 20.0)
}

fn ground_db(distance_m: f64, heights_m: [f64; 2]) -> f64 {
    let gain_db: f64 = heights_m.map(height_gain_db).iter().sum();
    PINNED_DB + decibels(distance_m / PINNED_M) - gain_db
}

impl Band {
    fn free_space_db(self, distance_m: f64) -> f64 {
        let wavelength_m = match self {
            Band::Mhz868 => 0.345,
            Band::Mhz2400 => 0.123,
        };
        20.0 * (4.0 * PI * distance_m / wavelength_m).log10()
    }

    /// What is lost between antennas at `heights_m`. No height makes it less than in free space.
    pub fn loss_db(self, distance_m: f64, heights_m: [f64; 2]) -> f64 {
        ground_db(distance_m, heights_m).max(self.free_space_db(distance_m))
    }

    /// The distance over which so much is lost.
    pub fn reach_m(self, loss_db: f64, heights_m: [f64; 2]) -> f64 {
        let in_free_space = 10_f64.powf((loss_db - self.free_space_db(1.0)) / 20.0);
        range_ratio(loss_db - ground_db(1.0, heights_m)).min(in_free_space)
    }

    /// The lowest mast, and none under `antenna_m`, from which no more than `loss_db` is lost on
    /// the way to an antenna at that height.
    pub fn mast_m(self, loss_db: f64, distance_m: f64, antenna_m: f64) -> Option<f64> {
        let short_db = ground_db(distance_m, [antenna_m; 2]) - loss_db;
        let mast_m = height_m(height_gain_db(antenna_m) + short_db.max(0.0));
        (self.free_space_db(distance_m) <= loss_db).then_some(mast_m)
    }

    /// The mast above which the path of `distance_m` gains no more, and so leaves the law.
    pub(crate) fn lawful_mast_m(self, distance_m: f64, antenna_m: f64) -> f64 {
        let mast_m = self.mast_m(self.free_space_db(distance_m), distance_m, antenna_m);
        mast_m.unwrap_or(antenna_m)
    }
}
