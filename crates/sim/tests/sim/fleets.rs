//! Fleets, and the ways in which several tests play them.

use std::ops::Range;
use std::sync::Arc;

use quiet_mesh_core::{
    Algorithm, Catalog, Change, Class, Decision, Fleet, Input, MemoryStore, Place, Role, Run, Slot,
    StationId,
};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Power, Probe, Setup, Sim};
use serde_json::Value;

/// A fleet in a row, in which each station hears the next three on either side.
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
            range_m: 350.0,
            stations: (0..stations).map(place).collect(),
            posts: [0, stations / 2, stations - 1].map(place).into(),
            ..Mesh::default()
        },
        site: None,
        seed: 1,
    }
}

pub fn committed(sim: &Sim, id: StationId, run: Run) -> Option<Decision> {
    sim.outcome(id, run).unwrap()?.decision
}

pub const ALL: [&str; 3] = ["census", "sites:3", "orders"];

pub fn fleet_of(stations: usize, catalog: &Catalog, names: &[&str]) -> Sim {
    let names: Vec<String> = names.iter().map(|&name| name.to_owned()).collect();
    Sim::new(&setup(stations, catalog.resolve(&names).unwrap()))
}

pub fn fleet(names: &[&str]) -> Sim {
    fleet_of(24, &Catalog::default(), names)
}

pub fn rovers(sim: &Sim) -> Range<StationId> {
    0..sim.fleet().class().stations as StationId
}

pub fn ask_for_site(sim: &mut Sim, id: StationId, site: u32) {
    assert!(sim.submit(id, 0, &Input::new("site", Change::Set(site))));
}

pub fn restart_with(sim: &mut Sim, id: StationId, store: MemoryStore) {
    sim.crash(id);
    sim[id].store = store;
    sim.restart(id).unwrap();
}

/// Plays the next run to just before its guard slot, by when a small fleet has decided.
pub fn play_until_decided(sim: &mut Sim) {
    let timing = *sim.fleet().timing();
    (1..timing.guard_slot / timing.block_slots).for_each(|_| sim.step(&mut ()));
    let mut nodes = rovers(sim).filter_map(|id| sim.node(id));
    assert!(nodes.all(|node| node.status().decided));
}

#[track_caller]
pub fn play(sim: &mut Sim) -> Value {
    play_without(sim, 0..0)
}

/// Plays a run with the rovers `apart` cut off. The others that are up must all end it alike.
#[track_caller]
pub fn try_without(sim: &mut Sim, apart: Range<StationId>) -> Option<Value> {
    sim.medium().set_cuts(&[apart.clone().collect()]);
    let run = sim.play_run(&mut ());
    let owed = up(sim).filter(|&id| sim.fleet().is_rover(id) && !apart.contains(&id));
    let decisions = Vec::from_iter(owed.map(|id| committed(sim, id, run)));
    assert!(decisions.iter().all(|it| *it == decisions[0]), "run {run}");
    decisions[0].clone().map(|it| it.result)
}

/// The same for a run that they must commit.
#[track_caller]
pub fn play_without(sim: &mut Sim, apart: Range<StationId>) -> Value {
    try_without(sim, apart).expect("a commit")
}

/// Ends a run that only `survivor` commits, since every other station loses power now.
pub fn end_alone(sim: &mut Sim, survivor: StationId) -> Value {
    let others = Vec::from_iter(up(sim).filter(|&id| id != survivor));
    others.iter().for_each(|&id| sim.crash(id));
    let run = sim.play_run(&mut ());
    others.iter().for_each(|&id| sim.restart(id).unwrap());
    committed(sim, survivor, run).unwrap().result
}

/// Plays a run that `survivor` alone commits: the others lose power just before its guard slot.
pub fn commit_alone(sim: &mut Sim, survivor: StationId) -> Value {
    play_until_decided(sim);
    end_alone(sim, survivor)
}

fn up(sim: &Sim) -> impl Iterator<Item = StationId> {
    let stations = 0..sim.fleet().class().stations as StationId;
    stations.filter(|&id| sim.power(id) == Power::Up)
}

/// Each frame that a post heard: its slot, those posts, and its length.
#[derive(Debug, Default, PartialEq)]
pub struct Heard(pub Vec<(Slot, Vec<u16>, usize)>);

impl Probe for Heard {
    fn frame(&mut self, _: Run, delivery: Reception<'_>, frame: &mut [u8]) {
        if !delivery.posts.is_empty() {
            self.0
                .push((delivery.slot, delivery.posts.to_vec(), frame.len()));
        }
    }
}
