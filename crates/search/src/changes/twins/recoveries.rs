//! Every relay loses its store while a change is under way. Only a rover can bring the snapshot back.

use quiet_mesh_core::{MemoryStore, PhaseKind, Run, StationId};

use super::super::hand_over;
use super::super::operator::Change;
use super::super::world::World;
use super::difference;
use crate::meshes;

const ROVERS: StationId = 3;

/// A run, and the first block of a phase in it.
type Moment = (Run, PhaseKind);

/// Plays six runs. The rovers go off with the loss, unless they `stay`.
fn play(change: Change, signed: Moment, lost: Moment, stay: bool) -> World {
    let mut world = World::new(&meshes::fenced(ROVERS.into(), 0, 1_000.0, 1), false);
    for _ in 0..6 {
        world.play_parts(|world, _, block| {
            let now = (block.in_phase == 0).then_some((world.run, block.kind));
            for station in world.stations.iter_mut().filter(|_| now == Some(lost)) {
                if station.host.id >= ROVERS {
                    station.host.store = MemoryStore::default();
                    station.restart();
                } else if !stay {
                    station.host.crash();
                }
            }
            if now == Some(signed) {
                hand_over(world, ROVERS, change, 0, true).unwrap();
            }
        });
    }
    world
}

#[track_caller]
fn assert_hidden(signed: Moment, lost: Moment) -> World {
    let [with, without] = [true, false].map(|stay| play(Change::Move, signed, lost, stay));
    let commits = [&with, &without].map(|it| it.decisions.contains_key(&5));
    assert_eq!(commits, [true, false], "only rovers end the wait");
    assert_eq!(difference(&with.tap, &without.tap), None, "posts hear them");
    with
}

/// The proposal of run 2 names the change.
const SIGNED: Moment = (0, PhaseKind::Delivery);

#[test]
fn a_change_that_has_waited_for_a_recovery_never_begins_and_the_next_one_does() {
    use PhaseKind::{Delivery, Gather, Silence};
    for lost in [(1, Silence), (1, Delivery), (2, Gather)] {
        let mut world = assert_hidden(SIGNED, lost);
        let next = hand_over(&mut world, ROVERS, Change::Move, 0, true).unwrap();
        (0..3).for_each(|_| world.play_period(|_| {}));
        assert_eq!(world.begun, [0, next.serial].into());
    }
}

/// With no rover nothing has committed since the backup, so that would make every disk sound.
#[test]
fn nor_does_a_backup_that_is_put_back_after_the_loss_show_whether_a_rover_has_come() {
    let [with, without] = [true, false].map(|stay| {
        let mut world = World::new(&meshes::fenced(ROVERS.into(), 0, 1_000.0, 1), false);
        world.play_period(|_| {});
        let backups = Vec::from_iter(world.stations.iter().map(|it| it.host.store.clone()));
        hand_over(&mut world, ROVERS, Change::Move, 3, true).unwrap();
        ((0..ROVERS).filter(|_| !stay)).for_each(|id| world.stations[usize::from(id)].host.crash());
        for stores in [vec![MemoryStore::default(); backups.len()], backups] {
            for (station, store) in world.stations.iter_mut().zip(stores).skip(ROVERS.into()) {
                station.host.store = store;
                station.restart();
            }
            (0..4).for_each(|_| world.play_period(|_| {}));
        }
        world.tap
    });
    assert_eq!(difference(&with, &without), None);
}

#[test]
fn a_theft_does_begin() {
    let world = play(Change::Theft(1), SIGNED, (1, PhaseKind::Delivery), true);
    assert_eq!(world.begun.len(), 2);
}

/// Rovers have the proposal that names it, and the marks show that it got no vote.
#[test]
fn nor_does_one_that_was_named_begin_if_the_stores_were_lost_before_the_vote() {
    let mut world = World::new(&meshes::fenced(ROVERS.into(), 0, 1_000.0, 1), false);
    world.play_period(|_| {});
    hand_over(&mut world, ROVERS, Change::Move, 0, true).unwrap();
    world.play_period(|_| {});
    let relays = usize::from(ROVERS)..;
    let marks = Vec::from_iter(world.stations.iter().map(|it| it.host.mark.clone()));
    // No save of that run reaches a disk.
    world.play_parts(|world, _, block| {
        let is_late = block.kind == PhaseKind::Spread;
        (world.stations[relays.clone()].iter_mut())
            .for_each(|it| it.host.disk.delay_blocks |= u32::from(is_late));
    });
    assert!(world.stations[0].changes.named().is_some());
    for (station, mark) in world.stations.iter_mut().zip(marks).skip(ROVERS.into()) {
        assert_eq!(station.host.mark, mark);
        (station.host.store, station.host.disk) = Default::default();
        station.restart();
    }
    (0..4).for_each(|_| world.play_period(|_| {}));
    assert!(world.decisions.contains_key(&6));
    assert_eq!(world.begun.len(), 1);
}

/// Some relay may have heard that it committed, and have begun it.
#[test]
#[should_panic(expected = "posts hear them")]
fn known_issue_a_loss_between_the_vote_for_a_change_and_its_commit_shows_no_rover() {
    assert_hidden(SIGNED, (2, PhaseKind::Count));
}

/// To the operator the last run has committed, and to the voters the change was signed after the recovery.
#[test]
#[should_panic(expected = "posts hear them")]
fn known_issue_a_change_that_is_signed_during_the_recovery_s_run_shows_no_rover() {
    assert_hidden((1, PhaseKind::Gather), (0, PhaseKind::Delivery));
}

/// It restarts as the run begins, so it is no member, and with no other rover the run is idle.
#[test]
fn the_operator_s_rover_sees_a_run_commit_whether_or_not_another_is_on() {
    for on in [1, ROVERS] {
        let mut world = World::new(&meshes::fenced(ROVERS.into(), 0, 1_000.0, 1), false);
        (on..ROVERS).for_each(|id| world.stations[usize::from(id)].host.crash());
        world.play_period(|_| {});
        world.stations[0].restart();
        world.play_period(|_| {});
        let last = world.stations[0].host.node.last_commit();
        assert_eq!(last.map(|it| it.run), Some(1), "{on}");
    }
}

/// The recovery ends in the run that brings the change, long before it is due.
#[test]
#[should_panic(expected = "posts hear them")]
fn known_issue_a_change_that_is_put_off_and_has_yet_to_spread_shows_no_rover() {
    let [with, without] = [true, false].map(|stay| {
        let mut world = World::new(&meshes::fenced(ROVERS.into(), 0, 1_000.0, 1), false);
        world.play_period(|_| {});
        hand_over(&mut world, ROVERS, Change::Move, 3, true).unwrap();
        let deadline = world.stations[0].host.node.time().unwrap();
        for station in &mut world.stations {
            if station.host.id >= ROVERS {
                station.host.store = MemoryStore::default();
                station.restart();
                station.host.advance(deadline);
            } else if !stay {
                station.host.crash();
            }
        }
        (0..7).for_each(|_| world.play_period(|_| {}));
        world.tap
    });
    assert_eq!(difference(&with, &without), None, "posts hear them");
}
