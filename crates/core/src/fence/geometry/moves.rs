//! Tells from a station's paths whether it has been moved. Drift changes them all alike, and a move
//! of another station changes one. `journal/noticing-a-moved-relay.md` has the figures.

use alloc::vec::Vec;

use super::{Design, Index, decibels};
use crate::basics::vector::Vector;

/// Paths may drift apart by this much, besides a step of rounding.
const STILL_DB: f64 = 0.5;

/// A path is measured to this many steps, of no less than `FINEST_DB`.
const NOISE: f64 = 0.5;
const FINEST_DB: f64 = 0.25;

/// Another place must lower the misfit by so much, and by so many times what each path has left of it.
const PLAIN_GAIN: [f64; 2] = [14.0, 30.0];

/// A station that has moved goes on saying so at this share of that, or one lost frame would clear it.
const HOLD: f64 = 0.35;

/// Two stations that a rockfall has carried off must not pass for a move of this one.
const ODD_PATHS: usize = 2;

/// A path, and the least and the most steps by which it has grown.
#[derive(Clone, Copy)]
pub(super) struct Change {
    /// Its other end, and where that was surveyed, as seen from here.
    pub other: Index,
    pub to: Vector,
    pub least: i16,
    pub most: i16,
}

/// The change that three paths in four have, but for rounding and the survey's error.
pub(super) fn usual(design: &Design, changes: &[Change]) -> Option<i16> {
    let mut steps = Vec::from_iter(changes.iter().map(|it| it.most));
    steps.sort_unstable();
    let usual = *steps.get(steps.len() / 2)?;
    let is_alike = |it: &&Change| f64::from((it.most - usual).abs()) <= 1.0 + slack(design, it);
    (4 * changes.iter().filter(is_alike).count() >= 3 * steps.len()).then_some(usual)
}

/// Whether more than `few` paths have surely grown beyond as many others. On rough ground any move does that.
pub(super) fn are_scattered(design: &Design, changes: &[Change], few: usize) -> bool {
    let extreme = |steps: fn(&Change) -> i16| {
        let sure = |it| f64::from(steps(it)) - slack(design, it);
        let mut all = Vec::from_iter(changes.iter().map(sure));
        all.sort_unstable_by(|a, b| b.total_cmp(a));
        all.get(few).copied().unwrap_or(0.0)
    };
    (extreme(|it| it.least) + extreme(|it| -it.most) - 1.0) * design.step_db > STILL_DB
}

/// Whether they fit another place far better than the surveyed one.
pub(super) fn fit_another_place(design: &Design, changes: &[Change], had_moved: bool) -> bool {
    // A place and a drift take three.
    let spare = changes.len().saturating_sub(ODD_PATHS + 3);
    let [least, times] = PLAIN_GAIN.map(|it| if had_moved { HOLD * it } else { it });
    let samples = Vec::from_iter(changes.iter().map(|it| Sample::of(design, it)));
    if spare < 3 || misfit(samples.iter(), design.error_m() / 4.0) < least {
        return false;
    }
    let [here, anywhere] = [design.error_m() / 4.0, design.reach_m].map(|off_m| {
        let mut kept = samples.clone();
        for _ in 0..ODD_PATHS {
            let without = |it| (misfit(kept[..it].iter().chain(&kept[it + 1..]), off_m), it);
            let oddest = (0..kept.len())
                .map(without)
                .min_by(|a, b| a.0.total_cmp(&b.0));
            kept.swap_remove(oddest.expect("some are spare").1);
        }
        misfit(kept.iter(), off_m)
    });
    here - anywhere > least.max(times * anywhere / spare as f64)
}

/// One path in a fit by least squares.
#[derive(Clone)]
struct Sample {
    /// The steps that a metre to the east makes, those to the north, and those that were measured.
    steps: [f64; 3],
    weight: f64,
}

impl Sample {
    fn of(design: &Design, it: &Change) -> Sample {
        let slope = it.to.unit() * steps_for(design, 1.0, it);
        let [least, most] = [it.least, it.most].map(f64::from);
        let noise = NOISE * (FINEST_DB / design.step_db).max(1.0);
        let errors = [noise, slack(design, it) / 2.0, (most - least) / 2.0];
        Sample {
            steps: [slope.0, slope.1, (least + most) / 2.0],
            weight: 1.0 / errors.iter().map(|it| it * it).sum::<f64>(),
        }
    }
}

/// The weighted squares that are left by any common drift, and a place about `off_m` from the surveyed one.
fn misfit<'a>(samples: impl Iterator<Item = &'a Sample> + Clone, off_m: f64) -> f64 {
    let sum = |of: &dyn Fn([f64; 3]) -> f64| -> f64 {
        samples.clone().map(|it| it.weight * of(it.steps)).sum()
    };
    let means = [0, 1, 2].map(|nth| sum(&|it| it[nth]) / sum(&|_| 1.0));
    let product = |a: usize, b: usize| sum(&|it| (it[a] - means[a]) * (it[b] - means[b]));
    let [xx, yy] = [0, 1].map(|it| product(it, it) + 1.0 / (off_m * off_m));
    let (xy, xz, yz) = (product(0, 1), product(0, 2), product(1, 2));
    product(2, 2) - (yy * xz * xz - 2.0 * xy * xz * yz + xx * yz * yz) / (xx * yy - xy * xy)
}

/// The steps that the survey's error at one end can make.
fn slack(design: &Design, change: &Change) -> f64 {
    steps_for(design, design.survey_m, change)
}

fn steps_for(design: &Design, more_m: f64, change: &Change) -> f64 {
    decibels(1.0 + more_m / change.to.length()) / design.step_db
}
