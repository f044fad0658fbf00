//! What the best-placed posts learn of one mesh.

use anyhow::Result;
use quiet_mesh_core::{Catalog, FenceKind, Place, Role, ScheduleKind};
use quiet_mesh_scenario::Scenario;
use rayon::prelude::*;
use serde::Serialize;

use crate::pooled::{PooledScore, Pooling};
use crate::record::Recorder;
use crate::two_meshes::{DeploymentScore, Finding, LIMIT, RunCounts, Tournament};
use crate::world::{Conditions, Deployment, Population, Terrain};

/// The runs from which the rival names a chokepoint.
const POOLED_RUNS: usize = 300;
/// A ground of fewer ranges than this has too few places for naming one to mean anything.
const LEAST_POOLED_RANGES: f64 = 16.0;
/// The places that are marked on the map.
const HOTSPOTS: usize = 3;

/// How much work an audit of one mesh does.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Effort {
    /// The rival meshes that the mesh is compared with.
    pub rivals: usize,
    /// The meshes on its ground in which the rival looks for a chokepoint.
    pub pooled_meshes: usize,
    /// The runs of each mesh in each comparison.
    #[serde(flatten)]
    pub runs: RunCounts,
}

/// What an audit of one mesh found.
#[derive(Clone, Debug, Serialize)]
pub struct Exposure {
    /// [`Finding::Leak`] if the best posts pass the limit against the median rival mesh, or name
    /// chokepoints. Otherwise [`Finding::Pass`].
    pub verdict: Finding,
    /// The mesh's schedule.
    pub schedule: ScheduleKind,
    /// Its fence.
    pub fence: FenceKind,
    /// [`LIMIT`].
    pub limit: f64,
    /// The work that was done.
    #[serde(flatten)]
    pub effort: Effort,
    /// How well each deployment told the mesh from its rivals, the best first.
    pub deployments: Vec<DeploymentScore>,
    /// What 300 runs told of meshes on this ground that the rival had never heard.
    pub pooled: Vec<PooledScore>,
    /// Where posts learn most, if they pass the limit.
    pub hotspots: Vec<Hotspot>,
    /// The same mesh under the other defences, if it leaks.
    pub remedies: Vec<Remedy>,
}

/// A place at which posts learn much.
#[derive(Clone, Debug, Serialize)]
pub struct Hotspot {
    /// The middle of its most telling cluster of posts.
    #[serde(flatten)]
    pub place: Place,
    /// The share of all the evidence that came from within two ranges of it.
    pub share: f64,
    /// The mesh's rovers within a range of it.
    pub rovers: usize,
}

/// Another defence for a mesh, and what it leaves.
#[derive(Clone, Debug, Serialize)]
pub struct Remedy {
    /// The fence, on apertures.
    pub fence: FenceKind,
    /// The decoys in it.
    pub decoys: usize,
    /// How well each deployment then tells the mesh from its rivals, the best first.
    pub deployments: Vec<DeploymentScore>,
}

/// The median accuracy with which posts tell a mesh from others of its class.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Glance {
    /// For posts that share no station.
    pub spaced: f64,
    /// For posts at random.
    pub random: f64,
}

/// A rough audit of a scenario under its own schedule, in a few seconds of one core.
pub fn glance(scenario: &Scenario, seed: u64) -> Result<Glance> {
    let effort = Effort {
        rivals: 3,
        pooled_meshes: 0,
        runs: RunCounts {
            train: 100,
            test: 100,
        },
    };
    let deployments = vec![Deployment::Spaced, Deployment::Random];
    let recorder = Recorder {
        catalog: &Catalog::default(),
        progress: &|| (),
    };
    let scores =
        tournament(scenario, &Conditions::default(), deployments, effort, seed).play(recorder)?;
    Ok(Glance {
        spaced: scores[0].median,
        random: scores[1].median,
    })
}

