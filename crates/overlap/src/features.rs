//! What the rival makes of one pair's recording.

use std::f64::consts::TAU;

use quiet_mesh_learn::{mean, variance};

use crate::recording::Pair;

/// The edges of the bins for steps away from the usual agreement.
const STEPS: [f64; 9] = [0.0, 0.015, 0.03, 0.045, 0.065, 0.09, 0.13, 0.19, 1.0];
const QUANTILES: [f64; 9] = [0.0, 0.02, 0.1, 0.25, 0.5, 0.75, 0.9, 0.98, 1.0];
/// The largest earshot of a pair that is looked for.
const MOST_STATIONS: usize = 64;

/// The features of one pair. A crash or a move shifts the agreement by one station's share, so
/// the sizes of its steps count stations, as do the fractions that it settles on.
pub(crate) fn of(pair: &Pair, range_m: f64, laps: f64) -> Vec<f64> {
    let [a, b] = pair.posts;
    let gap_m = a.distance(b);
    let mut sorted = pair.agreements.clone();
    sorted.sort_by(f64::total_cmp);
    let noise = |level: f64| (level * (1.0 - level) * (1.0 - level / 2.0) / laps).sqrt();
    let levels = levels(&sorted, noise);
    let (usual, average) = (levels[0].0, mean(&sorted));
    let by_length = (2.0 * range_m - gap_m) / (2.0 * range_m + gap_m);
    let share = |of: &dyn Fn(f64) -> bool| {
        sorted.iter().filter(|&&it| of(it)).count() as f64 / sorted.len() as f64
    };
    let spread = variance(&sorted) - noise(average).powi(2);
    let mut row = vec![
        gap_m,
        (a.y_m - b.y_m).abs(),
        (a.y_m + b.y_m).abs(),
        average,
        usual,
        average - by_length,
        (1.0 - average) / (1.0 - by_length).max(1e-6),
        (usual - average).abs(),
        spread,
        spread / (average * (1.0 - average)).max(1e-6),
        share(&|it| it == 0.0),
        share(&|it| it == 1.0),
        sorted.iter().copied().find(|&it| it > 0.0).unwrap_or(1.0),
        sorted.iter().copied().rfind(|&it| it < 1.0).unwrap_or(0.0),
        levels.len() as f64,
        -levels.iter().map(|it| it.1 * it.1.ln()).sum::<f64>(),
        levels[0].1,
    ];
    let at = |quantile: f64| sorted[(quantile * (sorted.len() - 1) as f64).round() as usize];
    row.extend(QUANTILES.map(|quantile| at(quantile) - average));
    for rank in 1..4 {
        let (level, weight) = levels.get(rank).copied().unwrap_or((usual, 0.0));
        row.extend([(level - usual).abs(), weight]);
    }
    for bin in STEPS.windows(2) {
        let within = |step: f64| bin[0] < step && step <= bin[1];
        row.extend([
            share(&|it| within(it - usual)),
            share(&|it| within(usual - it)),
        ]);
        let changes = pair
            .agreements
            .windows(2)
            .map(|runs| (runs[1] - runs[0]).abs());
        row.push(changes.filter(|&change| within(change)).count() as f64 / sorted.len() as f64);
    }
    row.extend(denominators(&levels, usual, sorted.len(), noise));
    row
}

/// The values that the agreement settles on, each with its share of the runs, commonest first.
fn levels(sorted: &[f64], noise: impl Fn(f64) -> f64) -> Vec<(f64, f64)> {
    let mut rest = sorted.to_vec();
    let mut levels = Vec::new();
    while !rest.is_empty() {
        let window = |from: usize| {
            from..rest.partition_point(|&it| it <= rest[from] + 4.5 * noise(rest[from]))
        };
        let fullest = (0..rest.len())
            .map(window)
            .max_by_key(|it| it.len())
            .unwrap_or_default();
        let runs: Vec<f64> = rest.drain(fullest).collect();
        levels.push((mean(&runs), runs.len() as f64 / sorted.len() as f64));
    }
    levels
}

/// How well the levels sit on fractions with each denominator, and the least denominator that
/// explains the usual level.
fn denominators(
    levels: &[(f64, f64)],
    usual: f64,
    runs: usize,
    noise: impl Fn(f64) -> f64,
) -> Vec<f64> {
    let fit = |denominator: usize| {
        let terms = levels
            .iter()
            .map(|(level, share)| share * (TAU * denominator as f64 * level).cos());
        terms.sum::<f64>()
    };
    let fits: Vec<f64> = (4..=MOST_STATIONS).map(fit).collect();
    let error = 3.0 * noise(usual) / (levels[0].1 * runs as f64).sqrt();
    let explains = |&denominator: &usize| {
        let scaled = usual * denominator as f64;
        (scaled - scaled.round()).abs() <= error * denominator as f64
    };
    let least = (1..=MOST_STATIONS).find(explains).unwrap_or(MOST_STATIONS);
    let best = (0..fits.len())
        .max_by(|&a, &b| fits[a].total_cmp(&fits[b]))
        .unwrap_or(0);
    let mut row = vec![least as f64, best as f64, fits[best]];
    row.extend(&fits[..17]);
    row
}
