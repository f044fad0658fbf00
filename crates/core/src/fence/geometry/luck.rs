//! What a listener makes of rough ground.
//!
//! Under shadowing a cover has no sharp edge. One that falls short towards the listener may go far
//! past it a little to the side, and a place is bare only if a dozen covers all miss it. Taken as
//! discs, the same answers would shut a quarter of the cells, and hide no better for it.
//! `journal/thin-fence-in-rough-terrain.md` has the figures.

use super::{Design, decibels, range_ratio};

/// On flat ground, radios' powers may be this far off without being taken for shadowing.
const RADIOS_DB: f64 = 1.0;

/// Fewer answers say too little about the ground.
const FEWEST_ANSWERS: usize = 6;

/// The factor by which covers count for more than their discs. `losses_db` says by how much each
/// answer was louder than the survey calls for. The factor is 1 while most of those agree, as they
/// do on flat ground.
pub(super) fn luck(design: &Design, losses_db: &mut [f64]) -> f64 {
    if losses_db.len() < FEWEST_ANSWERS {
        return 1.0;
    }
    let usual_db = median(losses_db);
    for loss_db in &mut *losses_db {
        *loss_db = (*loss_db - usual_db).abs();
    }
    // An answer is rounded up to a step, and after a loss is a few steps louder still.
    let slack_db = 2.0 * design.step_db;
    let survey_db = decibels(1.0 + design.error_m() / (2.0 * design.range_m));
    range_ratio(2.0 * (median(losses_db) - RADIOS_DB - slack_db - survey_db).max(0.0))
}

/// The lower median of one value or more.
pub(super) fn median(values: &mut [f64]) -> f64 {
    *(values.select_nth_unstable_by((values.len() - 1) / 2, f64::total_cmp)).1
}
