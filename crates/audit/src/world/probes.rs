//! Where a fence is thinnest, as a rival finds it by rehearsing with both meshes.
//!
//! A cell gives a rover away only on ground under no cover: to one post that no live caller reaches,
//! or to two that hear different speakers. So the rival tries places round each listener, with none
//! of the rule's own geometry, and counts the stations that would have to fail for either.

use std::f64::consts::TAU;
use std::iter::zip;

use itertools::Itertools;
use quiet_mesh_core::fence::Index;
use quiet_mesh_core::{FULL_RANGE, Place, Run, StationId};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_scenario::geometry::shifted;
use rand::prelude::*;
use rayon::prelude::*;

use super::CellRun;
use crate::world::scouting::FAILING;
use crate::world::script::fence_script;
use crate::world::{Deployment, Prospect, Subject, draws};

/// The most cells that are scouted, and the most moves of the fence.
const CELLS: usize = 400;
const MOVES: usize = 3;
/// The places that are tried at random in a cell, since shadowed covers have no edges to walk.
const TRIES: usize = 300;
/// Under shadowing as many more are tried, so many times, round the least covered so far.
const DESCENTS: i32 = 4;
/// A probe stands this far outside the edges of two covers, or beside the listener.
const CLEAR_M: f64 = 0.1;
/// Pairs are made of so many of a cell's least covered places.
const PAIRED: usize = 24;

/// Who reaches a place while one cell is open, each in order of id.
#[derive(Default)]
struct Sound {
    covers: Vec<StationId>,
    callers: Vec<StationId>,
    rovers: Vec<StationId>,
}

/// One mesh in a run with no failures.
struct Rehearsal<'a> {
    subject: &'a Subject,
    mesh: Mesh,
    played: CellRun<'a>,
}

/// Each cell's best places for a deployment, worth as much as they tell of one mesh and not the other.
pub(super) fn prospects(
    meshes: &[&Subject],
    spot: Deployment,
    rng: &mut SmallRng,
) -> Vec<Prospect> {
    let (cells, season) = meshes[0].fenced.as_ref().expect("the mesh is on cells");
    let layout = &cells.layout;
    let is_alike =
        |it: &&&Subject| (it.fenced.iter()).any(|it| it.0.layout.fence() == layout.fence());
    let alike = Vec::from_iter(meshes.iter().filter(is_alike).map(|it| it.standing_still()));
    let listeners = (0..layout.shape().stations as Index).filter(|&it| layout.colour(it).is_some());
    let (listeners, seed) = (listeners.choose_multiple(rng, CELLS), rng.random());
    let moves = fence_script(&meshes[0].scenario).1;
    let moves = moves.iter().map(|it| it.run).dedup().take(MOVES);
    let runs = [0, 1, 2].map(|thirds| thirds * season.runs() / 3);
    let mut all = Vec::new();
    for run in moves.chain(runs).unique() {
        let rehearsals = Vec::from_iter(alike.iter().map(|it| Rehearsal::of(it, run)));
        all.par_extend(listeners.par_iter().flat_map_iter(|&listener| {
            let rng = &mut draws("probes", &[seed, listener.into()]);
            scout(&rehearsals, listener, spot, rng)
        }));
    }
    all
}

fn scout(
    meshes: &[Rehearsal],
    listener: Index,
    spot: Deployment,
    rng: &mut SmallRng,
) -> Vec<Prospect> {
    let places = meshes[0].probes(listener, spot, rng);
    let sounds = Vec::from_iter(meshes.iter().map(|it| it.sounds(listener, &places)));
    // How likely some posts are to hear something of a mesh's rovers.
    let tell = |posts: &[usize], sounds: &Vec<Sound>| match (spot, posts) {
        // A dead listener shows whether there is any rover, and a poor law how many.
        (Deployment::Holes, &[post]) => (sounds[post].rovers.len() as f64).sqrt(),
        (_, &[one, other]) => sounds[one].discord(&sounds[other]),
        _ => sounds[posts[0]].discord_alone(),
    };
    let prospect = |posts: Vec<usize>| {
        let (a, b) = (
            tell(&posts, &sounds[0]),
            sounds.get(1).map_or(0.0, |it| tell(&posts, it)),
        );
        Prospect {
            worth: (a - b).powi(2) / (a + b).max(f64::MIN_POSITIVE),
            places: posts.iter().map(|&it| places[it]).collect(),
        }
    };
    let is_unreached = |at: usize| sounds.iter().all(|it| it[at].rovers.is_empty());
    let thinnest =
        (0..places.len()).sorted_by_key(|&it| (is_unreached(it), sounds[0][it].covers.len()));
    let choices = match spot {
        Deployment::Corners | Deployment::Slivers => {
            // The second of a pair need hear only a caller, and callers are heard on thinner ground.
            let called = (0..places.len()).filter(|&it| !sounds[0][it].callers.is_empty());
            let witnesses = called.k_smallest_by_key(PAIRED / 3, |&it| sounds[0][it].covers.len());
            let posts = thinnest.take(PAIRED).chain(witnesses).chain([0]).unique();
            posts.combinations(2).collect_vec()
        }
        _ => thinnest.map(|it| vec![it]).collect(),
    };
    let prospects = choices.into_iter().map(prospect);
    // Two single posts in one cell would be a pair.
    let most = if spot == Deployment::Thin { 1 } else { PAIRED };
    Vec::from_iter(prospects.k_largest_by(most, |a, b| a.worth.total_cmp(&b.worth)))
}

