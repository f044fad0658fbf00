//! The rival that learns from some meshes what is true of each spot on others.
//!
//! Boosted trees read each post, pair and triple. A linear model, trained on other meshes, then
//! weighs what those near a spot say.

use anyhow::Result;
use itertools::Itertools;
use rayon::prelude::*;

use super::cases::{Truth, Witness, World};
use crate::learn::{Linear, Samples, TreeShape, Trees, from_rows, mean};

const TREES: TreeShape = TreeShape {
    trees: 100,
    depth: 4,
    learning_rate: 0.1,
    min_leaf_weight: 15.0,
};
/// The most rows that one model of trees learns from.
const MOST_ROWS: usize = 16_000;
/// The distances, in ranges, over which the witnesses around a spot are pooled.
const POOLS: [f64; 3] = [0.6, 1.5, 3.0];

/// One mesh as one deployment heard it.
pub(super) struct Case<'a> {
    pub world: &'a World,
    /// Its template's place.
    pub ground: usize,
    pub witnesses: &'a [Witness],
}

impl Case<'_> {
    /// The groups of so many posts.
    fn of(&self, posts: usize) -> impl Iterator<Item = &Witness> {
        self.witnesses.iter().filter(move |it| it.posts == posts)
    }
}

/// What is to be learned of a place.
#[derive(Clone, Copy)]
pub(super) enum Target {
    /// Whether it is one of a few.
    Rare(fn(&Truth) -> f64),
    Number(fn(&Truth) -> f64),
}

/// For each unseen case, the rival's estimate at each spot.
pub(super) fn estimate(
    target: Target,
    training: &[Case],
    unseen: &[Case],
) -> Result<Vec<Vec<f64>>> {
    let (Target::Rare(value) | Target::Number(value)) = target;
    let (for_trees, for_weights) = training.split_at(training.len() * 3 / 4);
    let reader = |posts: usize| {
        let all = for_trees.iter().flat_map(|it| it.of(posts));
        let (rare, common) =
            all.partition(|it| matches!(target, Target::Rare(_)) && value(&it.truth) > 0.0);
        let mut rows = thin(rare, MOST_ROWS / 2);
        rows.extend(thin(common, MOST_ROWS - rows.len()));
        let targets: Vec<f64> = rows.iter().map(|it| value(&it.truth)).collect();
        match target {
            Target::Rare(_) => Trees::classify(&samples(&rows), &targets, TREES),
            Target::Number(_) => Trees::regress(&samples(&rows), &targets, TREES),
        }
    };
    let readers: Vec<Trees> = (1..=3).into_par_iter().map(reader).collect::<Result<_>>()?;
    let pool = |case| pool(case, &readers);
    let rows: Vec<Vec<f32>> = for_weights.par_iter().flat_map_iter(pool).collect();
    let truths = for_weights.iter().flat_map(|it| &it.world.truths);
    let weights = Linear::fit(&from_rows(&rows), &truths.map(value).collect_vec(), 100.0);
    let predict = |case| weights.predict(&from_rows(&pool(case)));
    Ok(unseen.par_iter().map(predict).collect())
}

fn thin(rows: Vec<&Witness>, most: usize) -> Vec<&Witness> {
    let kept = rows.len().min(most);
    (0..kept).map(|at| rows[at * rows.len() / kept]).collect()
}

fn samples(witnesses: &[&Witness]) -> Samples {
    from_rows(&witnesses.iter().map(|it| &it.features).collect::<Vec<_>>())
}

/// A row for each spot, of what the single posts, the pairs and the triples around it say.
fn pool(case: &Case, readers: &[Trees]) -> Vec<Vec<f32>> {
    let (spots, range_m) = (&case.world.spots, case.world.subject.scenario.range_m);
    let mut rows = vec![Vec::new(); spots.len()];
    for (posts, reader) in (1..).zip(readers) {
        let witnesses = case.of(posts).collect_vec();
        let said = reader.predict(&samples(&witnesses));
        let usual = if said.is_empty() { 0.0 } else { mean(&said) };
        for (row, spot) in rows.iter_mut().zip(spots) {
            let near = witnesses.iter().zip(&said).filter_map(|(witness, said)| {
                let [east, north] = [witness.place.x_m - spot.x_m, witness.place.y_m - spot.y_m]
                    .map(|it| it / range_m);
                let squared = east * east + north * north;
                (squared < (2.0 * POOLS[2]).powi(2)).then_some((squared, said - usual))
            });
            let near: Vec<(f64, f64)> = near.collect();
            row.push(usual as f32);
            for width in POOLS {
                let (mut total, mut sum, mut strong, mut most) = (0.0, 0.0, 0.0, 0f64);
                for &(squared, excess) in &near {
                    let weight = (-squared / (width * width)).exp();
                    (total, sum) = (total + weight, sum + weight * excess);
                    strong += weight * (excess - 0.5).max(0.0);
                    most = most.max(weight * excess);
                }
                row.extend([sum / (1.0 + total), strong / (1.0 + total), most].map(|it| it as f32));
            }
        }
    }
    rows
}
