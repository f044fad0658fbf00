//! A fence's steps of power, in the units of a plan.

use alloc::vec::Vec;

use crate::FULL_RANGE;
use crate::fence::{Design, Step};

#[derive(Clone, Default)]
pub(crate) struct Powers {
    /// By step.
    pub ranges: Vec<u16>,
    design: Design,
}

impl Powers {
    pub fn of(design: &Design) -> Powers {
        let ladder = design.ladder();
        let range = |step| parts(ladder.range_m(Step(step)) / design.reach_m);
        Powers {
            ranges: (0..=ladder.top().0).map(range).collect(),
            design: *design,
        }
    }

    /// That of a muffled listener.
    pub fn hearing(&self, raise: u8) -> u16 {
        parts(self.design.hearing(raise))
    }
}

/// Rounds up, as a channel rounds what a path needs, or a step would not span its own range.
fn parts(share: f64) -> u16 {
    libm::ceil(share * f64::from(FULL_RANGE)) as u16
}
