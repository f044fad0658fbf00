//! The law of path loss, and a fixed station's steps of power.

use serde::{Deserialize, Serialize};

/// Power falls with this power of the distance near the ground, so 1 dB is 7% of the range.
pub const PATH_LOSS_EXPONENT: f64 = 3.3;

/// What so many decibels do to a range.
pub fn range_ratio(db: f64) -> f64 {
    libm::exp10(db / (10.0 * PATH_LOSS_EXPONENT))
}

/// The decibels that multiply a range by `ratio`.
pub fn decibels(ratio: f64) -> f64 {
    10.0 * PATH_LOSS_EXPONENT * libm::log10(ratio)
}

/// A step of power. The lowest is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Step(pub u8);

impl Step {
    /// The steps by which this is louder than `other`.
    pub fn over(self, other: Step) -> i32 {
        i32::from(self.0) - i32::from(other.0)
    }
}

/// A radio's steps, evenly spaced in decibels.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ladder {
    reach_m: f64,
    /// The natural logarithm of one step's ratio of ranges.
    rise: f64,
    top: Step,
}

impl Ladder {
    /// Steps of `step_db` from `reach_m` down to `lowest_m`, or the highest 256 of them.
    pub fn new(reach_m: f64, lowest_m: f64, step_db: f64) -> Ladder {
        Ladder {
            reach_m,
            rise: libm::log(range_ratio(step_db)),
            top: Step((decibels(reach_m / lowest_m) / step_db) as u8),
        }
    }

    /// Full power.
    pub fn top(&self) -> Step {
        self.top
    }

    /// How far `step` reaches on flat ground.
    pub fn range_m(&self, step: Step) -> f64 {
        self.reach_m * self.ratio(step.over(self.top))
    }

    /// The lowest step that spans `distance_m`.
    pub fn reaching(&self, distance_m: f64) -> Option<Step> {
        let steps = self.steps_for(distance_m / self.reach_m);
        self.shifted(self.top, steps.max(-i32::from(self.top.0)))
    }

    /// The highest step that does not.
    pub fn short_of(&self, distance_m: f64) -> Option<Step> {
        let reaching = self.reaching(distance_m);
        reaching.map_or(Some(self.top), |it| self.shifted(it, -1))
    }

    /// The step so many above `step`, if there is one.
    pub fn shifted(&self, step: Step, by: i32) -> Option<Step> {
        let shifted = u8::try_from(by.saturating_add(step.0.into())).ok()?;
        Some(Step(shifted)).filter(|&it| it <= self.top)
    }

    /// What so many steps do to a range.
    pub(super) fn ratio(&self, steps: i32) -> f64 {
        libm::exp(self.rise * f64::from(steps))
    }

    /// The fewest steps that multiply a range by `ratio` or more.
    pub(super) fn steps_for(&self, ratio: f64) -> i32 {
        libm::ceil(libm::log(ratio.max(0.0)) / self.rise) as i32
    }
}
