//! A rover that has lost its store may have voted for a run that it no longer holds.

use quiet_mesh_core::{Change, Decision, Stall, StationId};
use quiet_mesh_search::Action::*;
use quiet_mesh_search::{World, clique};

/// Eight rovers have a quorum of five and one spare disk.
const ROVERS: [StationId; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

/// Rovers 0 to 4 commit run 1, which counts 100 at rover 4. Then all are switched off.
fn after_a_bare_quorum() -> World {
    let mut world = World::new(&clique(ROVERS.len()));
    world.play_run();
    world.act_all([Offer(4, Change::Add(100)), Crash(5), Crash(6), Crash(7)]);
    assert_eq!(next_run_at(&mut world, 4).unwrap().result["sum"], 100);
    world.act_all([0, 1, 2, 3, 4].map(Crash));
    world
}

fn next_run_at(world: &mut World, station: StationId) -> Option<Decision> {
    let run = world.play_run();
    world.sim()[station].decision(run)
}

#[test]
fn rovers_with_lost_stores_wait_for_one_that_holds_the_last_commit() {
    let mut world = after_a_bare_quorum();
    world.act_all([Wipe(3), Wipe(4)]);
    world.act_all([3, 4, 5, 6, 7].map(Start));
    assert_eq!(next_run_at(&mut world, 4), None);
    // They have saved outcomes since, and still know.
    world.act_all([Crash(3), Crash(4), Start(3), Start(4)]);
    assert_eq!(next_run_at(&mut world, 4), None);
    let report = world.sim().node(5).unwrap().status().last_run.unwrap();
    assert_eq!(report.stall, Some(Stall::TooFewDisks));
    let wait = report.wait.unwrap();
    assert_eq!(
        (wait.absent, wait.newest, wait.wanted),
        (vec![0, 1, 2], Some(0), Some(1))
    );

    world.act_all([Start(0), Start(1)]);
    let result = next_run_at(&mut world, 4).unwrap().result;
    assert!(result["follows"] == 1 && result["season_sum"] == 100);
    // Having caught up, they count.
    world.act_all([Crash(0), Crash(1), Jam(1.0)]);
    world.play_run();
    world.act(Jam(0.0));
    assert_eq!(next_run_at(&mut world, 4).unwrap().result["sum"], 100);
    world.assert_sound();
}

#[test]
fn a_rover_that_lacks_the_snapshot_also_names_those_that_are_awaited() {
    let mut world = after_a_bare_quorum();
    world.play_run();
    world.act_all([1, 2, 3, 4, 5, 6].map(Wipe));
    world.act_all([1, 2, 3, 4, 5, 6].map(LoseMark));
    world.act_all([0, 1, 2, 3, 4, 5, 6].map(Start));
    assert_eq!(next_run_at(&mut world, 4), None);
    for id in 0..7 {
        let report = world.sim().node(id).unwrap().status().last_run.unwrap();
        let told = (report.stall, report.wait.unwrap().absent);
        assert_eq!(told, (Some(Stall::TooFewDisks), vec![7]), "rover {id}");
    }
}

#[test]
fn one_sound_disk_is_enough_once_every_rover_is_heard() {
    let mut world = after_a_bare_quorum();
    world.play_run();
    world.act_all([1, 2, 3, 4, 5, 6, 7].map(Wipe));
    world.act_all([1, 2, 3, 4, 5, 6, 7].map(LoseMark));
    world.act_all([1, 2, 3, 4, 5, 6, 7].map(Start));
    assert_eq!(next_run_at(&mut world, 4), None);
    world.act(Start(0));
    let result = next_run_at(&mut world, 4).unwrap().result;
    assert!(result["follows"] == 1 && result["season_sum"] == 100);
    world.assert_sound();
}

#[test]
fn lost_stores_count_wherever_one_rover_has_the_run_of_their_marks() {
    let mut world = after_a_bare_quorum();
    (0..70).for_each(|_| _ = world.play_run());
    world.act_all([1, 2, 3, 4].map(Wipe));
    world.act_all([0, 1, 2, 3, 4].map(Start));
    assert_eq!(next_run_at(&mut world, 4).unwrap().result["follows"], 1);
    world.assert_sound();
}

#[test]
fn a_rover_that_restarts_before_its_first_run_has_lost_nothing() {
    let mut world = World::new(&clique(ROVERS.len()));
    world.act_all(ROVERS.map(Crash));
    world.act_all([0, 1, 2, 3, 4].map(Start));
    assert!(next_run_at(&mut world, 4).is_some());
}

/// With one rover dead no run counts all, so the search's judge must go by those that were added.
#[test]
fn a_quorum_of_the_old_roster_decides_nothing_once_the_added_rovers_have_come() {
    let mut world: World = World::new(&clique(ROVERS.len()));
    for actions in [
        vec![NewEpoch(vec![5, 6, 7])],
        vec![Crash(0), NewEpoch(vec![])],
    ] {
        world.act_all(actions);
        let decisions = [(); 4].map(|()| next_run_at(&mut world, 4));
        assert!(decisions[3].is_some());
    }
    world.act_all([5, 6, 7].map(Crash));
    let decision = next_run_at(&mut world, 4);
    world.assert_sound();
    assert_eq!(decision, None);
}