impl Exposure {
    /// Audits a scenario, with its own ground, decoys and moves, against meshes of its class.
    pub fn of(
        scenario: &Scenario,
        conditions: &Conditions,
        effort: Effort,
        seed: u64,
        recorder: Recorder,
    ) -> Result<Self> {
        let pooling = Pooling {
            templates: std::slice::from_ref(scenario),
            population: Population::Canyons,
            meshes: effort.pooled_meshes,
            repeats: 2,
            deployments: vec![Deployment::Random, Deployment::Rims],
            gap_m: None,
            conditions: conditions.clone(),
            runs: vec![POOLED_RUNS],
            seed,
        };
        let is_long = Terrain::of(scenario).length_m() >= LEAST_POOLED_RANGES * scenario.range_m;
        let (deployments, pooled) = rayon::join(
            || search(scenario, conditions, effort, seed, recorder),
            || match is_long && effort.pooled_meshes > 0 {
                true => pooling.play(recorder),
                false => Ok(Vec::new()),
            },
        );
        let (deployments, pooled) = (deployments?, pooled?);
        let told_apart = deployments[0].median > LIMIT;
        let leaks = told_apart
            || pooled
                .iter()
                .filter_map(|it| it.chokepoint)
                .any(|it| it.is_learned());
        let fences = [FenceKind::Floor, FenceKind::Sides]
            .into_par_iter()
            .filter(|_| leaks);
        let remedies = fences
            .filter_map(|fence| fenced(scenario, fence))
            .map(|scenario| {
                let effort = Effort {
                    rivals: effort.rivals.div_ceil(2),
                    ..effort
                };
                Ok(Remedy {
                    fence: scenario.fence,
                    decoys: scenario
                        .stations
                        .iter()
                        .filter(|it| it.role == Role::Decoy)
                        .count(),
                    deployments: search(&scenario, conditions, effort, seed, recorder)?,
                })
            });
        Ok(Exposure {
            verdict: if leaks { Finding::Leak } else { Finding::Pass },
            schedule: scenario.class.schedule,
            fence: scenario.fence,
            limit: LIMIT,
            effort,
            hotspots: if told_apart {
                hotspots(scenario, &deployments)
            } else {
                Vec::new()
            },
            remedies: remedies.collect::<Result<_>>()?,
            deployments,
            pooled,
        })
    }
}

/// Every deployment's score against a scenario, the best first.
fn search(
    scenario: &Scenario,
    conditions: &Conditions,
    effort: Effort,
    seed: u64,
    recorder: Recorder,
) -> Result<Vec<DeploymentScore>> {
    let mut all = Deployment::ALL.to_vec();
    all.retain(|&it| it != Deployment::Own || !scenario.posts.is_empty());
    let mut scores = tournament(scenario, conditions, all, effort, seed).play(recorder)?;
    scores.sort_by(|a, b| b.median.total_cmp(&a.median));
    Ok(scores)
}

fn tournament<'a>(
    scenario: &'a Scenario,
    conditions: &Conditions,
    deployments: Vec<Deployment>,
    effort: Effort,
    seed: u64,
) -> Tournament<'a> {
    Tournament {
        templates: std::slice::from_ref(scenario),
        population: Population::Canyons,
        own_mesh: true,
        pairs: effort.rivals,
        deployments,
        gap_m: None,
        conditions: conditions.clone(),
        runs: effort.runs,
        seed,
    }
}

/// The mesh on apertures with `fence`, if it can have a ground and has not got that fence already.
fn fenced(scenario: &Scenario, fence: FenceKind) -> Option<Scenario> {
    let has_it = scenario.class.schedule == ScheduleKind::Apertures
        && [fence, FenceKind::Sides].contains(&scenario.fence);
    let ground = scenario
        .ground
        .clone()
        .or_else(|| scenario.proposed_ground())
        .filter(|_| !has_it)?;
    let mut fenced = Scenario {
        ground: Some(ground),
        fence,
        ..scenario.clone()
    };
    fenced.class.schedule = ScheduleKind::Apertures;
    fenced.add_decoys(&fenced.missing_fence());
    Some(fenced)
}

/// The places around which most of the evidence lies, over all deployments and rivals.
fn hotspots(scenario: &Scenario, deployments: &[DeploymentScore]) -> Vec<Hotspot> {
    use Deployment::{Beside, Clusters, Far, Pairs, Random, Rims, Spaced};
    // These are spread along all of the ground, so they favour no place.
    let spread = [Spaced, Random, Pairs, Clusters, Rims, Beside, Far];
    let laid = deployments
        .iter()
        .filter(|it| spread.contains(&it.deployment));
    // Beyond certainty, more evidence is no worse.
    let mut clusters: Vec<(Place, f64)> = laid
        .flat_map(|it| &it.clusters)
        .map(|it| (it.0[0], it.1.clamp(0.0, 5.0)))
        .collect();
    let total: f64 = clusters.iter().map(|it| it.1).sum();
    let near = |a: Place, b: Place, ranges: f64| a.distance(b) <= ranges * scenario.range_m;
    let mut hotspots = Vec::new();
    while hotspots.len() < HOTSPOTS {
        let around = |&(place, _): &(Place, f64)| {
            (
                place,
                clusters
                    .iter()
                    .filter(|it| near(it.0, place, 2.0))
                    .map(|it| it.1)
                    .sum::<f64>(),
            )
        };
        let Some((place, evidence)) = clusters
            .iter()
            .map(around)
            .filter(|it| it.1 > 0.0)
            .max_by(|a, b| a.1.total_cmp(&b.1))
        else {
            break;
        };
        let rovers = scenario
            .stations
            .iter()
            .filter(|it| it.role == Role::Rover && near(it.place, place, 1.0));
        hotspots.push(Hotspot {
            place,
            share: evidence / total,
            rovers: rovers.count(),
        });
        clusters.retain(|it| !near(it.0, place, 4.0));
    }
    hotspots
}
