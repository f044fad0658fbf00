//! The ways in which the rival guesses. Their settings are fixed, so the scored runs choose nothing.

use std::collections::BTreeMap;
use std::iter::zip;

use anyhow::Result;
use itertools::Itertools;
use rayon::prelude::*;

use super::likelihood;
use super::table::{Feature, Table, allowing_for_failures};
use crate::learn::{
    Linear, Samples, TreeShape, Trees, column, from_columns, halves, mean, paired_z, variance,
};

/// In the order of [`Guesses::odds`].
pub(crate) const CLASSIFIERS: [&str; 5] = [
    "clusters, summed",
    "clusters, stacked",
    "weighted features",
    "boosted trees",
    "likelihood of events",
];

/// The quantiles at which a logarithm's line may bend.
const KNOTS: [f64; 3] = [0.03, 0.3, 0.7];
const PENALTY: f64 = 300.0;
/// The features that differ most go to one model, which penalises each by how little it differs.
const WEIGHTED_FEATURES: usize = 300;
const WEIGHTED_PENALTY: f64 = 2000.0;
/// The trees take this many beside the clusters' odds.
const TREE_FEATURES: usize = 40;
const TREES: TreeShape = TreeShape {
    trees: 50,
    depth: 3,
    learning_rate: 0.1,
    min_leaf_weight: 5.0,
};

pub(crate) struct Guesses {
    /// For each classifier, a number for each unseen run that is positive if it guesses B.
    pub odds: [Vec<f64>; 5],
    /// For each [model](Feature::model), the mean log-odds that it adds for the right mesh in
    /// training, on runs that it was not fitted to.
    pub evidence: BTreeMap<usize, f64>,
}

/// Learns from the first table, and guesses at each row of the second.
pub(crate) fn guess(features: &[Feature], tables: [&Table; 2]) -> Result<Guesses> {
    let likely = likelihood::log_odds(features, tables[0], tables[1]);

    let [training, unseen] = &allowing_for_failures(features, tables);
    let model = |&at: &usize| features[at].model;
    let models = BTreeMap::from_iter((0..features.len()).into_group_map_by(model));
    let fit =
        |(_, columns): (_, &Vec<usize>)| log_odds(bases(features, columns, [training, unseen]));
    let (held_out, fresh): (Vec<_>, Vec<_>) = models.par_iter().map(fit).unzip();
    let shifts = held_out.iter().map(|it| shift(it) / 2.0);
    let evidence = zip(models.into_keys(), shifts).collect();
    let clusters = [held_out, fresh].map(|odds| from_columns(&odds));
    let summed = (clusters.each_ref()).map(|odds| Vec::from(odds.column_sum().data));
    let (stack, _) = Linear::fit_paired(&clusters[0], |_| PENALTY);
    let stacked = stack.predict(&clusters[1]);

    let ranked = rank(training);
    let [seen, new] = bases(features, &ranked, [training, unseen]);
    let worth = |at| ((paired_z(column(&seen, at)).abs() - 1.0).max(0.3) / 2.0).powi(2);
    let penalty = |at| WEIGHTED_PENALTY / worth(at).powi(2);
    let weighted = Linear::fit_paired(&seen, penalty).0.predict(&new);

    let [seen, new] = [0, 1].map(|set| {
        let best =
            (ranked.iter().take(TREE_FEATURES)).map(|&at| column([training, unseen][set], at));
        let odds = (0..clusters[set].ncols()).map(|at| column(&clusters[set], at));
        from_columns(&best.chain(odds).chain([&summed[set][..]]).collect_vec())
    });
    let is_b = [0.0, 1.0].map(|it| vec![it; seen.nrows() / 2]).concat();
    let trees = Trees::classify(&seen, &is_b, TREES)?.predict(&new);
    let [_, summed] = summed;
    Ok(Guesses {
        odds: [summed, stacked, weighted, trees, likely],
        evidence,
    })
}

/// Some columns of both sets, with bends in the logarithms.
fn bases(features: &[Feature], columns: &[usize], sets: [&Samples; 2]) -> [Samples; 2] {
    let mut knots = Vec::new();
    for &at in columns {
        let mut values = column(sets[0], at).to_vec();
        if knots.is_empty() || values.iter().any(|&it| it != values[0]) {
            knots.push((at, f64::NEG_INFINITY));
        }
        values.retain(|&it| features[at].is_logarithm && it > 0.0);
        values.sort_unstable_by(f64::total_cmp);
        let quantile = |share: &f64| values.get((share * values.len() as f64) as usize);
        knots.extend(KNOTS.iter().filter_map(quantile).map(|&knot| (at, knot)));
    }
    sets.map(|set| {
        Samples::from_fn(set.nrows(), knots.len(), |row, at| {
            set[(row, knots[at].0)].max(knots[at].1)
        })
    })
}

/// A linear model's log-odds for held-out training runs, and for unseen ones. A model that has
/// learned only noise says nothing, or it would drown one that has not.
fn log_odds([training, unseen]: [Samples; 2]) -> (Vec<f64>, Vec<f64>) {
    let (model, held_out) = Linear::fit_paired(&training, |_| PENALTY);
    let spread = halves(&held_out).map(variance).iter().sum::<f64>() / 2.0;
    let trust = (1.0 - paired_z(&held_out).max(0.0).powi(-2)).max(0.0);
    let slope = trust * shift(&held_out) / (spread + 1e-9);
    let odds = |scores: Vec<f64>| scores.into_iter().map(|it| slope * it).collect();
    (odds(held_out), odds(model.predict(&unseen)))
}

/// B's mean less A's.
fn shift(values: &[f64]) -> f64 {
    let [a, b] = halves(values).map(mean);
    b - a
}

/// How far a column's mean, and its spread, differ between the meshes.
pub(crate) fn differences(values: &[f64]) -> [f64; 2] {
    let centre = mean(values);
    let deviations: Vec<f64> = values.iter().map(|it| (it - centre).abs()).collect();
    [values, &deviations].map(|values| paired_z(values).abs())
}

/// The columns that differ most, from the first.
fn rank(training: &Samples) -> Vec<usize> {
    let difference = |at| (differences(column(training, at)).into_iter()).fold(0.0, f64::max);
    let all = (0..training.ncols()).map(difference).enumerate();
    let ranked = all.sorted_by(|a, b| b.1.total_cmp(&a.1));
    ranked.take(WEIGHTED_FEATURES).map(|it| it.0).collect()
}
