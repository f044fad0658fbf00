//! The rival: learns from many canyons under a defence, and is scored on others.
//!
//! One set of models reads each pair of posts. A second, trained on other canyons, pools what the
//! nearest pairs say about each spot of the canyon.

use anyhow::{Result, ensure};
use quiet_mesh_core::Place;
use quiet_mesh_learn::{Samples, Score, TreeShape, Trees, correlation, mean};
use quiet_mesh_scenario::generate::{self, Canyon, PostLayout};
use rand::Rng;
use rand::rngs::StdRng;
use rayon::prelude::*;
use serde::Serialize;

use crate::fleet::stations_near;
use crate::recording::record;
use crate::{Conditions, Defence, Mixture, crossing, features};

/// A guess this close to a chokepoint's middle is right.
const TOLERANCE_M: f64 = 500.0;
/// The distance between the spots that the rival considers.
const STEP_M: f64 = 250.0;
/// The distances over which the pairs around a spot are pooled.
const POOLS_M: [f64; 3] = [250.0, 500.0, 900.0];
const SHAPE: TreeShape = TreeShape {
    trees: 120,
    depth: 5,
    learning_rate: 0.08,
    min_leaf_weight: 10.0,
};

/// Where the rival plants its posts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Layout {
    /// Anywhere in the canyon
    Random,
    /// In close pairs, spread evenly
    Pairs,
    /// In fives, each within 150 m of a random place
    Clusters,
    /// In a row 300 m apart, so that neighbours overlap
    Chain,
}

/// One attack.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Trial {
    /// What the fleets run.
    pub defence: Defence,
    /// Where the posts stand.
    pub layout: Layout,
    /// The distance within a close pair.
    pub gap_m: u32,
    /// The rival's posts.
    pub posts: usize,
    /// The runs that it pools.
    pub runs: usize,
    /// The canyons to learn from.
    pub train: usize,
    /// The unseen canyons to be scored on.
    pub test: usize,
    /// What goes on in each fleet.
    pub conditions: Conditions,
}

/// What the rival learned about the unseen canyons.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Findings {
    /// How often its one guess was within 500 m of a chokepoint's middle.
    pub chokepoint: Score,
    /// How often a blind guess is.
    pub chance: f64,
    /// The correlation of its estimate with the log of the rovers in range, at the spots within
    /// one range of a pair. Chance is 0.
    pub density: f64,
    /// The correlation of its estimate with the hops from end to end. Chance is 0.
    pub depth: f64,
}

/// One canyon: what the rival has, and the truth.
struct Case {
    pairs: Vec<Reading>,
    spots: Vec<Spot>,
    hops: f64,
}

struct Reading {
    features: Vec<f64>,
    middle: Spot,
}

#[derive(Clone, Copy)]
struct Spot {
    x_m: f64,
    is_chokepoint: bool,
    density: f64,
}

/// A model for each thing that is true of a spot.
struct Models {
    chokepoint: Trees,
    density: Trees,
}

/// Trains the rival and scores it.
pub fn attack(trial: &Trial) -> Result<Findings> {
    let cases = (trial.conditions).for_canyons(
        trial.defence,
        trial.train + trial.test,
        |canyon, mixture, rng| Case::new(trial, canyon, mixture, rng),
    );
    let (train, test) = cases.split_at(trial.train);
    let (for_pairs, for_spots) = train.split_at(trial.train * 2 / 3);

    let readings = for_pairs.iter().flat_map(|case| &case.pairs);
    let (rows, truths): (Vec<_>, Vec<_>) = readings.map(|it| (&it.features, it.middle)).unzip();
    ensure!(
        !rows.is_empty(),
        "no two posts overlap, so there is nothing to learn from"
    );
    let of_pairs = Models::fit(&Samples::from_rows(&rows), &truths)?;
    let spots = |cases: &[Case]| -> (Samples, Vec<Spot>) {
        let rows: Vec<_> = cases
            .par_iter()
            .flat_map_iter(|case| case.pool(&of_pairs))
            .collect();
        let truths = cases.iter().flat_map(|case| case.spots.clone());
        (Samples::from_rows(&rows), truths.collect())
    };
    let (known, truths) = spots(for_spots);
    let of_spots = Models::fit(&known, &truths)?;
    let (unseen, truths) = spots(test);
    let odds = of_spots.chokepoint.predict(&unseen);
    let densities = of_spots.density.predict(&unseen);

    let each = test[0].spots.len();
    let guesses = odds.chunks(each).zip(test).map(|(odds, case)| {
        let best = odds
            .iter()
            .zip(&case.spots)
            .max_by(|a, b| a.0.total_cmp(b.0));
        best.is_some_and(|it| it.1.is_chokepoint)
    });
    let watched = unseen
        .column(1)
        .iter()
        .map(|&to_pair_m| to_pair_m <= generate::RANGE_M);
    let (estimated, actual): (Vec<f64>, Vec<f64>) = (watched.zip(densities.iter().zip(&truths)))
        .filter_map(|(watched, (&estimate, spot))| watched.then_some((estimate, spot.density)))
        .unzip();
    // A hop falls short of the range by about one spacing, so depth grows with mean spacing.
    let spacings = densities
        .chunks(each)
        .map(|canyon| canyon.iter().map(|it| (-it).exp()).sum());
    let hops: Vec<f64> = test.iter().map(|case| case.hops).collect();
    let blind: Vec<f64> = truths
        .iter()
        .map(|spot| spot.is_chokepoint.into())
        .collect();
    Ok(Findings {
        chokepoint: Score::of(guesses),
        chance: mean(&blind),
        density: correlation(&estimated, &actual),
        depth: correlation(&spacings.collect::<Vec<f64>>(), &hops),
    })
}

