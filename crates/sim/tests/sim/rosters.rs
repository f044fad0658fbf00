//! The snapshot across a change of roster, and a new season.

use quiet_mesh_core::chain::Membership;
use quiet_mesh_core::{Catalog, Fleet, MemoryStore, Role, Run, StationId};
use quiet_mesh_sim::{Setup, Sim};
use serde_json::{Value, json};

use crate::fleets::*;

const STATIONS: StationId = 20;

/// Epoch `epoch` of a clique, in which the first so many stations are `rovers`.
fn clique(epoch: u32, rovers: StationId) -> Setup {
    let algorithm = resolve(Catalog::default(), "census sites orders");
    let mut setup = setup(STATIONS.into(), algorithm.clone());
    let role = |id| [Role::Retired, Role::Rover][usize::from(id < rovers)];
    let (class, roles) = (setup.fleet.class().clone(), (0..STATIONS).map(role));
    setup.fleet = Fleet::new(class, epoch, roles.collect(), algorithm).unwrap();
    setup.mesh.range_m = 1e4;
    setup
}

/// Changes over to an epoch of twenty as daemons do, and starts the new rovers.
fn begin(sim: &mut Sim, is_new_era: bool, season: u32) {
    let (last, fleet) = (
        sim.fleet().link(),
        clique(sim.fleet().epoch() + 1, STATIONS).fleet,
    );
    let new = Membership {
        since: fleet.epoch(),
        gap: Default::default(),
    };
    let mut link = fleet.link().clone();
    link.rovers = FromIterator::from_iter(last.rovers.iter().map(|it| it.or(Some(&new)).cloned()));
    (link.season, link.floor) = (season, if is_new_era { link.floor } else { last.floor });
    let fleet = fleet.in_epoch(link);
    let were_up = Vec::from_iter((0..STATIONS).map(|id| sim.node(id).is_some()));
    let old = sim.fleet().clone();
    sim.begin_epoch(fleet);
    for (id, was_up) in (0..).zip(were_up) {
        if was_up {
            sim.succeed(id).unwrap();
        } else if !old.is_rover(id) {
            sim.restart(id).unwrap();
        }
    }
}

/// Of ten rovers, the first six commit a tally that the others miss.
fn committed_by_a_bare_quorum() -> Sim {
    let mut sim = Sim::new(&clique(0, 10));
    add(&mut sim, 0, 100);
    try_without(&mut sim, 0..0);
    add(&mut sim, 0, 900);
    assert_eq!(play_without(&mut sim, 6..10)["season_sum"], 1000);
    sim
}

#[test]
fn new_rovers_and_those_that_missed_a_run_cannot_undo_it() {
    let mut sim = committed_by_a_bare_quorum();
    begin(&mut sim, false, 0);
    assert_eq!(try_without(&mut sim, 0..6), None);
    assert_eq!(play_without(&mut sim, 0..4)["season_sum"], 1000);
    // Once a run of the new epoch has committed, its roster alone counts.
    assert_eq!(play_without(&mut sim, 0..9)["season_sum"], 1000);
}

#[test]
fn with_the_old_roster_overridden_they_can() {
    let mut sim = committed_by_a_bare_quorum();
    begin(&mut sim, true, 0);
    assert_eq!(play_without(&mut sim, 0..6)["season_sum"], 100);
}

#[test]
fn an_epoch_in_which_no_run_committed_does_not_free_the_next_from_the_roster_before() {
    let mut sim = committed_by_a_bare_quorum();
    begin(&mut sim, false, 0);
    assert_eq!(try_without(&mut sim, 0..6), None);
    begin(&mut sim, false, 0);
    assert_eq!(try_without(&mut sim, 0..6), None);
    assert_eq!(play(&mut sim)["season_sum"], 1000);
}

