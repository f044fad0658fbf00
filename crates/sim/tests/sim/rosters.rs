//! The book across a change of roster, and a new season.

use std::sync::Arc;

use quiet_mesh_core::{
    Catalog, Change, Fleet, Input, MemoryStore, OldRoster, Role, StationId, quorum_of,
};
use quiet_mesh_sim::{Setup, Sim};
use serde_json::json;

use crate::fleets::{self, committed, try_without};

const STATIONS: StationId = 20;

/// Epoch `epoch` of a clique, in which the first so many stations are `rovers`.
fn setup(epoch: u32, rovers: StationId) -> Setup {
    let names = ["census", "sites"].map(str::to_owned);
    let algorithm = Catalog::default().resolve(&names).unwrap();
    let mut setup = fleets::setup(STATIONS.into(), algorithm.clone());
    let role = |id| [Role::Retired, Role::Rover][usize::from(id < rovers)];
    let (class, roles) = (setup.fleet.class().clone(), (0..STATIONS).map(role));
    setup.fleet = Fleet::new(class, epoch, roles.collect(), algorithm).unwrap();
    setup.mesh.range_m = 1e4;
    setup
}

fn roster(epoch: u32, rovers: StationId) -> OldRoster {
    OldRoster {
        epoch,
        quorum: quorum_of(rovers.into()),
        voters: (0..rovers).collect(),
    }
}

/// Changes over as daemons do, and starts the new rovers.
fn begin(sim: &mut Sim, fleet: Arc<Fleet>) {
    let were_up = Vec::from_iter((0..STATIONS).map(|id| sim.node(id).is_some()));
    let old = sim.fleet().clone();
    sim.begin_epoch(fleet.clone());
    for (id, was_up) in (0..).zip(were_up).filter(|it| fleet.is_rover(it.0)) {
        if was_up {
            sim.succeed(id).unwrap();
        } else if !old.is_rover(id) {
            sim.restart(id).unwrap();
        }
    }
}

/// Of ten rovers, the first six commit a tally that the others miss.
fn committed_by_a_bare_quorum() -> Sim {
    let mut sim = Sim::new(&setup(0, 10));
    sim.submit(0, 0, &Input::add(100));
    try_without(&mut sim, 0..0);
    sim.submit(0, 0, &Input::add(900));
    assert_eq!(try_without(&mut sim, 6..10).unwrap()["season_sum"], 1000);
    sim
}

#[test]
fn new_rovers_and_those_that_missed_a_run_cannot_undo_it() {
    let mut sim = committed_by_a_bare_quorum();
    begin(
        &mut sim,
        setup(1, 20).fleet.following(vec![roster(0, 10)], 0),
    );
    assert_eq!(try_without(&mut sim, 0..6), None);
    assert_eq!(try_without(&mut sim, 0..4).unwrap()["season_sum"], 1000);
    // Once a run of the new epoch has committed, its roster alone counts.
    assert_eq!(try_without(&mut sim, 0..9).unwrap()["season_sum"], 1000);
}

#[test]
fn with_the_old_roster_overridden_they_can() {
    let mut sim = committed_by_a_bare_quorum();
    begin(&mut sim, setup(1, 20).fleet);
    assert_eq!(try_without(&mut sim, 0..6).unwrap()["season_sum"], 100);
}

#[test]
fn an_epoch_in_which_no_run_committed_does_not_free_the_next_from_the_roster_before() {
    let mut sim = committed_by_a_bare_quorum();
    begin(
        &mut sim,
        setup(1, 20).fleet.following(vec![roster(0, 10)], 0),
    );
    assert_eq!(try_without(&mut sim, 0..6), None);
    let rosters = vec![roster(0, 10), roster(1, 20)];
    begin(&mut sim, setup(2, 20).fleet.following(rosters, 0));
    assert_eq!(try_without(&mut sim, 0..6), None);
    assert_eq!(try_without(&mut sim, 0..0).unwrap()["season_sum"], 1000);
}

#[test]
fn a_new_season_starts_from_nothing_but_the_inputs_that_no_run_has_counted() {
    let mut sim = Sim::new(&setup(0, 20));
    (0..STATIONS).for_each(|id| _ = sim.submit(id, 0, &Input::add(1000)));
    sim.submit(1, 0, &Input::new("site", Change::Set(4)));
    assert_eq!(
        try_without(&mut sim, 0..0).unwrap()["sites"],
        json!({ "4": 1 })
    );
    let backup = sim[4].store.clone();
    // Rover 0 is cut off with an input, 1 is down, 2 has one for the next run, and 4 loses its disk.
    sim.submit(0, 0, &Input::add(1));
    sim.crash(1);
    try_without(&mut sim, 0..1);
    sim.submit(2, 0, &Input::add(20));
    begin(
        &mut sim,
        setup(1, 20).fleet.following(vec![roster(0, 20)], 1),
    );
    let first = try_without(&mut sim, 0..1).unwrap();
    assert_eq!([&first["count"], &first["season_sum"]], [0, 0]);
    assert_eq!(first["sites"], json!({}));
    sim.submit(4, 0, &Input::add(300));
    assert_eq!(try_without(&mut sim, 0..1).unwrap()["season_sum"], 320);
    for store in [backup, MemoryStore::default()] {
        sim[4].store = store;
        (1..5).for_each(|id| sim.restart(id).unwrap());
        try_without(&mut sim, 0..0);
        let result = try_without(&mut sim, 0..0).unwrap();
        assert_eq!([&result["count"], &result["sum"]], [20, 321]);
    }
    assert_eq!(committed(&sim, 0, 0).unwrap().result["sum"], 20_000);
}
