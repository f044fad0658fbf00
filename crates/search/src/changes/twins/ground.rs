//! The fleet that all twins are, before anything has happened to it.

use std::collections::BTreeSet;
use std::fmt::{self, Display};
use std::sync::{Arc, LazyLock};

use quiet_mesh_core::chain::Epoch;
use quiet_mesh_core::{Algorithm, Catalog, Place, Role, Run, Serial, StationId};
use quiet_mesh_scenario::{Scenario, generate};
use quiet_mesh_sim::{Setup, player};
use rand::prelude::*;

use super::super::world::World;

pub(super) const ROVERS: StationId = 24;

/// Base camp's rover, which is on in every twin that has the operator give it changes.
pub(super) const CAMP: StationId = 0;

/// The first is too short for retries.
static FENCES: LazyLock<[Scenario; 3]> = LazyLock::new(|| {
    [900.0, 2_500.0, 4_000.0].map(|it| generate::fenced_canyon(ROVERS.into(), it, 1))
});

pub(super) struct Ground {
    pub setup: Setup,
    algorithm: Arc<dyn Algorithm>,
    /// From the west.
    pub relays: Vec<StationId>,
    /// The same from the fence's centre, where the root and the acceptors are.
    pub central: Vec<StationId>,
    /// One of them that is a rover.
    pub parked: Option<StationId>,
    pub is_camp_on: bool,
}

impl Ground {
    pub fn draw(rng: &mut SmallRng) -> Ground {
        let mut scenario = FENCES.choose(rng).unwrap().clone();
        let layout = scenario.layout().unwrap().unwrap();
        let mut ranked = Vec::from_iter((0..).zip(&layout.fence().stations));
        ranked.sort_by_key(|it| layout.rank(it.0));
        let central = Vec::from_iter(ranked.iter().map(|it| it.1.id));
        let parked = rng
            .random_bool(0.3)
            .then(|| central[rng.random_range(0..4)]);
        parked.inspect(|&id| scenario.stations[usize::from(id)].role = Role::Rover);
        let names = ["census", "orders", "sites"].map(String::from);
        let algorithm = (Catalog::default().resolve(&names[..rng.random_range(1..=3)])).unwrap();
        scenario.class.reports = 32 * usize::from(rng.random_bool(0.3));
        scenario.class.fit(&*algorithm);
        scenario.class.state();
        let mut setup = player::setup(&scenario, algorithm.clone(), rng.random()).unwrap();
        if rng.random_bool(0.15) {
            // As after an upgrade, the rovers have had the vote.
            let mut link = setup.fleet.link().clone();
            link.floor = Epoch::first(0, setup.fleet.roles(), 1).floor;
            setup.fleet = setup.fleet.in_epoch(link);
        }
        let places = &setup.mesh.stations;
        let mut relays = central.clone();
        relays.sort_by_key(|&id| places[usize::from(id)].x_m as i64);
        let near = |_| {
            let (it, metres) = (
                places.choose(rng).unwrap(),
                500.0 * rng.random::<f64>().powi(2),
            );
            let (y, x) = rng.random_range(0.0..std::f64::consts::TAU).sin_cos();
            Place {
                x_m: it.x_m + metres * x,
                y_m: it.y_m + metres * y,
            }
        };
        setup.mesh.posts = (0..60).map(near).collect();
        Ground {
            setup,
            algorithm,
            relays,
            central,
            parked,
            is_camp_on: rng.random(),
        }
    }

    pub fn world(&self) -> World {
        let mut world = World::new(&self.setup, true);
        world.operator.algorithm = self.algorithm.clone();
        world
    }

    /// The last run that each relay has seen committed.
    pub fn commits(&self, world: &World) -> Vec<Option<Run>> {
        let node = |&id: &StationId| &world.stations[usize::from(id)].host.node;
        Vec::from_iter((self.relays.iter().map(node)).map(|it| Some(it.last_commit()?.run)))
    }

    /// Those that any relay has seen committed.
    pub fn thefts(&self, world: &World) -> BTreeSet<Serial> {
        let stations = self
            .relays
            .iter()
            .map(|&id| &world.stations[usize::from(id)]);
        let committed = stations.filter_map(|it| Some(it.changes.committed()?.epoch.serial));
        let all = committed.chain(world.begun.iter().copied());
        all.filter(|it| world.operator.epochs[it].is_theft)
            .collect()
    }
}

impl Display for Ground {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Ground {
            relays,
            central,
            parked,
            is_camp_on,
            ..
        } = self;
        let (fleet, name) = (&self.setup.fleet, self.algorithm.name());
        let (floor, reports) = (fleet.link().floor, fleet.class().reports);
        write!(
            out,
            "{name}, reports {reports}, {floor:?}, parked {parked:?}, camp {is_camp_on}\n{relays:?}, from the centre {central:?}"
        )
    }
}
