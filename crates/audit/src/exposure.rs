//! What the best-placed posts learn of one mesh.

use std::slice::from_ref;

use anyhow::Result;
use clap::ValueEnum;
use quiet_mesh_core::{Place, ScheduleKind};
use quiet_mesh_scenario::{Channel, Located, Scenario};
use serde::Serialize;

use crate::advice::{Cause, Diagnosis};
use crate::pooled::{PooledScore, Pooling};
use crate::record::Recorder;
use crate::two_meshes::{DeploymentScore, Finding, LIMIT, RunCounts, Tournament};
use crate::world::{Arena, Conditions, Deployment, Receiver, Subject};

/// The runs from which the rival names a chokepoint.
const POOLED_RUNS: usize = 300;
/// The runs of each mesh that are first trained and scored on, where powers add.
const BRIEF_RUNS: usize = 30;
/// The same with no fence, where every rival is tried.
const UNFENCED_RUNS: usize = 20;
/// An accuracy that is shown to be over this is no luck, and more runs would change no verdict.
const PLAIN_LEAK: f64 = 0.75;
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
    /// With no fence, whether a plain leak in a few runs ends the search. In a report, whether one did.
    pub stops_early: bool,
}

/// What an audit of one mesh found.
#[derive(Clone, Debug, Serialize)]
pub struct Exposure {
    /// [`Finding::Leak`] if any posts tell it from a rival mesh, or name chokepoints.
    pub verdict: Finding,
    pub schedule: ScheduleKind,
    /// The stations of its fence.
    pub relays: usize,
    /// What was done to its runs.
    pub conditions: String,
    /// The receivers that the verdict holds against.
    pub receivers: String,
    pub limit: f64,
    #[serde(flatten)]
    pub effort: Effort,
    /// How well each deployment told the mesh from its rivals, the best first.
    pub deployments: Vec<DeploymentScore>,
    /// What 300 runs told of meshes on this ground that the rival had never heard.
    pub pooled: Vec<PooledScore>,
    /// Where the best-placed posts learn most, if it leaks.
    pub hotspots: Vec<Hotspot>,
    /// Why it leaks, if that is known.
    #[serde(flatten)]
    pub diagnosis: Diagnosis,
    /// The same mesh with a fence, if it leaks for want of one.
    pub remedy: Option<Remedy>,
    /// Where powers add, the same audit for posts that also measure power.
    pub software_radio: Option<Box<Exposure>>,
}

/// A place at which posts learn much.
#[derive(Clone, Debug, Serialize)]
pub struct Hotspot {
    /// The middle of its most telling cluster of posts.
    #[serde(flatten)]
    pub place: Located,
    /// The share of all the evidence that came from within two ranges of it.
    pub share: f64,
    /// The mesh's rovers within a range of it.
    pub rovers: usize,
}

/// What a fence leaves of a leak.
#[derive(Clone, Debug, Serialize)]
pub struct Remedy {
    pub relays: usize,
    pub verdict: Finding,
    /// How well each deployment then tells the mesh from its rivals, the best first.
    pub deployments: Vec<DeploymentScore>,
}

/// The median accuracy with which posts tell a mesh from others of its class.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Glance {
    /// For posts that share no station.
    pub spaced: f64,
    pub random: f64,
}

/// A rough audit of a scenario under its own schedule, in a few seconds of one core.
pub fn glance(scenario: &Scenario, seed: u64) -> Result<Glance> {
    let posts = [Deployment::Spaced, Deployment::Random];
    let mut arena = Arena::new(from_ref(scenario), &posts, seed);
    arena.own_mesh = true;
    let runs = RunCounts::new(100, 100);
    let scores = arena.tournament(3, runs, Recorder::default())?.scores;
    Ok(Glance {
        spaced: scores[0].median,
        random: scores[1].median,
    })
}

impl Exposure {
    /// Audits a scenario, with its own ground, fence and moves, against meshes of its class.
    pub fn of(
        scenario: &Scenario,
        conditions: &Conditions,
        effort: Effort,
        seed: u64,
        recorder: Recorder,
    ) -> Result<Self> {
        // Where powers add every post hears cells, which is slow to play, and a few runs show the leak.
        if scenario.impairments.channel == Channel::Sinr {
            let brief = Effort {
                rivals: 1,
                runs: RunCounts::new(BRIEF_RUNS, BRIEF_RUNS),
                pooled_meshes: 0,
                stops_early: false,
            };
            let with = |receiver| {
                let mut conditions = conditions.clone();
                conditions.receiver = receiver;
                Self::with(scenario, &conditions, brief, seed, recorder)
            };
            let mut found = with(Receiver::Packet)?;
            if found.verdict == Finding::Leak {
                found.software_radio = Some(with(Receiver::Energy)?.into());
                return Ok(found);
            }
        }
        Self::with(scenario, conditions, effort, seed, recorder)
    }

