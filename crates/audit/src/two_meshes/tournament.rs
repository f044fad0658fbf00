//! Many pairs of meshes, each against many deployments of posts.

use std::iter::zip;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use itertools::Itertools;
use quiet_mesh_core::Place;
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;

use super::classifiers::CLASSIFIERS;
use super::judge::{Judgement, RunCounts, judge};
use super::verdict::{Finding, LIMIT};
use crate::learn::{Score, mean, median};
use crate::record::{Posts, Progress, Recorder};
use crate::world::{Arena, Deployment, POSTS, Prospect, Subject, best_places};

/// Luck takes none of a hundred scores this many deviations up in one audit of a thousand.
const LUCK: f64 = 4.3;
/// Beyond any run that an audit scores, so that a search's own luck is not scored.
const FIRST_SEARCH_RUN: usize = 250_000;

/// Promise 4's test on pairs of meshes, each with a ground secret and posts of its own.
#[derive(Clone, Debug)]
pub struct Tournament {
    pub verdict: Finding,
    /// One for each deployment, in order.
    pub scores: Vec<DeploymentScore>,
}

/// How well one deployment told the pairs apart.
#[derive(Clone, Debug, Serialize)]
pub struct DeploymentScore {
    pub deployment: Deployment,
    /// The classifier that did best over all the pairs. Choosing one for each would flatter it.
    pub classifier: &'static str,
    /// Its accuracy on the median pair.
    pub median: f64,
    /// Its highest accuracy.
    pub worst: f64,
    pub accuracies: Vec<f64>,
    /// Its score on all the pairs together, and on the worst.
    pub together: Score,
    /// See [`Self::together`].
    pub on_worst: Score,
    /// By how many deviations the odds of any classifier lean the right way, over all the pairs.
    pub z: f64,
    /// The strongest clue in the worst pair, if anything differs there.
    pub clue: Option<&'static str>,
    /// On cells, the share of runs in which a rover of either mesh was heard where no law hides it.
    /// All other runs sound alike, so this bounds what any rival learns from any number of runs.
    pub bared: Option<f64>,
    /// Each cluster's posts in each pair, with the log-odds that they add for the right mesh.
    #[serde(skip)]
    pub clusters: Vec<(Vec<Place>, f64)>,
}

/// One deployment against one pair.
struct Bout {
    deployment: Deployment,
    judgement: Judgement,
    bared: Option<f64>,
    clusters: Vec<(Vec<Place>, f64)>,
}

impl Arena<'_> {
    pub fn tournament(
        &self,
        pairs: usize,
        runs: RunCounts,
        recorder: Recorder,
    ) -> Result<Tournament> {
        let rounds = 1 + usize::from(self.deployments.iter().any(|it| it.is_searched()));
        let planned = 2 * pairs * rounds * (runs.train + runs.test);
        (recorder.progress)(Progress::Planned(planned));
        let pair = |pair| self.pair(pair, runs, recorder);
        let pairs: Result<Vec<_>> = (0..pairs).into_par_iter().map(pair).collect();
        let pairs = pairs?;
        let score = |&deployment: &Deployment| {
            let is_own = |it: &&Bout| it.deployment == deployment;
            let bouts = pairs.iter().filter_map(|it| it.iter().find(is_own));
            score(deployment, &bouts.collect_vec())
        };
        let scores = self.deployments.iter().map(score).collect_vec();
        let most = |of: fn(&DeploymentScore) -> f64| scores.iter().map(of).fold(0.0, f64::max);
        let lower = most(|it| it.together.lower.max(it.on_worst.lower));
        let differs = most(|it| it.z) > LUCK || lower > LIMIT;
        let bounds = [lower, most(|it| it.together.upper)];
        let schedule = self.templates[0].class.schedule;
        let verdict = Finding::of(schedule, differs, bounds, runs.train);
        Ok(Tournament { verdict, scores })
    }

    fn pair(&self, pair: usize, runs: RunCounts, recorder: Recorder) -> Result<Vec<Bout>> {
        let (own, mut rng) = self.ground("pair", pair)?;
        let mut rival = |number| {
            let mesh = self.population.mesh(&own, number, &mut rng).0;
            own.peer(mesh, number as u64)
        };
        let a = if self.own_mesh {
            own.clone()
        } else {
            rival(0)?
        };
        let (b, each) = (rival(1)?, runs.train + runs.test);
        let play = |kinds: &[Deployment], places, first| {
            play([&a, &b], kinds, places, (first, runs), recorder)
        };
        let (searched, laid): (Vec<_>, Vec<_>) =
            self.deployments.iter().partition(|it| it.is_searched());
        let seed = rng.random();
        let places = laid.par_iter().map(|&it| self.places(it, &[&a, &b], seed));
        let mut bouts = play(&laid, places.collect(), 0)?;
        let search = |&search: &Deployment| most_telling(&bouts, search, POSTS);
        // Fresh runs, so that the search's own luck is not scored.
        bouts.extend(play(
            &searched,
            searched.iter().map(search).collect(),
            each,
        )?);
        Ok(bouts)
    }
}

