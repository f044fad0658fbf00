//! A group's counts in the forms that undo masks. Masks multiply rates, so they add to
//! logarithms and cancel in shares.

use super::counts::ByPart;
use super::{Counts, Groups, PARTS};

/// What each reading of a single post, a pair and a triple is.
#[rustfmt::skip]
pub(crate) const MEANINGS: [&[&str]; 3] = [
    &[
        "frames heard", "runs with no frame",
        "unevenness of the frames over the run", "unevenness of the frames over the run",
        "unevenness of the frames over the run", "trend of the frames over the run",
        "frames heard in the same slot as a distant post",
        "slots with energy", "unevenness of the energy over the run",
        "frames in one part of the run", "frames in one part of the run",
        "frames in one part of the run", "frames in one part of the run",
    ],
    &[
        "frames that both posts heard", "frames that both posts heard",
        "slots in which two posts heard different frames", "slots in which two posts heard different frames",
        "frames that only one of two posts heard", "frames that only one of two posts heard",
        "frames that only one of two posts heard", "frames that only one of two posts heard",
        "runs in which a post heard nothing alone", "runs in which a post heard nothing alone",
        "runs in which a post heard nothing alone",
        "runs in which a post heard little alone", "runs in which a post heard little alone",
        "ratio of two posts' frames", "ratio of two posts' frames",
        "unevenness of two posts' agreement over the run", "unevenness of two posts' agreement over the run",
        "unevenness of two posts' agreement over the run",
    ],
    &["slots heard by one, two or all of three posts"; 14],
];

/// Which readings of each are the logarithms of its counts.
pub(crate) const LOGARITHMS: [&[usize]; 3] = [&[0], &[0, 2, 4, 6], &[]];

/// Which are 1 if something happened, and otherwise 0.
pub(crate) const EVENTS: [&[usize]; 3] = [&[1], &[8, 9], &[]];

/// A count under this share of a group's total is faint.
const FAINT: f32 = 0.01;

type Parts = [f32; PARTS];

/// Appends the readings of `groups.all[group]`.
pub(crate) fn read(groups: &Groups, counts: &Counts, group: usize, out: &mut Vec<f32>) {
    let parts = |counts: ByPart| counts.map(|count| count as f32);
    let all = |group: usize| parts(counts.all[group]);
    let linked = parts(counts.linked[group]);
    match groups.all[group][..] {
        [post] => {
            let (heard, busy) = (all(post), parts(counts.busy[post]));
            let [least, most] =
                [f32::min, f32::max].map(|pick| heard.into_iter().fold(heard[0], pick));
            let frames = total(heard);
            let noise = (frames + 1.0).sqrt();
            out.extend([frames.ln_1p(), f32::from(frames == 0.0), unevenness(heard)]);
            out.extend([least, most].map(|part| (PARTS as f32 * part - frames) / noise));
            out.push((heard[PARTS - 1] - heard[0]) / noise);
            out.extend([
                share(total(linked), frames),
                total(busy).ln_1p(),
                unevenness(busy),
            ]);
            out.extend(heard.map(|part| (PARTS as f32 * part - frames) / noise));
        }
        [a, b] => {
            let both = all(group);
            let outcomes = [
                linked,
                less(both, linked),
                less(all(a), both),
                less(all(b), both),
            ];
            let totals = outcomes.map(total);
            let slots = logs_and_shares(totals, out);
            let [.., only_a, only_b] = totals;
            out.extend([only_a, only_b, only_a + only_b].map(|count| f32::from(count == 0.0)));
            out.extend(
                [only_a, only_b].map(|count| f32::from(count > 0.0 && count < FAINT * slots)),
            );
            let ratio = total(all(a)).ln_1p() - total(all(b)).ln_1p();
            out.extend([ratio, ratio.abs()]);
            out.extend([0, 2, 3].map(|outcome| unevenness(outcomes[outcome])));
        }
        [a, b, c] => {
            let abc = total(all(group));
            let [ab, ac, bc] =
                [(a, b), (a, c), (b, c)].map(|(x, y)| total(all(groups.pair(x, y))) - abc);
            let [a, b, c] = [a, b, c].map(|post| total(all(post)) - abc);
            logs_and_shares(
                [abc, ab, ac, bc, a - ab - ac, b - ab - bc, c - ac - bc],
                out,
            );
        }
        _ => unreachable!("a group has one to three posts"),
    }
}

/// Appends both for each of some exclusive outcomes, and returns their sum.
fn logs_and_shares<const N: usize>(counts: [f32; N], out: &mut Vec<f32>) -> f32 {
    let sum = counts.iter().sum();
    out.extend(
        counts
            .iter()
            .flat_map(|&count| [count.ln_1p(), share(count, sum).sqrt()]),
    );
    sum
}

fn total(parts: Parts) -> f32 {
    parts.iter().sum()
}

fn less(a: Parts, b: Parts) -> Parts {
    std::array::from_fn(|part| a[part] - b[part])
}

fn share(count: f32, sum: f32) -> f32 {
    count / sum.max(1.0)
}

/// The logarithm of the parts' chi-square against a steady rate.
fn unevenness(parts: Parts) -> f32 {
    let mean = total(parts) / PARTS as f32;
    share(total(parts.map(|part| (part - mean).powi(2))), mean).ln_1p()
}
