//! Fleets, and the ways in which several tests play them.

use std::ops::Range;
use std::sync::Arc;

use quiet_mesh_core::{
    Algorithm, Catalog, Change, Class, Decision, Fleet, Input, MemoryStore, Order, OrderFate,
    OrderId, Place, Role, Run, Slot, StationId,
};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_sim::{Power, Setup, Sim, on_frames};
use serde_json::Value;

pub const ALL: &str = "census sites:3 orders";

pub fn resolve(catalog: Catalog, list: &str) -> Arc<dyn Algorithm> {
    let names = Vec::from_iter(list.split(' ').map(str::to_owned));
    catalog.resolve(&names).unwrap()
}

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

/// Such a row, with a `list` of the built-in algorithms.
pub fn fleet(stations: usize, list: &str) -> Sim {
    Sim::new(&setup(stations, resolve(Catalog::default(), list)))
}

pub fn committed(sim: &Sim, id: StationId, run: Run) -> Option<Decision> {
    sim.outcome(id, run).unwrap()?.decision
}

pub fn rovers(sim: &Sim) -> Range<StationId> {
    0..sim.fleet().class().stations as StationId
}

pub fn add(sim: &mut Sim, id: StationId, amount: u32) {
    assert!(sim.submit(id, 0, &Input::add(amount)));
}

pub fn add_to_all(sim: &mut Sim, amount: u32) {
    rovers(sim).for_each(|id| add(sim, id, amount));
}

pub fn set(sim: &mut Sim, id: StationId, field: &str, value: u32) {
    assert!(sim.submit(id, 0, &Input::new(field, Change::Set(value))));
}

/// An order whose text is its key, over and over.
pub fn order(key: &str, to: Option<StationId>, len: usize) -> Order {
    let (id, text) = (
        OrderId::of_key(key),
        key.chars().cycle().take(len).collect(),
    );
    Order {
        id,
        to,
        text,
        last_run: None,
        is_urgent: false,
        given: None,
        place: None,
    }
}

pub fn fate(sim: &Sim, id: StationId, key: &str) -> Option<OrderFate> {
    sim.node(id).unwrap().order_fate(OrderId::of_key(key))
}

#[track_caller]
pub fn assert_delivered(sim: &Sim, id: StationId, key: &str) {
    let told = fate(sim, id, key);
    let is_delivered = matches!(told, Some(OrderFate::Delivered { .. }));
    assert!(is_delivered, "{told:?}");
}

pub fn delivered(run: Run, unconfirmed: u16) -> Option<OrderFate> {
    Some(OrderFate::Delivered { run, unconfirmed })
}

pub fn restart_with(sim: &mut Sim, id: StationId, store: MemoryStore) {
    sim[id].store = store;
    sim.restart(id).unwrap();
}

/// As if the station had saved nothing since it had this `store`.
pub fn restart_from_image(sim: &mut Sim, id: StationId, store: MemoryStore) {
    sim[id].mark = store.0.get(&quiet_mesh_core::Record::Mark).cloned();
    restart_with(sim, id, store);
}

pub fn restart_all(sim: &mut Sim) {
    rovers(sim).for_each(|id| sim.restart(id).unwrap());
}

pub fn cut_off(sim: &mut Sim, stations: Range<StationId>) {
    sim.medium().set_cuts(&[stations.collect()]);
}

/// Plays the next run to just before its cutoff slot, by when a small fleet has decided.
pub fn play_until_decided(sim: &mut Sim) {
    let timing = sim.fleet().timing().clone();
    sim.play_to(timing.cutoff_slot - timing.block_slots, &mut ());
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
    cut_off(sim, apart.clone());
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

/// Plays a run that `survivor` alone commits: the others lose power just before its cutoff slot.
pub fn commit_alone(sim: &mut Sim, survivor: StationId) -> Value {
    play_until_decided(sim);
    end_alone(sim, survivor)
}

/// Plays a run whose proposal is saved, and which no rover commits, since all then lose touch.
pub fn abort_after_the_proposal(sim: &mut Sim) -> Run {
    sim.medium().set_cuts(&[]);
    let has_proposal = |sim: &Sim, id| {
        sim.node(id)
            .is_some_and(|it| it.proposal_digest().is_some())
    };
    while !rovers(sim).any(|id| has_proposal(sim, id)) {
        sim.step(&mut ());
    }
    let apart = Vec::from_iter(rovers(sim).map(|id| vec![id]));
    sim.medium().set_cuts(&apart);
    let run = sim.play_run(&mut ());
    assert!(up(sim).all(|id| committed(sim, id, run).is_none()));
    run
}

/// The result of `run`, as each rover that has learned it tells it.
pub fn learned_by_any(sim: &Sim, run: Run) -> Vec<Value> {
    let learned = |id| sim[id].node.learned(run, &sim[id].store).unwrap();
    Vec::from_iter(rovers(sim).filter_map(learned).map(|it| it.result))
}

fn up(sim: &Sim) -> impl Iterator<Item = StationId> {
    rovers(sim).filter(|&id| sim.power(id) == Power::Up)
}

/// Plays a run. Returns each frame that a post heard: its slot, those posts, and its length.
pub fn overhear(sim: &mut Sim) -> Vec<(Slot, Vec<u16>, usize)> {
    let mut heard = Vec::new();
    sim.play_run(&mut on_frames(|it, frame| {
        heard.extend((!it.posts.is_empty()).then(|| (it.slot, it.posts.to_vec(), frame.len())));
    }));
    assert!(!heard.is_empty());
    heard
}
