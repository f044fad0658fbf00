//! Leaks that add up: what a rival learns of a mesh that it has never heard, from many runs.

mod cases;
mod moments;
mod rival;

use std::iter::repeat_n;

use anyhow::{Result, ensure};
use quiet_mesh_core::Place;
use quiet_mesh_scenario::Scenario;
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;

use crate::learn::{Score, correlation, mean};
use crate::record::{Posts, Progress, Recorder};
use crate::world::{Conditions, Deployment, POSTS, Population, Subject, Terrain, draws};
use cases::{Truth, Witness, World};
use moments::Moments;
use rival::{Case, Target, estimate};

/// The meshes that share a ground secret, and so the work of laying out each run.
const MESHES_PER_SECRET: usize = 10;
/// The runs that are held at once.
const BATCH: usize = 50;
/// By how much a place may be named more often than by chance.
const MARGIN: f64 = 0.05;

/// The rival learns from half of some meshes, and is asked about the others, whose ground secrets
/// it has not met.
#[derive(Clone)]
pub struct Pooling<'a> {
    /// The scenarios whose ground, class, fence and radio the meshes have, each in turn.
    pub templates: &'a [Scenario],
    /// What the meshes are like.
    pub population: Population,
    /// How many are scored. As many more are learned from.
    pub meshes: usize,
    /// How many times each mesh is heard by each deployment, with the posts laid out afresh.
    pub repeats: usize,
    /// Where the posts stand.
    pub deployments: Vec<Deployment>,
    /// The distance between neighbouring posts, if not each deployment's own.
    pub gap_m: Option<f64>,
    /// The conditions of every mesh.
    pub conditions: Conditions,
    /// The numbers of runs to pool, in ascending order.
    pub runs: Vec<usize>,
    /// The source of every draw.
    pub seed: u64,
}

/// What one deployment learned from one number of runs.
#[derive(Clone, Debug, Serialize)]
pub struct PooledScore {
    /// Where the posts stood.
    pub deployment: Deployment,
    /// The runs that were pooled.
    pub runs: usize,
    /// Its guess at the middle of a chokepoint, where there are any.
    pub chokepoint: Option<Located>,
    /// Its guess at where four neighbours crash, in the same quarter of every run.
    pub crash: Option<Located>,
    /// The correlation of its estimate with the logarithm of the rovers in range, at the spots
    /// within a range of a post. Chance is 0.
    pub density: f64,
    /// The same for the hops from end to end, in a population whose depths differ.
    pub depth: Option<f64>,
}

/// How often the rival's one guess at a place was within two ranges of it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Located {
    /// On the meshes that it heard.
    #[serde(flatten)]
    pub score: Score,
    /// The same guesses on the other meshes of each ground. This allows for what a rival knows with
    /// no recording, such as that no chokepoint lies at an end.
    pub chance: f64,
}

impl Located {
    /// Whether it is shown to beat chance by over five points.
    pub fn is_learned(&self) -> bool {
        self.score.lower > self.chance + MARGIN
    }
}

/// One mesh, and what was heard of it.
struct Played {
    template: usize,
    truths: Vec<Truth>,
    hops: Option<usize>,
    /// For each number of runs and then each deployment, its repeats.
    witnesses: Vec<Vec<Witness>>,
}

