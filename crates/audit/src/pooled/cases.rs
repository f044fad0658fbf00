//! Meshes with secrets for the rival to find, and what it makes of many runs of each.

use anyhow::Result;
use itertools::{Itertools, izip};
use quiet_mesh_core::Place;
use quiet_mesh_core::fence::timetable::Stage;
use quiet_mesh_scenario::{Fault, FaultKind, Measures, Mesh};
use rand::prelude::*;

use super::moments::Moments;
use crate::features::PARTS;
use crate::features::readings::MEANINGS;
use crate::learn::mean;
use crate::record::Posts;
use crate::world::{Population, Subject, nearest_rovers};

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
    pub hops: Option<f64>,
    /// The places that the rival may name, and what is true of each.
    pub spots: Vec<Place>,
    pub truths: Vec<Truth>,
    /// For each number of runs and then each deployment, what each of its repeats heard.
    pub heard: Vec<Vec<Witness>>,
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
        kind: Population,
        like: &Subject,
        number: usize,
        rng: &mut SmallRng,
    ) -> Result<Self> {
        let (terrain, (mut scenario, chokepoints)) = (&like.terrain, kind.mesh(like, number, rng));
        let crash = terrain.place(rng.random_range(0.0..terrain.length_m()), 0.0);
        let at = match &like.fenced {
            // A quarter of the time may hold no slot of theirs, so they crash as they enter.
            Some((cells, _)) => cells.share_at(cells.first_slot(Stage::Contest, 1)),
            None => rng.random_range(0..PARTS) as f64 / PARTS as f64,
        };
        let (span, mut crashed) = (
            [at, at + 1.0 / PARTS as f64],
            nearest_rovers(&scenario, crash),
        );
        crashed.truncate(CRASHED);
        scenario.runs = 1;
        scenario.faults = vec![Fault::in_run(span, FaultKind::Crash, crashed)];
        let mut world = World {
            hops: (kind == Population::Depths).then(|| Measures::of(&scenario).diameter as f64),
            subject: like.peer(scenario, number as u64)?,
            spots: Vec::from_iter(terrain.sections.iter().step_by(2).map(|it| it.centre)),
            chokepoints,
            crash,
            truths: Vec::new(),
            heard: Vec::new(),
        };
        world.truths = world.truths(&world.spots);
        Ok(world)
    }

    /// The truth at each of some places on the centre line.
    fn truths(&self, places: &[Place]) -> Vec<Truth> {
        let scenario = &self.subject.scenario;
        let place = |&id| scenario.stations[usize::from(id)].place;
        let mesh = Mesh {
            range_m: scenario.range_m,
            stations: scenario.rovers().iter().map(place).collect(),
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

    /// Notes what each group of `posts` has to say. Its features start with how its posts stand.
    pub fn hear(&mut self, Posts { places, groups }: &Posts, moments: &Moments) {
        let middle = |group: &Vec<usize>| {
            let x_m = mean(group.iter().map(|&it| places[it].x_m));
            let y_m = mean(group.iter().map(|&it| places[it].y_m));
            self.subject.terrain.nearest(Place { x_m, y_m })
        };
        let sections = groups.all.iter().map(middle).collect_vec();
        let truths = self.truths(&sections.iter().map(|it| it.centre).collect_vec());
        let (mut summaries, mut witnesses) = (moments.summaries().into_iter(), Vec::new());
        for (group, section, truth) in izip!(&groups.all, sections, truths) {
            let offsets = Vec::from_iter(group.iter().map(|&it| section.offsets(places[it])));
            let pairs = offsets.iter().tuple_combinations();
            let shape = (pairs.flat_map(|(a, b)| [a[0] - b[0], a[1] - b[1]]))
                .chain(offsets.iter().map(|it| it[1]))
                .chain([section.half_width_m]);
            let own = (&mut summaries).take(MEANINGS[group.len() - 1].len() * Moments::EACH);
            witnesses.push(Witness {
                posts: group.len(),
                place: section.centre,
                features: shape.map(|it| it.abs() as f32).chain(own).collect(),
                truth,
            });
        }
        self.heard.push(witnesses);
    }
}
