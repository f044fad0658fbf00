//! Histories in which a run once aborted where it need not have.

use quiet_mesh_core::Change;
use quiet_mesh_search::Action::*;
use quiet_mesh_search::{World, clique};

#[test]
fn a_station_that_nobody_hears_still_learns_the_decided_table() {
    const UNHEARD: u16 = 7;
    let mut world: World = World::new(&clique(40));
    for station in 0..40 {
        world.act(Offer(station, Change::Add(1_000_000 + u32::from(station))));
    }
    world.act(Mute(vec![UNHEARD]));
    world.act(Deafen(vec![UNHEARD]));
    while !(0..40).all(|id| id == UNHEARD || world.sim().node(id).unwrap().status().decided) {
        world.step();
    }
    world.act(Deafen(Vec::new()));
    let run = world.play_run();
    let outcome = world.sim().outcome(UNHEARD, run).unwrap().unwrap();
    assert_eq!(outcome.decision.unwrap().excluded, [UNHEARD]);
    world.assert_sound();
}

#[test]
fn a_small_table_from_behind_a_cut_does_not_displace_the_rest() {
    const DOWN: u16 = 39;
    let (behind, late) = (0..6, 29..DOWN);
    let setup = clique(40);
    let timing = setup.fleet.timing().clone();
    let (rank, vote, block) = (timing.rank_slot, timing.vote_slot, timing.block_slots);
    let late_slot = timing.backup_slot + 3 * block;
    for healed_at in [rank, vote - block, vote, vote + block, late_slot] {
        let mut world: World = World::new(&setup);
        let status = |world: &World, id| world.sim().node(id).unwrap().status();
        world.act(Crash(DOWN));
        world.act(Mute(late.clone().collect()));
        while status(&world, 0).entries < late.start.into() {
            world.step();
        }
        world.act(Cut(vec![behind.clone().collect()]));
        world.act(Mute(Vec::new()));
        world.play_to(healed_at);
        assert!(healed_at < late_slot || behind.clone().all(|id| status(&world, id).voted));
        world.act(Cut(Vec::new()));
        let run = world.play_run();
        let outcome = world.sim().outcome(late.start, run).unwrap().unwrap();
        assert_eq!(outcome.decision.unwrap().excluded, [DOWN]);
        world.assert_sound();
    }
}

/// A deaf rover never catches up, and its neighbours must not go on trying to the end of the run.
#[test]
fn a_deaf_rover_costs_a_bare_quorum_no_commit() {
    const DEAF: u16 = 0;
    let mut world: World = World::new(&clique(24));
    let dead = world.sim().fleet().quorum() as u16 + 1..24;
    world.act(Deafen(vec![DEAF]));
    world.act_all(dead.clone().map(Crash));
    for _ in 0..20 {
        let run = world.play_run();
        let outcome = |id| world.sim().outcome(id, run).unwrap().unwrap();
        let commits = (1..dead.start).filter(|&id| outcome(id).decision.is_some());
        assert_eq!(commits.count(), usize::from(dead.start - 1), "run {run}");
    }
}
