//! Many pairs of meshes, each against many deployments of posts.

use anyhow::{Result, ensure};
use quiet_mesh_core::{Place, ScheduleKind};
use quiet_mesh_scenario::Scenario;
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;

use super::classifiers::CLASSIFIERS;
use super::comparison::{Finding, LEAST_TRAINING, LIMIT};
use super::judge::{Judgement, RunCounts, judge};
use crate::learn::{Score, mean, median};
use crate::record::{Posts, Progress, Recorder};
use crate::world::{
    Conditions, Deployment, POSTS, Population, Prospect, Subject, Terrain, best_places, draws,
};

/// Luck takes none of a hundred scores this many deviations up in one audit of a thousand.
const LUCK: f64 = 4.3;

/// Promise 4's test on pairs of meshes that are laid out on a ground. Each pair has a ground secret
/// and posts of its own.
#[derive(Clone)]
pub struct Tournament<'a> {
    /// The scenarios whose ground, class, fence and radio the pairs have, each in turn.
    pub templates: &'a [Scenario],
    /// What the meshes are like.
    pub population: Population,
    /// Whether the first mesh of each pair is the template's own.
    pub own_mesh: bool,
    /// How many pairs.
    pub pairs: usize,
    /// Where the posts stand.
    pub deployments: Vec<Deployment>,
    /// The distance between neighbouring posts, if not each deployment's own.
    pub gap_m: Option<f64>,
    /// The conditions of every mesh.
    pub conditions: Conditions,
    /// The runs of each mesh.
    pub runs: RunCounts,
    /// The source of every draw.
    pub seed: u64,
}

/// How well one deployment told the pairs apart.
#[derive(Clone, Debug, Serialize)]
pub struct DeploymentScore {
    /// Where the posts stood.
    pub deployment: Deployment,
    /// The classifier that did best over all the pairs. Choosing one for each would flatter it.
    pub classifier: &'static str,
    /// Its accuracy on the median pair.
    pub median: f64,
    /// Its highest accuracy.
    pub worst: f64,
    /// Its accuracy on each pair.
    pub accuracies: Vec<f64>,
    /// Its score on all the pairs together, and on the worst.
    pub together: Score,
    /// See [`Self::together`].
    pub on_worst: Score,
    /// By how many deviations the odds of any classifier lean the right way, over all the pairs.
    pub z: f64,
    /// The strongest clue in the worst pair, if anything differs there.
    pub clue: Option<&'static str>,
    /// Each cluster's posts in each pair, with the log-odds that they add for the right mesh.
    #[serde(skip)]
    pub clusters: Vec<(Vec<Place>, f64)>,
}

