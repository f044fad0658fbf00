//! A fence's steps of power, in the units of a plan.

use alloc::vec::Vec;

use crate::FULL_RANGE;
use crate::fence::{Design, Step, range_ratio};

#[derive(Clone, Default)]
pub(crate) struct Powers {
    /// By step.
    pub ranges: Vec<u16>,
    /// That of a muffled listener.
    pub hearing: u16,
}

impl Powers {
    pub fn of(design: &Design) -> Powers {
        // Up, as a channel rounds what a path needs, or a step would not span its own range.
        let parts = |share: f64| libm::ceil(share * f64::from(FULL_RANGE)) as u16;
        let ladder = design.ladder();
        let range = |step| parts(ladder.range_m(Step(step)) / design.reach_m);
        Powers {
            ranges: (0..=ladder.top().0).map(range).collect(),
            hearing: parts(range_ratio(-f64::from(design.muffle) * design.step_db)),
        }
    }
}