impl Sound {
    /// For one post: the chance that rovers are all that it hears.
    fn discord_alone(&self) -> f64 {
        weight(self.rovers.len(), self.covers.len() + self.callers.len())
    }

    /// For two: the chance that both are bare, if they then hear different speakers.
    fn discord(&self, other: &Sound) -> f64 {
        let either = |a: &[StationId], b: &[StationId]| a.iter().merge(b).dedup().count();
        let rovers = either(&self.rovers, &other.rovers);
        let telling = match self.callers == other.callers {
            true => 2 * rovers - self.rovers.len() - other.rovers.len(),
            false => rovers,
        };
        weight(telling, either(&self.covers, &other.covers))
    }
}

/// What so many rovers tell once so many stations have failed. None against some tells most.
fn weight(rovers: usize, failures: usize) -> f64 {
    (rovers as f64).powf(0.25) * FAILING.powi(failures as i32)
}

impl<'a> Rehearsal<'a> {
    fn of(subject: &'a Subject, run: Run) -> Self {
        let (mesh, mut played) = (subject.trial(run).mesh, CellRun::new(subject, &[], run));
        played.play(&mesh, &|_, _| true);
        Rehearsal {
            subject,
            mesh,
            played,
        }
    }

    /// The places to try in a cell. The first is beside its listener.
    fn probes(&self, listener: Index, spot: Deployment, rng: &mut SmallRng) -> Vec<Place> {
        let (cells, hearing) = (self.played.cells, self.mesh.impairments.hearing());
        let (design, colour) = (cells.layout.fence().design, cells.layout.colour(listener));
        let place = |id: StationId| self.mesh.stations[usize::from(id)];
        let centre = place(cells.id(listener));
        let mut places = vec![shifted(centre, CLEAR_M, 0.0)];
        let within_m = match spot {
            Deployment::Holes => return places,
            Deployment::Corners => design.range_m / 2.0,
            _ => 3.0 * design.range_m * hearing.max(1.0),
        };
        let voices = self.played.voices();
        let covers = voices.filter(|it| it.cell.is_none() && Some(it.half) == colour);
        let metres = hearing * design.reach_m / f64::from(FULL_RANGE);
        let discs = covers.map(|it| (place(it.station), f64::from(it.range) * metres + CLEAR_M));
        let edges = discs.filter(|it| (it.0.distance(centre) - it.1).abs() < within_m);
        let corners = edges
            .collect_vec()
            .into_iter()
            .tuple_combinations()
            .flat_map(crossings);
        places.extend(corners.filter(|it| it.distance(centre) < within_m));
        let mut near = |place, within_m: f64| {
            shifted(
                place,
                rng.random_range(0.0..within_m),
                rng.random_range(0.0..TAU),
            )
        };
        places.extend((0..TRIES).map(|_| near(centre, within_m)));
        let mut sounds = Vec::new();
        for descent in (0..DESCENTS).filter(|_| self.mesh.impairments.shadowing > 0.0) {
            sounds.extend(self.sounds(listener, &places[sounds.len()..]));
            let heard = zip(places.clone(), &sounds)
                .filter(|it| it.1.rovers.len() + it.1.callers.len() > 0);
            let thinnest = heard.k_smallest_by_key(PAIRED / 3, |it| it.1.covers.len());
            let step_m = design.range_m / 8.0 * 0.6f64.powi(descent);
            places.extend(thinnest.cycle().take(TRIES).map(|it| near(it.0, step_m)));
        }
        places
    }

    fn sounds(&self, listener: Index, places: &[Place]) -> Vec<Sound> {
        let colour = self
            .played
            .cells
            .layout
            .colour(listener)
            .expect("it listens");
        let earshots = self.subject.earshots(&mut self.mesh.clone(), places);
        let sound = |earshot: &Vec<_>| {
            let mut sound = Sound::default();
            let voices = self.played.reaching(earshot, colour).map(|it| it.0);
            for voice in voices.dedup_by(|a, b| a.station == b.station) {
                match voice.cell {
                    None => sound.covers.push(voice.station),
                    _ if self.played.is_rover(voice) => sound.rovers.push(voice.station),
                    _ => sound.callers.push(voice.station),
                }
            }
            sound
        };
        earshots.iter().map(sound).collect()
    }
}

/// Where two circles cross, each given by its centre and radius. If they do not, these are no numbers.
fn crossings(((a, a_m), (b, b_m)): ((Place, f64), (Place, f64))) -> [Place; 2] {
    let (apart_m, towards) = (a.distance(b), (b.y_m - a.y_m).atan2(b.x_m - a.x_m));
    let aside = ((a_m * a_m + apart_m * apart_m - b_m * b_m) / (2.0 * a_m * apart_m)).acos();
    [aside, -aside].map(|it| shifted(a, a_m, towards + it))
}