impl Tournament<'_> {
    /// A score for each deployment, in order.
    pub fn play(&self, recorder: Recorder) -> Result<Vec<DeploymentScore>> {
        Deployment::check(&self.deployments, self.templates)?;
        let rounds = 1 + usize::from(self.deployments.iter().any(|it| it.is_searched()));
        let runs = 2 * self.pairs * rounds * (self.runs.train + self.runs.test);
        (recorder.progress)(Progress::Planned(runs));
        let pairs = (0..self.pairs)
            .into_par_iter()
            .map(|pair| self.pair(pair, recorder));
        let pairs: Vec<Vec<(Posts, Judgement)>> = pairs.collect::<Result<_>>()?;
        let score = |(at, &deployment)| {
            score(
                deployment,
                &pairs.iter().map(|it: &Vec<_>| &it[at]).collect::<Vec<_>>(),
            )
        };
        Ok(self.deployments.iter().enumerate().map(score).collect())
    }

    /// What the scores of [`Self::play`] show.
    pub fn verdict(&self, scores: &[DeploymentScore]) -> Finding {
        let is_exact = self.templates[0].class.schedule != ScheduleKind::Apertures;
        let is_over = |it: &DeploymentScore| it.together.lower.max(it.on_worst.lower) > LIMIT;
        let is_within = |it: &DeploymentScore| it.together.upper <= LIMIT;
        let differs = scores.iter().any(|it| it.z > LUCK);
        if scores.iter().any(is_over) || (differs && is_exact) {
            Finding::Leak
        } else if self.runs.train < LEAST_TRAINING || !scores.iter().all(is_within) {
            Finding::Inconclusive
        } else if differs {
            Finding::Faint
        } else {
            Finding::Pass
        }
    }

    fn pair(&self, pair: usize, recorder: Recorder) -> Result<Vec<(Posts, Judgement)>> {
        let template = &self.templates[pair % self.templates.len()];
        let (terrain, rng) = (
            Terrain::of(template),
            &mut draws("pair", &[self.seed, pair as u64]),
        );
        let seed = rng.random();
        let own = Subject::new(template.clone(), self.conditions.clone(), seed, 0)?;
        let mut subject = |number: usize| {
            let scenario = match self.own_mesh && number == 0 {
                true => template.clone(),
                false => {
                    self.population
                        .mesh(template, &terrain, number, rng)
                        .scenario
                }
            };
            own.peer(scenario, number as u64)
        };
        let (a, b) = (subject(0)?, subject(1)?);
        let each = (self.runs.train + self.runs.test) as u64;
        let judge_all = |deployments: Vec<Posts>, first: u64| -> Result<Vec<(Posts, Judgement)>> {
            ensure!(
                deployments.iter().all(|it| !it.places.is_empty()),
                "a search needs other deployments to choose from"
            );
            let heard = recorder.record(
                &[(&a, &deployments), (&b, &deployments)],
                first..first + each,
            )?;
            let (heard_a, heard_b) = heard.split_at(deployments.len());
            let judge = |(posts, a, b): (Posts, &Vec<_>, &Vec<_>)| {
                judge(&posts.groups, [a, b], self.runs).map(|it| (posts, it))
            };
            (deployments, heard_a, heard_b)
                .into_par_iter()
                .map(judge)
                .collect()
        };
        let posts = |&deployment: &Deployment| {
            let rng = &mut draws("posts", &[seed, deployment as u64]);
            Posts::new(
                deployment.places(&[&a, &b], &terrain, POSTS, self.gap_m, rng),
                &a,
            )
        };
        let (searched, laid): (Vec<_>, Vec<_>) =
            self.deployments.iter().partition(|it| it.is_searched());
        let judged = judge_all(laid.par_iter().map(posts).collect(), 0)?;
        let search = |&search: &Deployment| {
            let allowed = judged
                .iter()
                .zip(&laid)
                .filter(|it| it.1.is_on_floor() || !search.is_on_floor());
            Posts::new(best_clusters(allowed.flat_map(|it| clusters(it.0))), &a)
        };
        // Fresh runs, so that the search's own luck is not scored.
        let found = judge_all(searched.iter().map(search).collect(), each)?;
        let mut results = [judged, found].map(Vec::into_iter);
        let in_order = self
            .deployments
            .iter()
            .filter_map(|it| results[usize::from(it.is_searched())].next());
        Ok(in_order.collect())
    }
}

fn clusters((posts, judgement): &(Posts, Judgement)) -> impl Iterator<Item = (Vec<Place>, f64)> {
    let places = |members: &[usize]| members.iter().map(|&post| posts.places[post]).collect();
    judgement
        .clusters
        .iter()
        .map(move |(members, evidence)| (places(members), *evidence))
}

/// The clusters that gave the most for each of their posts, as far as the rival's posts go.
fn best_clusters(all: impl Iterator<Item = (Vec<Place>, f64)>) -> Vec<Place> {
    let prospect = |(places, evidence): (Vec<Place>, f64)| Prospect {
        worth: evidence / places.len() as f64,
        places,
    };
    best_places(all.map(prospect).collect(), POSTS, 1.0)
}

fn score(deployment: Deployment, pairs: &[&(Posts, Judgement)]) -> DeploymentScore {
    let attempts = |at: usize| pairs.iter().map(move |it| &it.1.attempts[at]);
    let accuracies = |at| Vec::from_iter(attempts(at).map(|it| it.score.accuracy));
    let all = || 0..CLASSIFIERS.len();
    let best = all().max_by(|&a, &b| mean(&accuracies(a)).total_cmp(&mean(&accuracies(b))));
    let best = best.expect("there are classifiers");
    let worst = attempts(best).zip(pairs).max_by_key(|it| it.0.score.right);
    let (worst, (_, judgement)) = worst.expect("there are pairs");
    let z = |at| attempts(at).map(|it| it.z).sum::<f64>() / (pairs.len() as f64).sqrt();
    let guesses = |it: Score| (0..it.trials).map(move |trial| trial < it.right);
    let accuracies = accuracies(best);
    DeploymentScore {
        deployment,
        classifier: CLASSIFIERS[best],
        median: median(&accuracies),
        worst: worst.score.accuracy,
        together: Score::of(attempts(best).flat_map(|it| guesses(it.score))),
        on_worst: worst.score,
        z: all().map(z).fold(f64::MIN, f64::max),
        clue: judgement.clues.first().map(|it| it.feature),
        clusters: pairs.iter().flat_map(|it| clusters(it)).collect(),
        accuracies,
    }
}