#[test]
fn a_new_season_starts_from_nothing_but_the_inputs_that_no_run_has_counted() {
    let mut sim = Sim::new(&clique(0, 20));
    add_to_all(&mut sim, 1000);
    set(&mut sim, 1, "site", 4);
    assert_eq!(play(&mut sim)["sites"], json!({ "4": 1 }));
    let backup = sim[4].store.clone();
    // Rover 0 is cut off with an input, 1 is down, 2 has one for the next run, and 4 loses its disk.
    add(&mut sim, 0, 1);
    sim.crash(1);
    try_without(&mut sim, 0..1);
    add(&mut sim, 2, 20);
    begin(&mut sim, false, 1);
    let first = play_without(&mut sim, 0..1);
    assert_eq!([&first["count"], &first["season_sum"]], [18, 20]);
    assert_eq!(first["sites"], json!({}));
    add(&mut sim, 4, 300);
    assert_eq!(play_without(&mut sim, 0..1)["season_sum"], 320);
    for store in [backup, MemoryStore::default()] {
        sim[4].store = store;
        (1..5).for_each(|id| sim.restart(id).unwrap());
        try_without(&mut sim, 0..0);
        let result = play(&mut sim);
        assert_eq!([&result["count"], &result["sum"]], [20, 321]);
    }
    assert_eq!(committed(&sim, 0, 0).unwrap().result["sum"], 20_000);
}

#[test]
fn a_run_that_nobody_committed_is_learned_once_it_is_followed_whatever_comes_between() {
    type Between = fn(&mut Sim);
    let betweens: [(&str, Between); 7] = [
        ("nothing", |_| ()),
        ("a restart", restart_all),
        ("a new season", |sim| begin(sim, false, 1)),
        ("more such runs", |sim| {
            (0..3).for_each(|_| _ = abort_after_the_proposal(sim))
        }),
        ("an epoch without the old quorum", |sim| begin(sim, true, 0)),
        ("more of them than a snapshot lists", |sim| {
            (0..40).for_each(|_| _ = abort_after_the_proposal(sim));
            restart_all(sim);
        }),
        ("one more, and a night", |sim| {
            abort_after_the_proposal(sim);
            (0..40).for_each(|_| assert_eq!(try_without(sim, 0..10), None));
            restart_all(sim);
        }),
    ];
    for (what, between) in betweens {
        let mut sim = Sim::new(&clique(0, 20));
        play(&mut sim);
        add(&mut sim, 3, 7);
        let run = abort_after_the_proposal(&mut sim);
        between(&mut sim);
        assert!(
            learned_by_any(&sim, run).is_empty(),
            "it may yet be passed over"
        );
        play(&mut sim);
        let learned = learned_by_any(&sim, run);
        assert!(!learned.is_empty(), "after {what}");
        assert!(learned.iter().all(|it| it["sum"] == 7), "after {what}");
    }
}

#[test]
fn each_of_three_hundred_runs_that_nobody_committed_is_learned_once_they_are_followed() {
    let mut sim = Sim::new(&clique(0, 6));
    play(&mut sim);
    let runs = Vec::from_iter((0..300).map(|_| abort_after_the_proposal(&mut sim)));
    play(&mut sim);
    assert!(
        runs.iter()
            .all(|&run| !learned_by_any(&sim, run).is_empty())
    );
}

/// Every rover saves a run's proposal, and loses power before the deadline.
fn cut_short(sim: &mut Sim) -> Run {
    play_until_decided(sim);
    rovers(sim).for_each(|id| sim.crash(id));
    let run = sim.play_run(&mut ());
    restart_all(sim);
    run
}

fn learned(sim: &Sim, id: StationId, run: Run) -> Option<Value> {
    let learned = sim[id].node.learned(run, &sim[id].store).unwrap();
    learned.map(|it| it.result)
}

#[test]
fn a_rover_that_misses_the_first_commit_after_a_night_still_learns_what_that_followed() {
    let mut sim = Sim::new(&clique(0, 20));
    add(&mut sim, 3, 7);
    let run = cut_short(&mut sim);
    (0..40).for_each(|_| assert_eq!(try_without(&mut sim, 0..10), None));
    (0..2).for_each(|_| _ = play_without(&mut sim, 0..1));
    play(&mut sim);
    assert_eq!(learned(&sim, 0, run).expect("it learns")["sum"], 7);
}