    fn with(
        scenario: &Scenario,
        conditions: &Conditions,
        effort: Effort,
        seed: u64,
        recorder: Recorder,
    ) -> Result<Self> {
        let subject = Subject::new(scenario.clone(), conditions.clone(), seed, 0)?;
        let posts = match scenario.class.schedule {
            ScheduleKind::Cells => [Deployment::Holes, Deployment::Slivers],
            _ => [Deployment::Random, Deployment::Rims],
        };
        let mut arena = Arena::new(from_ref(scenario), &posts, seed);
        (arena.own_mesh, arena.conditions) = (true, conditions.clone());
        let pooling = Pooling {
            meshes: effort.pooled_meshes,
            repeats: 2,
            runs: &[POOLED_RUNS],
        };
        let search = |scenario: &Scenario, rivals, runs| -> Result<Tournament> {
            let mut arena = arena.clone();
            (arena.templates, arena.deployments) =
                (from_ref(scenario), Deployment::value_variants().into());
            arena.deployments.retain(|it| it.suits(scenario));
            let mut found = arena.tournament(rivals, runs, recorder)?;
            (found.scores).sort_by(|a, b| b.together.accuracy.total_cmp(&a.together.accuracy));
            Ok(found)
        };
        let is_long = subject.terrain.length_m() >= LEAST_POOLED_RANGES * scenario.range_m;
        // A run with no fence has dozens of times the slots, and its leak is seldom subtle.
        let brief = Effort {
            runs: RunCounts::new(UNFENCED_RUNS, UNFENCED_RUNS),
            pooled_meshes: 0,
            ..effort
        };
        let plain = (effort.stops_early && scenario.class.schedule != ScheduleKind::Cells)
            .then(|| search(scenario, brief.rivals, brief.runs))
            .transpose()?
            .filter(|it| it.scores[0].together.lower > PLAIN_LEAK);
        let mut done = if plain.is_some() { brief } else { effort };
        done.stops_early = plain.is_some();
        let (searched, pooled) = rayon::join(
            || plain.map_or_else(|| search(scenario, effort.rivals, effort.runs), Ok),
            || (is_long && done.pooled_meshes > 0).then(|| pooling.play(&arena, recorder)),
        );
        let (searched, pooled) = (searched?, pooled.transpose()?.unwrap_or_default());
        let (mut verdict, deployments) = (searched.verdict, searched.scores);
        let mut hotspots = hotspots(scenario, &deployments[0]);
        hotspots.retain(|_| verdict == Finding::Leak);
        if (pooled.iter().filter_map(|it| it.chokepoint)).any(|it| it.is_learned()) {
            verdict = Finding::Leak;
        }
        let diagnosis = (verdict == Finding::Leak).then(|| Diagnosis::of(&[&subject]));
        let diagnosis = diagnosis.unwrap_or_default();
        let remedy = (diagnosis.cause == Some(Cause::NoFence)).then(|| {
            let fenced = fenced(scenario)?;
            let found = search(&fenced, effort.rivals.div_ceil(2), effort.runs).ok()?;
            Some(Remedy {
                relays: relays(&fenced),
                verdict: found.verdict,
                deployments: found.scores,
            })
        });
        Ok(Exposure {
            verdict,
            schedule: scenario.class.schedule,
            relays: relays(scenario),
            conditions: subject.describe(),
            receivers: subject.receivers(),
            limit: LIMIT,
            effort: done,
            hotspots,
            diagnosis,
            remedy: remedy.flatten(),
            software_radio: None,
            deployments,
            pooled,
        })
    }
}

/// The mesh inside the fence that `plan` would lay, if it can have one.
fn fenced(scenario: &Scenario) -> Option<Scenario> {
    let mut fenced = scenario.clone();
    if !fenced.has_floor() {
        fenced.ground = scenario.proposed_ground();
    }
    fenced.lay_fence().ok()?;
    Some(fenced)
}

fn relays(scenario: &Scenario) -> usize {
    scenario.fence().map_or(0, |it| it.stations.len())
}

/// The places around which most of a deployment's evidence lies, over all the rivals.
fn hotspots(scenario: &Scenario, best: &DeploymentScore) -> Vec<Hotspot> {
    // Beyond certainty, more evidence is no worse.
    let mut clusters: Vec<(Place, f64)> = (best.clusters.iter())
        .map(|it| (it.0[0], it.1.clamp(0.0, 5.0)))
        .collect();
    let total: f64 = clusters.iter().map(|it| it.1).sum();
    let near = |a: Place, b: Place, ranges: f64| a.distance(b) <= ranges * scenario.range_m;
    let mut hotspots = Vec::new();
    while hotspots.len() < HOTSPOTS {
        let around = |&(place, _): &(Place, f64)| {
            let close = clusters.iter().filter(|it| near(it.0, place, 2.0));
            (place, close.map(|it| it.1).sum::<f64>())
        };
        let most = clusters
            .iter()
            .map(around)
            .max_by(|a, b| a.1.total_cmp(&b.1));
        let Some((place, evidence)) = most.filter(|it| it.1 > 0.0) else {
            break;
        };
        let rovers = scenario.rovers().into_iter().map(usize::from);
        let rovers = rovers.filter(|&id| near(scenario.stations[id].place, place, 1.0));
        hotspots.push(Hotspot {
            place: scenario.locate(place),
            share: evidence / total,
            rovers: rovers.count(),
        });
        clusters.retain(|it| !near(it.0, place, 4.0));
    }
    hotspots
}
