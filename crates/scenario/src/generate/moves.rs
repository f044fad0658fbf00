//! Rovers that drive between runs.

use quiet_mesh_core::{Class, Ground, Place, Role, StationId};
use rand::seq::IndexedRandom;

use super::rng;
use super::roaming::{self, TRIES, within};
use crate::{Move, Scenario};

/// Before every run but the first, a fresh `share` of the rovers drive up to `reach_m`, and never
/// get farther than that from where they started. Each stays as close to the floor as it began,
/// and goes only where the mesh keeps its class's degrees and cut, so a few cannot move at all.
/// With a fence and a floor, they drive anywhere on the floor within `reach_m`, which may be infinite.
pub fn moves(scenario: &Scenario, share: f64, reach_m: f64, seed: u64) -> Vec<Move> {
    if scenario.has_fence() && scenario.has_floor() {
        return roaming::moves(scenario, share, reach_m, seed);
    }
    drive(scenario, false, share, reach_m, seed)
}

/// As [`moves`], and the links that apertures can rely on keep the class's cut by themselves.
pub fn reliable_moves(scenario: &Scenario, share: f64, reach_m: f64, seed: u64) -> Vec<Move> {
    drive(scenario, true, share, reach_m, seed)
}

fn drive(scenario: &Scenario, is_reliable: bool, share: f64, reach_m: f64, seed: u64) -> Vec<Move> {
    let rng = &mut rng("moves", seed);
    let rovers = scenario.rovers();
    let count = (share * rovers.len() as f64).round() as usize;
    if count == 0 {
        return Vec::new();
    }
    let mesh =
        |range_share: f64| MovingMesh::new(scenario, range_share * scenario.range_m, reach_m);
    let mut meshes = vec![mesh(1.0)];
    if is_reliable {
        meshes
            .push_mut(mesh(scenario.longest_link))
            .class
            .min_degree = 0;
    }
    let homes = scenario.positions();
    let floors: Vec<Option<(Ground, f64)>> = (homes.iter())
        .map(|&home| Some(floor_near(scenario.ground.as_ref()?, home, reach_m)))
        .collect();
    let mut moves = Vec::new();
    for run in 1..scenario.runs {
        for &station in rovers.choose_multiple(rng, count) {
            let id = usize::from(station);
            let from = meshes[0].places[id];
            let on_floor = |&to: &Place| floors[id].iter().all(|it| it.0.distance_m(to) <= it.1);
            let place = (0..TRIES)
                .map(|_| within(homes[id], reach_m, rng))
                .filter(|to| to.distance(from) <= reach_m)
                .filter(on_floor)
                .find(|&to| meshes.iter_mut().all(|mesh| mesh.bears(station, to)));
            if let Some(place) = place {
                meshes.iter_mut().for_each(|mesh| mesh.put(station, place));
                moves.push(Move::new(run, station, place));
            }
        }
    }
    moves
}

/// The pieces of a ground that matter within `reach_m` of `home`, and how far off it `home` is.
fn floor_near(ground: &Ground, home: Place, reach_m: f64) -> (Ground, f64) {
    let off_m = ground.distance_m(home);
    let pieces = ground.lines.iter().flat_map(|line| line.windows(2));
    let near = pieces.filter(|ends| {
        let size_m = ends[0].place.distance(ends[1].place) + ends[0].width_m.max(ends[1].width_m);
        ends[0].place.distance(home) <= reach_m + off_m + size_m
    });
    let lines = near.map(<[_]>::to_vec).collect();
    (Ground { lines }, off_m)
}

/// The rovers' links as they drive.
struct MovingMesh {
    /// The bounds that it keeps, over links up to `range_m`.
    class: Class,
    range_m: f64,
    has_listed_links: bool,
    places: Vec<Place>,
    /// For each rover, those that can ever be its neighbours, in ascending order.
    candidates: Vec<Vec<StationId>>,
    neighbours: Vec<Vec<StationId>>,
}

impl MovingMesh {
    fn new(scenario: &Scenario, range_m: f64, reach_m: f64) -> Self {
        let rovers_within = |range_m| {
            let mut mesh = scenario.mesh();
            mesh.range_m = range_m;
            let mut rows = mesh.hearers();
            for row in &mut rows {
                row.retain(|&id| scenario.station(id).role == Role::Rover);
            }
            rows
        };
        MovingMesh {
            class: scenario.class.clone(),
            range_m,
            has_listed_links: scenario.links.is_some(),
            places: scenario.positions(),
            candidates: rovers_within(range_m + 2.0 * reach_m),
            neighbours: rovers_within(range_m),
        }
    }

    fn of(&self, rover: StationId) -> &[StationId] {
        &self.neighbours[usize::from(rover)]
    }

    fn neighbours_at(&self, rover: StationId, place: Place) -> Vec<StationId> {
        let in_range =
            |other: &StationId| self.places[usize::from(*other)].distance(place) <= self.range_m;
        let candidates = self.candidates[usize::from(rover)].iter();
        candidates.copied().filter(in_range).collect()
    }

    fn put(&mut self, rover: StationId, place: Place) {
        self.relink(rover, self.neighbours_at(rover, place));
        self.places[usize::from(rover)] = place;
    }

    /// Whether the mesh would keep its bounds with a rover moved. It is left as it was.
    fn bears(&mut self, rover: StationId, to: Place) -> bool {
        let class = &self.class;
        let (new, old) = (self.neighbours_at(rover, to), self.of(rover).to_vec());
        if new == old {
            return true;
        }
        let mut lost = old.iter().filter(|it| !new.contains(it));
        let mut gained = new.iter().filter(|it| !old.contains(it));
        let keeps_degrees = (class.min_degree.max(class.min_cut)..=class.max_degree)
            .contains(&new.len())
            && lost.all(|&it| self.of(it).len() > class.min_degree)
            && gained.all(|&it| self.of(it).len() < class.max_degree);
        // Listed links stay as they are, so their ends must stay in range.
        if self.has_listed_links || !keeps_degrees {
            return false;
        }
        self.relink(rover, new);
        let holds = self.hold_together(&old);
        self.relink(rover, old);
        holds
    }

    fn relink(&mut self, rover: StationId, new: Vec<StationId>) {
        for old in std::mem::take(&mut self.neighbours[usize::from(rover)]) {
            self.neighbours[usize::from(old)].retain(|&it| it != rover);
        }
        for &other in &new {
            let row = &mut self.neighbours[usize::from(other)];
            row.insert(row.partition_point(|&it| it < rover), rover);
        }
        self.neighbours[usize::from(rover)] = new;
    }

    /// Whether no cut under the class's parts these rovers. Any new one would have to part the
    /// mover's old neighbours, and two rovers have a path through each neighbour that they share.
    fn hold_together(&self, rovers: &[StationId]) -> bool {
        let tied = |a: StationId, b: StationId| {
            let leads_to_b = |it: &&StationId| **it == b || self.of(b).binary_search(it).is_ok();
            self.of(a).iter().filter(leads_to_b).count() >= self.class.min_cut
        };
        let mut apart = rovers.to_vec();
        let mut reached: Vec<StationId> = apart.pop().into_iter().collect();
        while let Some(rover) = reached.pop() {
            reached.extend(apart.extract_if(.., |other| tied(rover, *other)));
        }
        apart.is_empty()
    }
}