/// Two epochs each save a proposal in run 1, and the later epoch goes on from the earlier one's.
#[test]
fn a_run_of_another_epoch_with_the_same_number_is_not_taken_for_the_one_that_was_followed() {
    let history = |epoch, amount| {
        let mut sim = Sim::new(&clique(0, 20));
        play(&mut sim);
        (0..epoch).for_each(|_| begin(&mut sim, true, 0));
        add(&mut sim, 3, amount);
        assert_eq!(cut_short(&mut sim), 1);
        sim
    };
    let (mut sim, mut other) = (history(0, 7), history(1, 900));
    for sim in [&mut sim, &mut other] {
        assert_eq!(try_without(sim, 0..10), None);
    }
    begin(&mut sim, true, 0);
    sim[0].store = other[0].store.clone();
    sim.restart(0).unwrap();
    assert_eq!(play_without(&mut sim, 0..1)["follows"], 1);
    play(&mut sim);
    let sums = Vec::from_iter(learned_by_any(&sim, 1).iter().map(|it| it["sum"].clone()));
    assert!(
        sums.len() >= 19 && sums.iter().all(|it| *it == 7),
        "{sums:?}"
    );
}

#[test]
fn a_run_that_a_blackout_cut_short_is_learned_once_it_is_followed() {
    let mut sim = Sim::new(&clique(0, 20));
    add(&mut sim, 3, 7);
    let run = cut_short(&mut sim);
    assert_eq!(play(&mut sim)["follows"], run);
    assert_eq!(learned_by_any(&sim, run)[0]["sum"], 7);
}

#[test]
fn a_run_that_was_passed_over_is_never_learned() {
    let mut sim = Sim::new(&clique(0, 20));
    play(&mut sim);
    let stores = Vec::from_iter(rovers(&sim).map(|id| sim[id].store.clone()));
    play_until_decided(&mut sim);
    // Rover 0 alone is left with the proposal, as if the others had lost power before they saved it.
    rovers(&sim).for_each(|id| sim.crash(id));
    let run = sim.play_run(&mut ());
    (1..20).for_each(|id| restart_from_image(&mut sim, id, stores[usize::from(id)].clone()));
    sim.restart(0).unwrap();
    assert_eq!(play_without(&mut sim, 0..1)["follows"], 0);
    play(&mut sim);
    assert!(learned_by_any(&sim, run).is_empty());
}

#[test]
fn an_order_to_all_is_delivered_while_added_rovers_are_still_in_their_crates() {
    let mut sim = committed_by_a_bare_quorum();
    begin(&mut sim, false, 0);
    (10..STATIONS).for_each(|id| sim.crash(id));
    sim.order(0, order("a", None, 9)).unwrap();
    (0..2).for_each(|_| _ = play(&mut sim));
    assert_eq!(fate(&sim, 0, "a"), delivered(2, 10));
}

#[test]
fn the_rows_are_those_of_the_rovers_and_of_all_that_the_season_s_sum_has() {
    let mut sim = committed_by_a_bare_quorum();
    // Rover 0 is taken back, and its id goes to a relay.
    let (old, mut roles) = (sim.fleet().clone(), sim.fleet().roles().to_vec());
    roles[0] = Role::Relay;
    let algorithm = resolve(Catalog::default(), "census sites orders");
    sim.crash(0);
    sim.begin_epoch(Fleet::new(old.class().clone(), 1, roles, algorithm).unwrap());
    (1..10).for_each(|id| sim.succeed(id).unwrap());
    assert_eq!(play(&mut sim)["season_sum"], 1000);
    let rows = sim.node(1).unwrap().rows_of(2).unwrap();
    assert!(rows.iter().map(|it| it.0).eq(0..10), "{rows:?}");
    assert_eq!(rows[0].1[0], 1000);
}
