//! The ranges that a radio can send at.

use alloc::vec::Vec;

use super::Fence;
use crate::FULL_RANGE;
pub use crate::thin::PATH_LOSS_EXPONENT;

/// The step that is used on a radio that can send at any power.
const FINE_STEP_DB: f64 = 0.25;

/// How far a range may be off through rounding, in parts of [`FULL_RANGE`].
const ROUNDING: f64 = 4.0;

/// One step of power.
#[derive(Clone, Copy)]
pub(super) struct Rung {
    /// The range as a plan gives it: just over the step's, so that a radio rounds down to the step.
    pub code: u16,
    /// It reaches everything this near.
    pub surely_m: f64,
    /// It reaches nothing further than this.
    pub at_most_m: f64,
}

/// A radio's steps, from the lowest.
pub(super) struct Ladder(Vec<Rung>);

impl Ladder {
    pub fn new(fence: &Fence, full_range_m: f64) -> Ladder {
        let step_db = match fence.power_step_db {
            0.0 => FINE_STEP_DB,
            step_db => step_db,
        };
        let full = f64::from(FULL_RANGE);
        let rung = |down: u32| {
            let parts =
                full * libm::exp10(-f64::from(down) * step_db / (10.0 * PATH_LOSS_EXPONENT));
            Rung {
                code: (parts + 2.0) as u16,
                surely_m: (parts - ROUNDING) / full * full_range_m,
                at_most_m: (parts + ROUNDING) / full * full_range_m,
            }
        };
        let rungs = (0..=(fence.power_span_db / step_db) as u32).map(rung);
        // Further down, a plan's ranges are too coarse to tell one step from the next.
        let mut rungs: Vec<Rung> = rungs.take_while(|it| it.code > FULL_RANGE / 50).collect();
        rungs.reverse();
        Ladder(rungs)
    }

    /// The lowest step that surely spans `distance_m`.
    pub fn reaching(&self, distance_m: f64) -> Option<Rung> {
        let short = self.0.partition_point(|it| it.surely_m < distance_m);
        self.0.get(short).copied()
    }

    /// The highest step that surely does not.
    pub fn short_of(&self, distance_m: f64) -> Option<Rung> {
        let short = self.0.partition_point(|it| it.at_most_m < distance_m);
        self.0[..short].last().copied()
    }

    pub fn lowest(&self) -> Rung {
        self.0[0]
    }
}
