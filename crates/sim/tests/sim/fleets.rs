//! A fleet in a row, in which each station hears the next three on either side.

use std::sync::Arc;

use quiet_mesh_core::{Algorithm, Class, Decision, Fleet, Place, Role, Run, StationId};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_sim::{Setup, Sim};

pub fn setup(stations: usize, algorithm: Arc<dyn Algorithm>) -> Setup {
    let mut class = Class::new(stations, stations.div_ceil(3), 3, 6);
    class.fit(&*algorithm);
    let place = |index| Place {
        x_m: 100.0 * index as f64,
        y_m: 0.0,
    };
    Setup {
        fleet: Fleet::new(class, 0, vec![Role::Rover; stations], algorithm).unwrap(),
        mesh: Mesh {
            ranges_m: Vec::new(),
            range_m: 350.0,
            impairments: Default::default(),
            stations: (0..stations).map(place).collect(),
            links: None,
            posts: [0, stations / 2, stations - 1].map(place).into(),
        },
        site: None,
        seed: 1,
    }
}

pub fn committed(sim: &Sim, id: StationId, run: Run) -> Option<Decision> {
    sim.outcome(id, run).unwrap()?.decision
}