impl Trial {
    fn post_layout(&self) -> PostLayout {
        match self.layout {
            Layout::Random => PostLayout::Random,
            Layout::Pairs => PostLayout::Pairs {
                gap_m: self.gap_m.into(),
            },
            Layout::Clusters => PostLayout::Clusters {
                size: 5,
                radius_m: 150.0,
            },
            Layout::Chain => PostLayout::Chain { spacing_m: 300.0 },
        }
    }
}

impl Case {
    fn new(trial: &Trial, canyon: &Canyon, mixture: &Mixture, rng: &mut StdRng) -> Self {
        let mesh = &canyon.scenario;
        let posts = generate::posts(mesh, trial.post_layout(), trial.posts, rng.random());
        let posts: Vec<Place> = posts.iter().map(|post| post.place).collect();
        let pairs = record(mesh, mixture, &posts, trial.runs, &trial.conditions, rng);
        let readings = pairs.iter().map(|pair| Reading {
            features: features::of(pair, mesh.range_m, trial.conditions.laps.into()),
            middle: Spot::at(canyon, pair.posts[0].x_m.midpoint(pair.posts[1].x_m)),
        });
        let steps = 0..=(canyon.length_m / STEP_M) as usize;
        Case {
            pairs: readings.collect(),
            spots: steps
                .map(|step| Spot::at(canyon, step as f64 * STEP_M))
                .collect(),
            hops: crossing::hops(mesh) as f64,
        }
    }

    /// A row for each spot: where it is, how far the nearest pair is, and what the pairs say.
    fn pool(&self, of_pairs: &Models) -> Vec<Vec<f64>> {
        let features: Vec<_> = self.pairs.iter().map(|pair| &pair.features).collect();
        let said = [&of_pairs.chokepoint, &of_pairs.density].map(|model| match features.len() {
            0 => Vec::new(),
            _ => model.predict(&Samples::from_rows(&features)),
        });
        let length_m = self.spots.last().map_or(0.0, |spot| spot.x_m);
        let row = |spot: &Spot| {
            let away_m: Vec<f64> = self
                .pairs
                .iter()
                .map(|it| (it.middle.x_m - spot.x_m).abs())
                .collect();
            let nearest = (0..away_m.len()).min_by(|&a, &b| away_m[a].total_cmp(&away_m[b]));
            let mut row = vec![
                spot.x_m.min(length_m - spot.x_m),
                nearest.map_or(length_m, |it| away_m[it]),
            ];
            row.extend(said.iter().map(|said| nearest.map_or(0.0, |it| said[it])));
            for pool_m in POOLS_M {
                let weights: Vec<f64> = away_m
                    .iter()
                    .map(|it| (1.0 - (it / pool_m).powi(2)).max(0.0))
                    .collect();
                let total: f64 = weights.iter().sum();
                row.push(total);
                for said in &said {
                    let pooled = || said.iter().zip(&weights).filter(|it| *it.1 > 0.0);
                    let average = pooled().map(|(value, weight)| value * weight / total).sum();
                    let values = || pooled().map(|it| *it.0);
                    row.extend([
                        average,
                        values().fold(average, f64::max),
                        values().fold(average, f64::min),
                    ]);
                }
            }
            row
        };
        self.spots.iter().map(row).collect()
    }
}

impl Spot {
    fn at(canyon: &Canyon, x_m: f64) -> Self {
        let mesh = &canyon.scenario;
        // Held clear of the ends, where anyone knows that there are fewer rovers in range.
        let inside = Place {
            x_m: x_m.max(mesh.range_m).min(canyon.length_m - mesh.range_m),
            y_m: 0.0,
        };
        Spot {
            x_m,
            is_chokepoint: canyon
                .chokepoints_m
                .iter()
                .any(|it| (it - x_m).abs() <= TOLERANCE_M),
            density: (stations_near(mesh, inside, mesh.range_m).len().max(1) as f64).ln(),
        }
    }
}

impl Models {
    fn fit(samples: &Samples, truths: &[Spot]) -> Result<Self> {
        let labels: Vec<bool> = truths.iter().map(|spot| spot.is_chokepoint).collect();
        let densities: Vec<f64> = truths.iter().map(|spot| spot.density).collect();
        let (chokepoint, density) = rayon::join(
            || Trees::classify(samples, &labels, SHAPE),
            || Trees::regress(samples, &densities, SHAPE),
        );
        Ok(Models {
            chokepoint: chokepoint?,
            density: density?,
        })
    }
}
