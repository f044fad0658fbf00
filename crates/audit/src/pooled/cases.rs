//! Meshes with secrets for the rival to find, and what it makes of many runs of each.

use anyhow::Result;
use quiet_mesh_core::Place;
use quiet_mesh_scenario::{Fault, FaultKind, Measures, Mesh};
use rand::prelude::*;

use super::moments::Moments;
use crate::features::PARTS;
use crate::features::readings::MEANINGS;
use crate::record::Posts;
use crate::world::{Population, Section, Subject, Terrain, nearest_rovers};

/// A place is found when the guess is within this many ranges of it.
const NEAR: f64 = 2.0;
/// The rovers that crash together, about a third of an earshot.
const CRASHED: usize = 4;

/// One mesh, which plays all its runs with the same secrets.
pub(super) struct World {
    pub subject: Subject,
    chokepoints: Vec<Place>,
    /// Where some neighbours crash in the same part of every run.
    crash: Place,
    /// Only in a population whose depths differ.
    pub hops: Option<usize>,
}

/// What is true of a place, as targets to learn.
#[derive(Clone, Copy)]
pub(super) struct Truth {
    /// 1 near a chokepoint's middle, and otherwise 0.
    pub chokepoint: f64,
    /// Likewise.
    pub crash: f64,
    /// The logarithm of the rovers in range.
    pub density: f64,
}

/// One group of posts over many runs.
pub(super) struct Witness {
    pub posts: usize,
    pub place: Place,
    pub features: Vec<f32>,
    pub truth: Truth,
}

impl World {
    pub fn new(
        population: Population,
        template: &Subject,
        terrain: &Terrain,
        number: u64,
        rng: &mut SmallRng,
    ) -> Result<Self> {
        let mesh = population.mesh(&template.scenario, terrain, number as usize, rng);
        let (mut scenario, chokepoints) = (mesh.scenario, mesh.chokepoints);
        let crash = terrain.place(rng.random_range(0.0..terrain.length_m()), 0.0);
        let mut at = rng.random_range(0..PARTS) as f64 / PARTS as f64;
        if let Some(cells) = &template.cells {
            // A quarter of the time may hold no slot of theirs, so they crash as they enter.
            at = cells.early_in_entries();
        }
        let stations = nearest_rovers(&scenario, crash)
            .into_iter()
            .take(CRASHED)
            .collect();
        scenario.runs = 1;
        scenario.faults = vec![Fault {
            at,
            until: Some(at + 1.0 / PARTS as f64),
            kind: FaultKind::Crash,
            stations,
        }];
        Ok(World {
            hops: (population == Population::Depths).then(|| Measures::of(&scenario).diameter),
            subject: template.peer(scenario, number)?,
            chokepoints,
            crash,
        })
    }

    /// The truth at each of some places on the centre line.
    pub fn truths(&self, places: &[Place]) -> Vec<Truth> {
        let scenario = &self.subject.scenario;
        let rovers = scenario
            .rovers()
            .into_iter()
            .map(|id| scenario.stations[usize::from(id)].place);
        let mesh = Mesh {
            range_m: scenario.range_m,
            stations: rovers.collect(),
            posts: places.to_vec(),
            ..Mesh::default()
        };
        let truth = |(place, rovers): (&Place, Vec<_>)| {
            let near = |to: &Place| to.distance(*place) <= NEAR * scenario.range_m;
            Truth {
                chokepoint: self.chokepoints.iter().any(near).into(),
                crash: near(&self.crash).into(),
                density: (rovers.len().max(1) as f64).ln(),
            }
        };
        places.iter().zip(mesh.earshots()).map(truth).collect()
    }

    /// What each group of `posts` has to say. Its features start with how its posts stand.
    pub fn witnesses(&self, terrain: &Terrain, posts: &Posts, moments: &Moments) -> Vec<Witness> {
        let middle = |group: &Vec<usize>| {
            let mean = |axis: fn(Place) -> f64| {
                group.iter().map(|&it| axis(posts.places[it])).sum::<f64>() / group.len() as f64
            };
            terrain.nearest(Place {
                x_m: mean(|it| it.x_m),
                y_m: mean(|it| it.y_m),
            })
        };
        let sections: Vec<Section> = posts.groups.all.iter().map(middle).collect();
        let places: Vec<Place> = sections.iter().map(|it| it.centre).collect();
        let mut summaries = moments.summaries().into_iter();
        let witness = |((group, section), truth): ((&Vec<usize>, &Section), Truth)| {
            let offsets: Vec<[f64; 2]> = group
                .iter()
                .map(|&it| section.offsets(posts.places[it]))
                .collect();
            let mut shape = vec![section.half_width_m];
            for (at, [ahead_m, left_m]) in offsets.iter().enumerate() {
                shape.push(left_m.abs());
                shape.extend(
                    offsets[..at]
                        .iter()
                        .flat_map(|it| [(it[0] - ahead_m).abs(), (it[1] - left_m).abs()]),
                );
            }
            let own = summaries
                .by_ref()
                .take(MEANINGS[group.len() - 1].len() * Moments::EACH);
            Witness {
                posts: group.len(),
                place: section.centre,
                features: shape.into_iter().map(|it| it as f32).chain(own).collect(),
                truth,
            }
        };
        posts
            .groups
            .all
            .iter()
            .zip(&sections)
            .zip(self.truths(&places))
            .map(witness)
            .collect()
    }
}
