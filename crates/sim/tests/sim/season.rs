//! What passes from run to run: the season's sum, and algorithms' states.

use quiet_mesh_core::{
    Catalog, Event, Field, Fleet, Member, MemoryStore, OrderFate, Role, Stateful,
};
use quiet_mesh_scenario::Link;
use quiet_mesh_sim::Sim;
use quiet_mesh_sim::air::Medium;
use serde_json::{Value, json};

use crate::fleets::*;

fn sums(result: Value) -> [u64; 2] {
    ["sum", "season_sum"].map(|key| result[key].as_u64().unwrap())
}

#[test]
fn the_seasons_sum_keeps_dead_and_retired_rovers_through_restarts_and_lost_disks() {
    let mut sim = fleet(24, "census");
    add_to_all(&mut sim, 10);
    assert_eq!(sums(play(&mut sim)), [240, 240]);
    add_to_all(&mut sim, 1);
    sim.crash(0);
    assert_eq!(sums(play(&mut sim)), [253, 263]);

    restart_with(&mut sim, 5, MemoryStore::default());
    assert_eq!(sums(play(&mut sim))[1], 263);

    let mut roles = vec![Role::Rover; 24];
    roles[23] = Role::Retired;
    let census = resolve(Catalog::default(), "census");
    let epoch = Fleet::new(sim.fleet().class().clone(), 1, roles, census).unwrap();
    sim.begin_epoch(epoch);
    (1..23).for_each(|id| sim.restart(id).unwrap());
    assert_eq!(sums(play(&mut sim))[1], 263);
    assert_eq!(sums(play(&mut sim)), [242, 263]);

    sim.restart(0).unwrap();
    play(&mut sim);
    assert_eq!(sums(play(&mut sim)), [253, 264]);
}

#[test]
fn rovers_that_were_cut_off_commit_the_seasons_sum_of_those_that_are_cut_off_now() {
    let mut sim = fleet(90, "census");
    add_to_all(&mut sim, 1_000);
    assert_eq!(sums(play_without(&mut sim, 0..35)), [55_000, 55_000]);
    assert_eq!(sums(play_without(&mut sim, 55..90)), [55_000, 90_000]);
}

#[test]
fn a_brief_crash_or_a_lost_disk_costs_no_site_and_a_long_absence_does() {
    let mut sim = fleet(24, ALL);
    set(&mut sim, 9, "site", 4);
    assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 9 }));
    set(&mut sim, 2, "site", 4);
    for store in [sim[9].store.clone(), MemoryStore::default()] {
        sim.crash(9);
        assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 9 }));
        restart_with(&mut sim, 9, store);
        (0..3).for_each(|_| assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 9 })));
    }
    restart_all(&mut sim);
    (0..3).for_each(|_| assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 9 })));

    sim.crash(9);
    (0..3).for_each(|_| assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 9 })));
    assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 2 }));
    set(&mut sim, 2, "site", 0);
    assert_eq!(play(&mut sim)["sites:3"], json!({}));
}

/// Lets station 0 be heard, and hear nothing.
fn deafen_first(sim: &mut Sim) {
    let mut mesh = sim.medium().mesh().clone();
    let link = |a, b| Link {
        a,
        b,
        loss: 0.0,
        one_way: true,
    };
    let hearers = (0..).zip(mesh.hearers());
    let links = hearers.flat_map(|(a, all)| all.into_iter().map(move |b| link(a, b)));
    mesh.links = Some(links.filter(|it| it.b != 0).collect());
    *sim.medium() = Medium::new(mesh, 1);
}

#[test]
fn no_run_waits_for_a_deaf_rover_that_alone_committed_the_last() {
    let mut sim = fleet(24, "census");
    add_to_all(&mut sim, 1);
    play(&mut sim);
    sim.crash(23);
    commit_alone(&mut sim, 0);
    deafen_first(&mut sim);
    for run in 2..8 {
        sim.play_run(&mut ());
        for id in 1..23 {
            assert_eq!(committed(&sim, id, run).unwrap().result["season_sum"], 24);
        }
    }
}

#[test]
fn no_run_waits_for_a_deaf_rover_that_alone_saved_the_newest_snapshot() {
    let mut sim = fleet(24, ALL);
    play(&mut sim);
    let older = Vec::from_iter(rovers(&sim).map(|id| sim[id].store.clone()));
    play(&mut sim);
    (1..24).for_each(|id| restart_from_image(&mut sim, id, older[usize::from(id)].clone()));
    deafen_first(&mut sim);
    let run = sim.play_run(&mut ());
    for id in 1..24 {
        assert_eq!(committed(&sim, id, run).unwrap().result["follows"], 0);
    }
}

/// Keeps every member's reading, and panics on a 13.
struct Diary;

impl Stateful for Diary {
    type State = Vec<u32>;

    fn name(&self) -> String {
        "diary".to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        vec![Field::optional("site", 16)]
    }

    fn step(&self, members: &[Member<'_>], state: &mut Vec<u32>) -> Value {
        state.extend(members.iter().filter_map(|member| member.reading(0)));
        assert_ne!(state.last(), Some(&13));
        state.resize(state.len() + 100_000 * usize::from(state.contains(&14)), 0);
        json!(state.len())
    }
}

#[test]
fn a_step_that_panics_or_outgrows_the_limit_aborts_and_leaves_the_state_as_it_was() {
    let diary = resolve(Catalog::default().with_stateful(Diary), "diary");
    let mut sim = Sim::new(&setup(6, diary));
    set(&mut sim, 0, "site", 1);
    assert_eq!(play(&mut sim), json!({ "diary": 1, "follows": null }));
    for bad in [13, 14] {
        set(&mut sim, 0, "site", bad);
        let run = sim.play_run(&mut ());
        assert_eq!(committed(&sim, 0, run), None);
        assert!(sim[0].events.contains(&Event::AlgorithmFailed(run)));
    }
    set(&mut sim, 0, "site", 2);
    assert_eq!(play(&mut sim), json!({ "diary": 2, "follows": 2 }));
}

#[test]
fn orders_to_a_deaf_rover_block_no_others() {
    let mut sim = fleet(12, "census orders");
    deafen_first(&mut sim);
    for (from, key, to) in [(1, "a", 0), (1, "b", 0), (1, "own", 2)] {
        sim.order(from, order(key, Some(to), 500)).unwrap();
    }
    (0..8).for_each(|_| _ = sim.play_run(&mut ()));
    sim.order(5, order("later", Some(2), 500)).unwrap();
    (0..5).for_each(|_| _ = sim.play_run(&mut ()));
    for (from, key) in [(1, "own"), (5, "later")] {
        let fate = fate(&sim, from, key);
        assert!(
            matches!(fate, Some(OrderFate::Delivered { .. })),
            "{key}: {fate:?}"
        );
    }
}
