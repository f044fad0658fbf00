use std::borrow::Borrow;

use serde::Serialize;
use statrs::distribution::{Beta, Binomial, ContinuousCDF, DiscreteCDF, Normal};
use statrs::statistics::{Data, OrderStatistics, Statistics};

/// How many independent guesses were right.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Score {
    pub right: usize,
    pub trials: usize,
    pub accuracy: f64,
    /// The one-sided lower 95% bound on the true share (Clopper-Pearson).
    pub lower: f64,
    /// The one-sided upper 95% bound on the true share (Clopper-Pearson).
    pub upper: f64,
}

impl Score {
    /// The score of some guesses, given whether each was right.
    pub fn of(guesses: impl IntoIterator<Item = bool>) -> Self {
        let count = |(right, trials), guess| (right + usize::from(guess), trials + 1);
        let (right, trials) = guesses.into_iter().fold((0, 0), count);
        let (hits, misses) = (right as f64, (trials - right) as f64);
        Score {
            right,
            trials,
            accuracy: hits / trials as f64,
            lower: Beta::new(hits, misses + 1.0).map_or(0.0, |beta| beta.inverse_cdf(0.05)),
            upper: Beta::new(hits + 1.0, misses).map_or(1.0, |beta| beta.inverse_cdf(0.95)),
        }
    }
}

/// The accuracies between which `trials` blind guesses land 95% of the time, when each is right
/// with probability `chance`.
pub fn chance_interval(chance: f64, trials: usize) -> [f64; 2] {
    let blind = Binomial::new(chance, trials as u64).expect("chance is a probability");
    [0.025, 0.975].map(|tail| {
        let right = (0..trials as u64).find(|&right| blind.cdf(right) >= tail);
        right.map_or(1.0, |right| right as f64 / trials as f64)
    })
}

/// The mean. The library's divides once for every value.
pub fn mean(values: impl IntoIterator<Item: Borrow<f64>>) -> f64 {
    let (mut sum, mut count) = (0.0, 0.0);
    for it in values {
        (sum, count) = (sum + it.borrow(), count + 1.0);
    }
    sum / count
}

pub fn variance(values: &[f64]) -> f64 {
    values.population_variance()
}

/// Pearson's correlation, or 0 when either side is constant.
pub fn correlation(a: &[f64], b: &[f64]) -> f64 {
    let spread = (variance(a) * variance(b)).sqrt();
    if spread > 1e-12 {
        a.population_covariance(b) / spread
    } else {
        0.0
    }
}

/// The first half of `values`, which is mesh A's, and the second, which is B's.
pub fn halves(values: &[f64]) -> [&[f64]; 2] {
    values.split_at(values.len() / 2).into()
}

/// How far B's values lie above A's, key by key, in deviations of what swapping each pair at
/// random gives. Unlike Student's t, it is not inflated by rare or constant values.
pub fn paired_z(values: &[f64]) -> f64 {
    let [a, b] = halves(values);
    let differences = || a.iter().zip(b).map(|(a, b)| b - a);
    let squares: f64 = differences().map(|it| it * it).sum();
    differences().sum::<f64>() / (squares + 1e-18).sqrt()
}

pub fn median(values: &[f64]) -> f64 {
    OrderStatistics::median(&mut Data::new(values.to_vec()))
}

/// The size that any of `tests` standard normal statistics passes with probability at most `risk`.
pub fn z_threshold(risk: f64, tests: usize) -> f64 {
    -Normal::standard().inverse_cdf(risk / 2.0 / tests.max(1) as f64)
}