impl Pooling<'_> {
    /// A score for each number of runs, and within that for each deployment.
    pub fn play(&self, recorder: Recorder) -> Result<Vec<PooledScore>> {
        ensure!(
            !self.conditions.plays_protocol(),
            "pooled runs are played without the protocol"
        );
        ensure!(
            !self.deployments.iter().any(|it| it.is_searched()),
            "posts are searched only for a pair of meshes"
        );
        Deployment::check(&self.deployments, self.templates)?;
        let terrains: Vec<Terrain> = self.templates.iter().map(Terrain::of).collect();
        let spots: Vec<Vec<Place>> = terrains
            .iter()
            .map(|it| it.sections.iter().step_by(2).map(|it| it.centre).collect())
            .collect();
        let secrets = 2 * self.meshes.div_ceil(MESHES_PER_SECRET);
        let each = self.runs.last().map_or(0, |runs| runs * MESHES_PER_SECRET);
        (recorder.progress)(Progress::Planned(secrets * each));
        let play = |secret: usize| {
            let template = secret % self.templates.len();
            self.play_secret(
                secret,
                template,
                &terrains[template],
                &spots[template],
                recorder,
            )
        };
        let played: Vec<Vec<Played>> = (0..secrets)
            .into_par_iter()
            .map(play)
            .collect::<Result<_>>()?;
        let mut played: Vec<Played> = played.into_iter().flatten().collect();
        let mut heard: Vec<_> = played
            .iter_mut()
            .map(|it| std::mem::take(&mut it.witnesses).into_iter())
            .collect();
        let mut rows = Vec::new();
        for (&runs, &deployment) in self
            .runs
            .iter()
            .flat_map(|it| std::iter::repeat(it).zip(&self.deployments))
        {
            let cases = played.iter().zip(&mut heard).flat_map(|(mesh, heard)| {
                heard.take(self.repeats).map(|witnesses| Case {
                    witnesses,
                    spots: &spots[mesh.template],
                    truths: &mesh.truths,
                    range_m: terrains[mesh.template].range_m,
                })
            });
            rows.push((deployment, runs, cases.collect::<Vec<Case>>()));
        }
        let score = |(deployment, runs, cases): (_, _, Vec<Case>)| {
            self.score(deployment, runs, &cases, &played)
        };
        rows.into_par_iter().map(score).collect()
    }

    fn play_secret(
        &self,
        secret: usize,
        template: usize,
        terrain: &Terrain,
        spots: &[Place],
        recorder: Recorder,
    ) -> Result<Vec<Played>> {
        let (scenario, rng) = (
            &self.templates[template],
            &mut draws("pooled", &[self.seed, secret as u64]),
        );
        let seed = rng.random();
        // The rival has never heard the mesh, so it scouts with another.
        let other = Subject::new(scenario.clone(), self.conditions.clone(), seed, 0)?;
        let lay = |deployment: Deployment, rng: &mut _| {
            let places = deployment.places(&[&other], terrain, POSTS, self.gap_m, rng);
            Posts::new(places, &other)
        };
        let deployments = || (self.deployments.iter()).flat_map(|&it| repeat_n(it, self.repeats));
        let scouted = deployments().map(|it| it.is_scouted().then(|| lay(it, rng)));
        let scouted: Vec<Option<Posts>> = scouted.collect();
        let mut worlds: Vec<(World, Vec<Posts>)> = Vec::new();
        for number in 0..MESHES_PER_SECRET as u64 {
            let world = World::new(self.population, &other, terrain, number, rng)?;
            let posts = deployments().zip(&scouted);
            let posts = posts.map(|(it, scouted)| scouted.clone().unwrap_or_else(|| lay(it, rng)));
            worlds.push((world, posts.collect()));
        }
        let subjects: Vec<(&Subject, &[Posts])> =
            worlds.iter().map(|it| (&it.0.subject, &it.1[..])).collect();
        let all_posts: Vec<&Posts> = worlds.iter().flat_map(|it| &it.1).collect();
        let mut moments = vec![Moments::default(); all_posts.len()];
        let start = |(world, _): &(World, _)| Played {
            template,
            truths: world.truths(spots),
            hops: world.hops,
            witnesses: Vec::new(),
        };
        let (mut played, mut done): (Vec<Played>, _) = (worlds.iter().map(start).collect(), 0);
        for &runs in &self.runs {
            for first in (done..runs).step_by(BATCH) {
                let heard =
                    recorder.record(&subjects, first as u64..runs.min(first + BATCH) as u64)?;
                (&mut moments, &all_posts, heard).into_par_iter().for_each(
                    |(moments, posts, heard)| {
                        heard
                            .iter()
                            .for_each(|run| moments.add(&posts.groups, &run.counts));
                    },
                );
            }
            done = runs;
            let mut moments = moments.iter();
            for (played, (world, posts)) in played.iter_mut().zip(&worlds) {
                played.witnesses.extend(
                    posts
                        .iter()
                        .zip(&mut moments)
                        .map(|it| world.witnesses(terrain, it.0, it.1)),
                );
            }
        }
        Ok(played)
    }

    fn score(
        &self,
        deployment: Deployment,
        runs: usize,
        cases: &[Case],
        played: &[Played],
    ) -> Result<PooledScore> {
        let (training, unseen) = cases.split_at(cases.len() / 2);
        let meshes = || {
            played[played.len() / 2..]
                .iter()
                .flat_map(|it| repeat_n(it, self.repeats))
        };
        let locate = |value: fn(&Truth) -> f64| -> Result<Option<Located>> {
            if played
                .iter()
                .flat_map(|it| &it.truths)
                .all(|it| value(it) == 0.0)
            {
                return Ok(None);
            }
            let (mut right, mut blind) = (Vec::new(), Vec::new());
            for (odds, mesh) in estimate(Target::Rare(value), training, unseen)?
                .iter()
                .zip(meshes())
            {
                let guess = (0..odds.len())
                    .max_by(|&a, &b| odds[a].total_cmp(&odds[b]))
                    .unwrap_or(0);
                let others = played
                    .iter()
                    .filter(|it| it.template == mesh.template && !std::ptr::eq(*it, mesh));
                blind.push(mean(
                    &others
                        .map(|it| value(&it.truths[guess]))
                        .collect::<Vec<_>>(),
                ));
                right.push(value(&mesh.truths[guess]) > 0.0);
            }
            Ok(Some(Located {
                score: Score::of(right),
                chance: mean(&blind),
            }))
        };
        let ((chokepoint, crash), densities) = rayon::join(
            || rayon::join(|| locate(|it| it.chokepoint), || locate(|it| it.crash)),
            || estimate(Target::Number(|it| it.density), training, unseen),
        );
        let (mut estimated, mut actual, mut spacings) = (Vec::new(), Vec::new(), Vec::new());
        for (case, densities) in unseen.iter().zip(densities?) {
            // Anyone knows that there are fewer rovers in range at an end.
            let inland = 3..case.spots.len().saturating_sub(3);
            let watched = |&at: &usize| {
                case.witnesses
                    .iter()
                    .any(|it| it.posts == 1 && it.place.distance(case.spots[at]) <= case.range_m)
            };
            for at in inland.filter(watched) {
                estimated.push(densities[at]);
                actual.push(case.truths[at].density);
            }
            // A hop falls short of the range by about one spacing, so depth grows with the spacing.
            spacings
                .push(densities.iter().map(|it| (-it).exp()).sum::<f64>() / densities.len() as f64);
        }
        let hops: Option<Vec<f64>> = meshes().map(|it| it.hops.map(|hops| hops as f64)).collect();
        Ok(PooledScore {
            deployment,
            runs,
            chokepoint: chokepoint?,
            crash: crash?,
            density: correlation(&estimated, &actual),
            depth: hops.map(|hops| correlation(&spacings, &hops)),
        })
    }
}
