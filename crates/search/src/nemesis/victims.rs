//! Whom a fault strikes.

use quiet_mesh_check::quorum_of;
use quiet_mesh_core::StationId;
use quiet_mesh_sim::Power;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{LARGE_FLEET, Nemesis};
use crate::{Action, Drive};

/// The root, its acceptors, and those that would follow them.
const CENTRE: usize = 7;

impl<D: Drive> Nemesis<'_, D> {
    pub(super) fn rover(&mut self) -> StationId {
        let any = self.world.rovers().choose(&mut self.rng);
        let any = *any.expect("a fleet has a rover");
        let small = self.world.rovers().len() <= LARGE_FLEET;
        (self.victim.filter(|_| small && self.rng.random())).unwrap_or(any)
    }

    /// The voters on one side of a cut: an even split, just over or under a quorum, or any.
    pub(super) fn side(&mut self) -> usize {
        let voters = self.world.voters().len();
        let (quorum, any) = (quorum_of(voters), self.rng.random_range(1..=voters));
        [voters / 2, quorum, quorum - 1, 1, any][self.rng.random_range(0..5)]
    }

    /// Up to `count` voters: a stretch of the mesh, or any.
    pub(super) fn some(&mut self, count: usize) -> Vec<StationId> {
        let mut voters = self.world.voters().to_vec();
        voters.shuffle(&mut self.rng);
        if voters.len() > LARGE_FLEET || self.rng.random() {
            let x_m = |id: &StationId| self.mesh.stations[usize::from(*id)].x_m;
            voters.sort_by(|a, b| x_m(a).total_cmp(&x_m(b)));
        }
        voters.truncate(count);
        voters
    }

    /// The voters on one `side` of a cut, and the other rovers that are nearest to them.
    pub(super) fn with_followers(&self, mut side: Vec<StationId>) -> Vec<StationId> {
        let place = |id: &StationId| self.mesh.stations[usize::from(*id)];
        let voters = self.world.voters();
        for rover in self.world.rovers().iter().filter(|it| !voters.contains(it)) {
            let apart_m = |id: &&StationId| place(id).distance(place(rover)) as u64;
            let nearest = voters.iter().min_by_key(apart_m);
            side.extend(nearest.is_some_and(|it| side.contains(it)).then_some(rover));
        }
        side
    }

    /// The first root, or a few relays at the centre, or a few anywhere.
    pub(super) fn relays(&mut self) -> Vec<StationId> {
        let mut relays = self.world.relays().to_vec();
        relays.truncate([1, CENTRE, CENTRE, usize::MAX][self.rng.random_range(0..4)]);
        let count = self.rng.random_range(1..=4);
        Vec::from_iter(relays.choose_multiple(&mut self.rng, count).copied())
    }

    /// Whom one fault strikes.
    pub(super) fn group(&mut self) -> Vec<StationId> {
        if !self.world.relays().is_empty() && self.rng.random() {
            return self.relays();
        }
        let rovers = self.world.rovers();
        let count = match self.rng.random_range(0..8) {
            0 if rovers.len() > LARGE_FLEET => rovers.len() * 3 / 10,
            _ if rovers.len() > LARGE_FLEET => self.rng.random_range(1..=rovers.len() / 20),
            0 | 1 => self.rng.random_range(1..=rovers.len()),
            _ => return vec![self.rover()],
        };
        Vec::from_iter(rovers.choose_multiple(&mut self.rng, count).copied())
    }

    pub(super) fn each_of_group(&mut self, action: impl Fn(StationId) -> Action) {
        for station in self.group() {
            if self.world.sim().power(station) == Power::Up {
                self.world.act(action(station));
            }
        }
    }
}
