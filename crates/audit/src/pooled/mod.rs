//! Leaks that add up: what a rival learns of a mesh that it has never heard, from many runs.

mod cases;
mod moments;
mod rival;

use std::iter::{repeat_n, zip};

use anyhow::{Result, ensure};
use itertools::{Itertools, iproduct, izip};
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;

use crate::learn::{Score, correlation, mean};
use crate::record::{Posts, Progress, Recorder};
use crate::world::{Arena, Deployment};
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
#[derive(Clone, Copy)]
pub struct Pooling<'a> {
    /// How many are scored. As many more are learned from.
    pub meshes: usize,
    /// How many times each mesh is heard by each deployment, with the posts laid out afresh.
    pub repeats: usize,
    /// The numbers of runs to pool, in ascending order.
    pub runs: &'a [usize],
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

impl Pooling<'_> {
    /// How many of an arena's templates it has use for.
    pub fn grounds(self) -> usize {
        2 * self.meshes.div_ceil(MESHES_PER_SECRET)
    }

    /// A score for each number of runs, and within that for each deployment.
    pub fn play(self, arena: &Arena, recorder: Recorder) -> Result<Vec<PooledScore>> {
        ensure!(
            !arena.conditions.plays_protocol(),
            "pooled runs are played without the protocol"
        );
        ensure!(
            !arena.deployments.iter().any(|it| it.is_searched()),
            "posts are searched only for a pair of meshes"
        );
        let secrets = self.grounds();
        let each = self.runs.last().map_or(0, |runs| runs * MESHES_PER_SECRET);
        (recorder.progress)(Progress::Planned(secrets * each));
        let play = |secret| self.play_secret(arena, secret, recorder);
        let worlds: Result<Vec<_>> = (0..secrets).into_par_iter().map(play).collect();
        let worlds = worlds?.into_iter().flatten().collect_vec();
        let score = |(row, (&runs, &deployment)): (usize, _)| {
            let mut cases = Vec::new();
            for (at, world) in worlds.iter().enumerate() {
                let ground = at / MESHES_PER_SECRET % arena.templates.len();
                let heard = world.heard[row * self.repeats..][..self.repeats].iter();
                cases.extend(heard.map(|witnesses| Case {
                    world,
                    ground,
                    witnesses,
                }));
            }
            score(deployment, runs, &cases)
        };
        let rows = iproduct!(self.runs, &arena.deployments).collect_vec();
        rows.into_par_iter().enumerate().map(score).collect()
    }

    fn play_secret(self, arena: &Arena, secret: usize, recorder: Recorder) -> Result<Vec<World>> {
        // The rival has never heard the mesh, so it scouts with another.
        let (other, mut rng) = arena.ground("pooled", secret)?;
        let world = |number| World::new(arena.population, &other, number, &mut rng);
        let mut worlds: Vec<World> = (0..MESHES_PER_SECRET).map(world).try_collect()?;
        let mut lay = |it| Posts::new(arena.places(it, &[&other], rng.random()), &other);
        let deployments = || (arena.deployments.iter()).flat_map(|&it| repeat_n(it, self.repeats));
        let scouted = Vec::from_iter(deployments().map(|it| it.is_scouted().then(|| lay(it))));
        let layouts = worlds
            .iter()
            .flat_map(|_| zip(deployments(), scouted.clone()));
        let posts = Vec::from_iter(layouts.map(|(it, scouted)| scouted.unwrap_or_else(|| lay(it))));
        let (mut moments, mut done) = (vec![Moments::default(); posts.len()], 0);
        for &runs in self.runs {
            let subjects = worlds.iter().map(|it| &it.subject);
            let subjects = subjects.zip(posts.chunks(scouted.len())).collect_vec();
            for first in (done..runs).step_by(BATCH) {
                let heard = recorder.record(&subjects, first..runs.min(first + BATCH))?;
                let all = (&mut moments, &posts, heard).into_par_iter();
                all.for_each(|(moments, posts, heard)| {
                    (heard.iter()).for_each(|run| moments.add(&posts.groups, &run.counts));
                });
            }
            done = runs;
            for (at, (posts, moments)) in zip(&posts, &moments).enumerate() {
                worlds[at / scouted.len()].hear(posts, moments);
            }
        }
        Ok(worlds)
    }
}

fn score(deployment: Deployment, runs: usize, cases: &[Case]) -> Result<PooledScore> {
    let (training, unseen) = cases.split_at(cases.len() / 2);
    let ((chokepoint, crash), densities) = rayon::join(
        || {
            rayon::join(
                || locate(cases, |it| it.chokepoint),
                || locate(cases, |it| it.crash),
            )
        },
        || estimate(Target::Number(|it| it.density), training, unseen),
    );
    let (mut estimated, mut actual, mut spacings) = (Vec::new(), Vec::new(), Vec::new());
    for (
        Case {
            world, witnesses, ..
        },
        densities,
    ) in zip(unseen, densities?)
    {
        // Anyone knows that there are fewer rovers in range at an end.
        let all = izip!(&world.spots, &world.truths, &densities);
        let range_m = world.subject.scenario.range_m;
        for (&spot, truth, &density) in all.take(densities.len().saturating_sub(3)).skip(3) {
            let watches = |it: &Witness| it.posts == 1 && it.place.distance(spot) <= range_m;
            if witnesses.iter().any(watches) {
                estimated.push(density);
                actual.push(truth.density);
            }
        }
        // A hop falls short of the range by about one spacing, so depth grows with the spacing.
        spacings.push(mean(densities.iter().map(|it| (-it).exp())));
    }
    let hops: Option<Vec<f64>> = unseen.iter().map(|it| it.world.hops).collect();
    Ok(PooledScore {
        deployment,
        runs,
        chokepoint: chokepoint?,
        crash: crash?,
        density: correlation(&estimated, &actual),
        depth: hops.map(|hops| correlation(&spacings, &hops)),
    })
}

/// How well the rival names a place where `value` is 1, if there is any.
fn locate(cases: &[Case], value: fn(&Truth) -> f64) -> Result<Option<Located>> {
    if (cases.iter().flat_map(|it| &it.world.truths)).all(|it| value(it) == 0.0) {
        return Ok(None);
    }
    let (training, unseen) = cases.split_at(cases.len() / 2);
    let (mut right, mut blind) = (Vec::new(), Vec::new());
    for (case, odds) in zip(unseen, estimate(Target::Rare(value), training, unseen)?) {
        let guess = odds.into_iter().position_max_by(f64::total_cmp);
        let truth = |it: &Case| value(&it.world.truths[guess.unwrap_or(0)]);
        let is_other = |it: &&Case| it.ground == case.ground && !std::ptr::eq(it.world, case.world);
        blind.push(mean(cases.iter().filter(is_other).map(truth)));
        right.push(truth(case) > 0.0);
    }
    let (score, chance) = (Score::of(right), mean(blind));
    Ok(Some(Located { score, chance }))
}