/// Plays each of `kinds` at its `places`, from the run `first` on.
fn play(
    [a, b]: [&Subject; 2],
    kinds: &[Deployment],
    places: Vec<Vec<Place>>,
    (first, runs): (usize, RunCounts),
    recorder: Recorder,
) -> Result<Vec<Bout>> {
    let is_found = places.iter().all(|it| !it.is_empty());
    ensure!(is_found, "a search needs other deployments to choose from");
    let posts = places.into_iter().map(|it| Posts::new(it, a)).collect_vec();
    let end = first + runs.train + runs.test;
    let heard = recorder.record(&[(a, &posts), (b, &posts)], first..end)?;
    let bout = |(at, Posts { places, groups }): (usize, &Posts)| {
        let ids = Vec::from_iter(0..places.len() as u32);
        let (a, b) = (&heard[at], &heard[posts.len() + at]);
        let judgement = judge(groups, &ids, [a, b], runs)?;
        let bared = zip(a, b).map(|(a, b)| Some(f64::from(a.is_bared? || b.is_bared?)));
        let members = zip(groups.cluster.clone(), places.clone()).into_group_map();
        let cluster = |(id, &odds)| Some((members.get(id)?.clone(), odds));
        Ok(Bout {
            deployment: kinds[at],
            bared: bared.collect::<Option<Vec<_>>>().map(mean),
            clusters: judgement.evidence.iter().filter_map(cluster).collect(),
            judgement,
        })
    };
    posts.par_iter().enumerate().map(bout).collect()
}

/// Up to `count` posts, from the clusters that told most and that the `search` allows.
fn most_telling(bouts: &[Bout], search: Deployment, count: usize) -> Vec<Place> {
    let is_allowed = |it: &&Bout| it.deployment.is_on_floor() || !search.is_on_floor();
    let clusters = (bouts.iter().filter(is_allowed)).flat_map(|it| it.clusters.clone());
    // A cluster that is larger than the rival's allowance still lends its first posts.
    let prospect = |(mut places, evidence): (Vec<Place>, f64)| {
        let worth = evidence / places.len() as f64;
        places.truncate(count);
        Prospect { worth, places }
    };
    best_places(clusters.map(prospect).collect(), count, 1.0)
}

impl Deployment {
    /// As [`Self::places`], where a search first plays the other deployments for `runs`.
    pub fn places_for_pair(
        self,
        meshes: [&Subject; 2],
        (count, gap_m, seed): (usize, Option<f64>, u64),
        runs: RunCounts,
        recorder: Recorder,
    ) -> Result<Vec<Place>> {
        if !self.is_searched() {
            return Ok(self.places(&meshes, count, gap_m, seed));
        }
        let mut laid = Self::value_variants().to_vec();
        laid.retain(|it| !it.is_searched() && it.suits(&meshes[0].scenario));
        laid.retain(|it| it.is_on_floor() || !self.is_on_floor());
        let places = (laid.par_iter()).map(|it| it.places(&meshes, POSTS, gap_m, seed));
        let (laid, places): (Vec<_>, Vec<_>) =
            (zip(laid.clone(), places.collect::<Vec<_>>()).filter(|it| !it.1.is_empty())).unzip();
        (recorder.progress)(Progress::Planned(2 * (runs.train + runs.test)));
        let bouts = play(meshes, &laid, places, (FIRST_SEARCH_RUN, runs), recorder)?;
        Ok(most_telling(&bouts, self, count))
    }
}

fn score(deployment: Deployment, pairs: &[&Bout]) -> DeploymentScore {
    let attempts = |at: usize| pairs.iter().map(move |it| &it.judgement.attempts[at]);
    let accuracies = |at| Vec::from_iter(attempts(at).map(|it| it.score.accuracy));
    let all = || 0..CLASSIFIERS.len();
    let best = all().max_by(|&a, &b| mean(accuracies(a)).total_cmp(&mean(accuracies(b))));
    let best = best.expect("there are classifiers");
    let worst = attempts(best).zip(pairs).max_by_key(|it| it.0.score.right);
    let (worst, Bout { judgement, .. }) = worst.expect("there are pairs");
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
        bared: (pairs.iter().map(|it| it.bared).collect::<Option<Vec<_>>>()).map(mean),
        clue: judgement.clues.first().map(|it| it.feature),
        clusters: pairs.iter().flat_map(|it| it.clusters.clone()).collect(),
        accuracies,
    }
}
