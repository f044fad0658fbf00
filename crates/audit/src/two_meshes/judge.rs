//! Trains the rival on two recordings, and scores it on runs that it has not seen.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::classifiers::{CLASSIFIERS, differences, guess};
use super::table::{Feature, Table, features};
use crate::features::{Groups, Heard};
use crate::learn::{Samples, Score, chance_interval, column, halves, mean, paired_z, z_threshold};

/// How often two meshes that sound alike may be said to differ.
const FALSE_ALARM: f64 = 1e-3;
const POOL_SIZES: [usize; 10] = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000];
/// Fewer pools than this of each mesh would give a meaningless accuracy.
const LEAST_POOLS: usize = 10;

/// How many runs of each mesh the rival is given.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RunCounts {
    #[serde(rename = "train_runs_each")]
    pub train: usize,
    #[serde(rename = "test_runs_each")]
    pub test: usize,
}

impl RunCounts {
    pub fn new(train: usize, test: usize) -> Self {
        RunCounts { train, test }
    }
}

/// One classifier on the unseen runs.
#[derive(Clone, Debug, Serialize)]
pub struct Attempt {
    pub classifier: &'static str,
    /// On single runs.
    #[serde(flatten)]
    pub score: Score,
    /// How far its odds for B's runs lie above those for A's, in deviations.
    pub z: f64,
    /// Whether that is more than luck.
    pub significant: bool,
    /// On single runs, and then on larger and larger pools of them.
    pub pooled: Vec<PoolScore>,
}

/// One classifier on pools of unseen runs.
#[derive(Clone, Debug, Serialize)]
pub struct PoolScore {
    pub runs: usize,
    #[serde(flatten)]
    pub score: Score,
    /// Where blind guesses on as many pools land 95% of the time.
    pub chance: [f64; 2],
}

/// A kind of feature in which the meshes differ by more than chance allows.
#[derive(Clone, Debug, Serialize)]
pub struct Clue {
    /// What was counted.
    pub feature: &'static str,
    /// Every post at which it differs. None when it is counted over all posts.
    pub posts: BTreeSet<u32>,
    /// The posts at which it differs most.
    pub strongest: Vec<u32>,
    /// Whether that is in its `mean` or its `spread`.
    pub statistic: &'static str,
    /// By how many deviations.
    pub z: f64,
}

pub(crate) struct Judgement {
    pub attempts: Vec<Attempt>,
    /// Strongest first.
    pub clues: Vec<Clue>,
    /// For each cluster, the log-odds that it adds for the right mesh in training.
    pub evidence: BTreeMap<usize, f64>,
}

/// Clues name the posts by their `ids`.
pub(crate) fn judge(
    groups: &Groups,
    ids: &[u32],
    meshes: [&[Heard]; 2],
    runs: RunCounts,
) -> Result<Judgement> {
    ensure!(
        runs.train >= 2 && runs.test >= 1,
        "too few runs: the audit trains on at least 2 of each mesh, and scores on others"
    );
    let all = runs.train + runs.test;
    let features = features(groups, &meshes[0][0]);
    let [training, unseen] =
        [0..runs.train, runs.train..all].map(|runs| Table::of(groups, meshes, runs));
    let guesses = guess(&features, [&training, &unseen])?;
    // Half of the risk of a false alarm goes to the classifiers, and half to single features.
    let threshold = z_threshold(FALSE_ALARM / 2.0, CLASSIFIERS.len());
    let attempt = |(classifier, odds): (&'static str, Vec<f64>)| {
        let (z, pooled) = (paired_z(&odds), pool(&odds));
        Attempt {
            classifier,
            score: pooled[0].score,
            z,
            significant: z > threshold,
            pooled,
        }
    };
    Ok(Judgement {
        attempts: zip(CLASSIFIERS, guesses.odds).map(attempt).collect(),
        clues: clues(&features, ids, [&training.readings, &unseen.readings]),
        evidence: guesses.evidence,
    })
}

/// The accuracy of a rival that adds up its odds over disjoint pools of runs.
fn pool(odds: &[f64]) -> Vec<PoolScore> {
    let meshes = halves(odds);
    let pooled = |runs: usize| {
        // A small offset would grow with the pool until every guess was the same. The rival can
        // remove it without the labels.
        let offset = if runs == 1 { 0.0 } else { mean(odds) };
        let guesses = meshes.iter().zip([false, true]).flat_map(|(odds, is_b)| {
            odds.chunks_exact(runs)
                .map(move |pool| (mean(pool) > offset) == is_b)
        });
        let score = Score::of(guesses);
        PoolScore {
            runs,
            score,
            chance: chance_interval(0.5, score.trials),
        }
    };
    let is_filled = |&runs: &usize| runs == 1 || runs * LEAST_POOLS <= meshes[0].len();
    Vec::from_iter(POOL_SIZES.into_iter().filter(is_filled).map(pooled))
}

fn clues(features: &[Feature], ids: &[u32], sets: [&Samples; 2]) -> Vec<Clue> {
    let threshold = z_threshold(FALSE_ALARM / 2.0, 2 * features.len());
    let mut clues: BTreeMap<&str, Clue> = BTreeMap::new();
    for (at, feature) in features.iter().enumerate() {
        let [[a, b], [more_a, more_b]] = sets.map(|set| halves(column(set, at)));
        let differences = differences(&[a, more_a, b, more_b].concat());
        let mut tests = zip(["mean", "spread"], differences);
        let Some((statistic, z)) = tests.find(|test| test.1 > threshold) else {
            continue;
        };
        let strongest: Vec<u32> = feature.posts.iter().map(|&post| ids[post]).collect();
        let new = Clue {
            feature: feature.meaning,
            posts: BTreeSet::new(),
            strongest,
            statistic,
            z,
        };
        let clue = clues.entry(feature.meaning).or_insert_with(|| new.clone());
        clue.posts.extend(&new.strongest);
        if z > clue.z {
            (clue.strongest, clue.statistic, clue.z) = (new.strongest, statistic, z);
        }
    }
    let mut clues: Vec<Clue> = clues.into_values().collect();
    // Of two clues that are about as strong, the one that names posts explains more.
    let worth = |clue: &Clue| clue.z * if clue.posts.is_empty() { 0.9 } else { 1.0 };
    clues.sort_by(|a, b| worth(b).total_cmp(&worth(a)));
    clues
}
