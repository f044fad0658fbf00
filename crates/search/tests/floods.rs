//! Fates once a station has taken more keys than it holds in memory.

use quiet_mesh_core::{Change, Fate, Run, StationId};
use quiet_mesh_search::Action::{self, *};
use quiet_mesh_search::{World, clique};
use quiet_mesh_sim::{Disk, WriteFault};

const X: StationId = 2;

/// A step of a history. Each `Add` is an offer, numbered in order.
#[derive(Clone, Debug)]
enum Step {
    Add,
    Block,
    Runs(Run),
    Do(Action),
    Restart,
    /// Comes back from the latest backup.
    Restore,
}
use Step::*;

/// Plays `steps` with X cut off, then heals the fleet. Returns a letter for each offer's fate.
fn fates(steps: &[Step]) -> String {
    let mut world: World = World::new(&clique(6));
    world.play_run();
    world.act(Cut(vec![vec![X]]));
    let mut amount = 1;
    for step in steps {
        amount <<= u32::from(matches!(step, Add));
        match step {
            Add => world.act(Offer(X, Change::Add(amount))),
            Block => world.step(),
            Runs(count) => (0..*count).for_each(|_| _ = world.play_run()),
            Do(action) => world.act(action.clone()),
            Restart => world.act_all([Crash(X), Start(X)]),
            Restore => world.act_all([Rollback(X, 0), Start(X)]),
        }
    }
    world.heal();
    assert!((0..3).any(|_| world.play_calm_run()));
    world.act(Flood(X));
    world.act(AskFates);
    let letter = |fate| match fate {
        Some(Fate::Counted { .. }) => 'c',
        Some(Fate::Lost { .. }) => 'l',
        Some(Fate::Unknown { .. }) => 'u',
        Some(Fate::Waiting { .. }) | None => '-',
    };
    let letters = world.fates().into_iter().map(letter).collect();
    assert_eq!(world.finish().failures(), [""; 0], "{steps:?}");
    letters
}

/// Expects the same fates with a flood before any one step, and after the last.
fn with_a_flood_anywhere(steps: &[Step], expected: &str) {
    for place in 0..=steps.len() {
        let mut steps = steps.to_vec();
        steps.insert(place, Do(Flood(X)));
        assert_eq!(fates(&steps), expected, "{steps:?}");
    }
}

#[test]
fn a_sound_disk_counts_every_input_around_a_restart() {
    let steps = [Add, Runs(1), Add, Restart, Add, Runs(1), Add, Runs(2), Add];
    with_a_flood_anywhere(&steps, "ccccc");
}

#[test]
fn a_sound_disk_counts_every_input_through_restarts_within_one_recovery() {
    let lap = [Add, Restart, Add, Do(Flood(X)), Restart, Add, Runs(1), Add];
    let steps = [&lap[..], &lap, &[Runs(3)], &lap, &[Runs(2)], &lap].concat();
    assert_eq!(fates(&steps), "c".repeat(16));
}

#[test]
fn a_sound_disk_counts_every_input_around_a_long_pause() {
    let steps = [Add, Runs(1), Add, Do(Pause(X)), Runs(3), Do(Start(X)), Add];
    with_a_flood_anywhere(&steps, "ccc");
}

#[test]
fn a_rollback_within_a_run_loses_just_what_followed_the_backup() {
    with_a_flood_anywhere(&[Add, Do(Backup(X)), Add, Restore, Add], "clc");
}

#[test]
fn a_rollback_into_a_recovery_loses_just_what_followed_the_backup() {
    let kept = [Add, Restart, Add, Runs(2), Add, Do(Backup(X))];
    let lost = [Add, Runs(2), Add, Runs(1), Add];
    with_a_flood_anywhere(&[&kept[..], &lost, &[Restore, Add]].concat(), "ccclllc");
}

#[test]
fn a_wipe_loses_just_what_came_before_it() {
    let steps = [Add, Runs(2), Add, Do(Wipe(X)), Do(Start(X)), Add];
    with_a_flood_anywhere(&steps, "llc");
}

#[test]
fn a_refused_write_that_a_rollback_brings_back_is_counted() {
    let landing = Disk::new(0, Some(WriteFault::Landed));
    let refused = [Do(Action::Disk(X, landing)), Add, Do(Backup(X)), Runs(1)];
    let taken = [Do(Action::Disk(X, Disk::default())), Restore, Do(Flood(X))];
    assert_eq!(fates(&[&refused[..], &taken].concat()), "c");
}

#[test]
fn a_flood_that_lands_on_a_failing_disk_erases_no_earlier_input() {
    // A slow disk gathers many inputs into one write.
    let landing = Disk::new(1, Some(WriteFault::Landed));
    let taken = [Restart, Runs(3), Add, Do(Flood(X))];
    let refused = [Do(Action::Disk(X, landing)), Block, Do(Flood(X)), Runs(3)];
    let mended = [Do(Action::Disk(X, Disk::default())), Runs(1), Restart];
    assert_eq!(fates(&[&taken[..], &refused, &mended].concat()), "c");
}
