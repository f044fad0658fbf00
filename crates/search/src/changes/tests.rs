//! Histories that a storm seldom draws, and what posts hear of a change, a break and a heal.

use quiet_mesh_core::chain::Header;
use quiet_mesh_core::change::{RUNS_OF_GRACE, Refusal, Successor};
use quiet_mesh_core::{PhaseKind, Run, StationId};

use super::operator::Change;
use super::world::{Sound, World};
use super::{RUNS_TO_MEET, hand_over};
use crate::meshes;

const ROVERS: StationId = 6;

/// The west third of a fence is cut off while the rest commits a new timetable. The station that is given that
/// is the easternmost rover or relay. Returns the tap, and the runs that the fence takes to meet after the heal.
fn break_and_heal(length_m: f64, rovers_on: &[StationId], is_via_rover: bool) -> (Vec<Sound>, Run) {
    break_for(6, length_m, rovers_on, is_via_rover)
}

/// The same with a heal so many `periods` after the change.
fn break_for(
    periods: Run,
    length_m: f64,
    rovers_on: &[StationId],
    is_via_rover: bool,
) -> (Vec<Sound>, Run) {
    let setup = meshes::fenced(ROVERS.into(), 0, length_m, 1);
    let (mut world, x_m) = (World::new(&setup, false), |id: StationId| {
        setup.mesh.stations[usize::from(id)].x_m
    });
    let (relays, all) = (
        ROVERS..world.stations.len() as StationId,
        0..world.stations.len() as StationId,
    );
    for id in (0..ROVERS).filter(|it| !rovers_on.contains(it)) {
        world.stations[usize::from(id)].host.crash();
    }
    world.play_period(|_| {});
    world
        .medium
        .set_cuts(&[all.filter(|&id| x_m(id) < length_m / 3.0).collect()]);
    world.play_period(|_| {});
    let east = relays.clone().max_by(|&a, &b| x_m(a).total_cmp(&x_m(b)));
    hand_over(
        &mut world,
        if is_via_rover {
            ROVERS - 1
        } else {
            east.unwrap()
        },
        Change::Move,
        0,
        true,
    );
    let epochs = |world: &World| {
        Vec::from_iter(
            relays
                .clone()
                .map(|id| world.stations[usize::from(id)].epoch().fleet.epoch()),
        )
    };
    (0..periods).for_each(|_| world.play_period(|_| {}));
    assert!(epochs(&world).contains(&0));
    world.medium.set_cuts(&[]);
    let healed = world.run;
    while epochs(&world)
        .iter()
        .any(|&it| it != world.begun.len() as u32 - 1)
    {
        assert!(world.run < healed + RUNS_TO_MEET);
        world.play_period(|_| {});
    }
    let runs = world.run - healed;
    world.play_period(|_| {});
    assert_eq!(world.faults, [""; 0]);
    (world.tap, runs)
}

#[test]
fn no_rover_bears_on_what_a_fence_sends_through_a_change_a_break_and_a_heal() {
    let (tap, runs) = break_and_heal(4_000.0, &[0, 1, 2, 3, 4, 5], false);
    assert!(runs > 0);
    for rovers_on in [&[][..], &[0, 1], &[5]] {
        assert_eq!(
            break_and_heal(4_000.0, rovers_on, false).0,
            tap,
            "{rovers_on:?}"
        );
    }
    let [on, off] = [&[5][..], &[]].map(|it| break_and_heal(4_000.0, it, true).0);
    assert_ne!(on, off, "the control: the operator's own rover is off");
}

#[test]
fn a_long_fence_meets_as_soon_as_a_short_one() {
    let [short, long] = [4_000.0, 30_000.0].map(|it| break_and_heal(it, &[], false).1);
    println!("{short} and {long} runs");
    assert!(short > 0 && long <= short + 1, "{short} and {long} runs");
}

/// One run finds the beacon, and one tells the rest.
#[test]
#[should_panic(expected = "runs to meet")]
fn known_issue_a_fence_that_was_broken_for_long_searches_in_the_first_period_after_the_heal() {
    for periods in 8..14 {
        let runs = break_for(periods, 4_000.0, &[], false).1;
        assert!(runs <= 2, "it takes {runs} runs to meet");
    }
}

/// A fence that has played one run, with its relays from the west, and the quorum of them.
fn short_fence() -> (World, Vec<StationId>, usize) {
    let setup = meshes::fenced(2, 0, 1_000.0, 1);
    let mut world = World::new(&setup, false);
    world.play_period(|_| {});
    let x_m = |id: StationId| setup.mesh.stations[usize::from(id)].x_m;
    let mut relays = Vec::from_iter(setup.fleet.link().voters());
    relays.sort_by(|&a, &b| x_m(a).total_cmp(&x_m(b)));
    (world, relays, setup.fleet.quorum())
}

fn last_commit(world: &World, id: StationId) -> Header {
    world.stations[usize::from(id)]
        .host
        .node
        .last_commit()
        .unwrap()
}

/// A `change` shuts out a relay that makes up the quorum: from the start, or once the change has been named. Plays
/// through run 4, and returns a relay that stays and the last that was lost.
fn shut_out_of_a_bare_quorum(
    change: fn(StationId) -> Change,
    is_lost_in_mid_run: bool,
) -> (World, StationId, StationId) {
    let (mut world, relays, quorum) = short_fence();
    let (kill, mut blocks) = (
        |it: &mut World, id: &StationId| it.stations[usize::from(*id)].host.crash(),
        0,
    );
    relays[quorum + usize::from(is_lost_in_mid_run)..]
        .iter()
        .for_each(|id| kill(&mut world, id));
    hand_over(&mut world, relays[0], change(relays[1]), 0, true);
    world.play_period(|_| {});
    let timing = world.stations[0].epoch().fleet.timing().clone();
    world.play_period(|world| {
        if timing.block(blocks).kind == PhaseKind::Spread {
            kill(world, &relays[quorum]);
        }
        blocks += 1;
    });
    (0..2).for_each(|_| world.play_period(|_| {}));
    (world, relays[0], relays[quorum])
}

#[test]
fn a_command_is_named_and_committed_only_by_a_quorum_that_it_keeps() {
    let (theft, replacement): (fn(_) -> _, fn(_) -> _) = (Change::Theft, Change::Replace);
    for (change, is_named) in [(theft, false), (replacement, false), (replacement, true)] {
        let (mut world, via, _) = shut_out_of_a_bare_quorum(change, is_named);
        while world.run < 2 * RUNS_OF_GRACE {
            let last = last_commit(&world, via);
            assert_eq!((last.epoch, last.begins()), (0, None));
            assert_eq!(last.command.is_some(), is_named);
            assert_eq!(last.run + 1, world.run, "no run waits for it");
            world.play_period(|_| {});
        }
        assert_eq!(world.faults, [""; 0]);
    }
}

/// These relays hear just the same if the lost one has voted, and has told the operator of the commit.
#[test]
fn no_run_counts_a_thief_whose_theft_may_have_committed() {
    let (mut world, via, lost) = shut_out_of_a_bare_quorum(Change::Theft, true);
    assert_eq!(last_commit(&world, via).run, 1);
    world.stations[usize::from(lost)].restart();
    (0..3).for_each(|_| world.play_period(|_| {}));
    assert_eq!(last_commit(&world, via).epoch, 1);
    assert_eq!(world.faults, [""; 0]);
}

#[test]
fn no_new_season_or_period_is_deferred_past_its_last_run() {
    let (mut world, relays, _) = short_fence();
    hand_over(&mut world, relays[0], Change::Nothing, 0, true);
    let pending = world.stations[usize::from(relays[0])].changes.pending();
    let plain = pending.unwrap().epoch.clone();
    for (season, rest, through) in [
        (0, 1, Some(Run::MAX)),
        (1, 1, plain.last_run),
        (0, 2, plain.last_run),
    ] {
        let change = Successor {
            season,
            rest,
            ..plain.clone()
        };
        assert_eq!(change.deferred_through((0, 1)), through);
    }
}

#[test]
fn no_relay_that_has_missed_its_announcement_makes_a_change_late() {
    for away in short_fence().1 {
        let (mut world, relays, _) = short_fence();
        world.medium.set_cuts(&[vec![away]]);
        let via = relays[relays.len() / 2 + usize::from(relays[relays.len() / 2] == away)];
        hand_over(&mut world, via, Change::Nothing, 0, true);
        world.play_period(|_| {});
        world.medium.set_cuts(&[]);
        world.play_period(|_| {});
        assert!(last_commit(&world, via).command.is_some(), "relay {away}");
    }
}

#[test]
fn a_change_that_only_one_relay_knows_to_be_committed_outlasts_a_theft_that_comes_next() {
    let (mut world, relays, _) = short_fence();
    let (&witness, others) = relays.split_last().unwrap();
    let first = hand_over(&mut world, relays[0], Change::Nothing, 0, true).unwrap();
    world.play_period(|_| {});
    // The others vote, and lose their power before they have noted the commit.
    let mut disks = Vec::new();
    world.play_period(|world| {
        let station = |id: &StationId| &world.stations[usize::from(*id)];
        if disks.is_empty() && relays.iter().all(|id| station(id).host.node.status().voted) {
            disks.extend(
                others
                    .iter()
                    .map(station)
                    .map(|it| (it.host.clone(), it.identity.clone())),
            );
        }
    });
    assert_eq!(
        world.stations[usize::from(witness)].epoch().serial,
        first.serial
    );
    world.medium.set_cuts(&[vec![witness]]);
    for (host, identity) in disks {
        let station = &mut world.stations[usize::from(host.id)];
        (station.host, station.identity) = (host, identity);
        station.restart();
    }
    let theft = world
        .operator
        .sign(&world.operator.epochs[&0].clone(), (2, 3), Change::Theft(0));
    for &id in others {
        let answer = world.stations[usize::from(id)].hand(&theft, &world.operator);
        assert!(matches!(answer, Ok(Err(Refusal::Outranked(1)))));
    }
    // None enters in the run of its start.
    (0..2).for_each(|_| world.play_period(|_| {}));
    let named = last_commit(&world, others[0]).command;
    assert_eq!(
        named.map(|it| (it.serial, it.since)),
        Some((first.serial, 2))
    );
    assert_eq!(world.faults, [""; 0]);
}

#[test]
fn a_vote_that_is_forced_via_any_station_of_a_remnant_commits_in_the_third_run() {
    let setup = meshes::fenced(6, 0, 1_600.0, 1);
    let fixed = Vec::from_iter(setup.fleet.link().voters());
    let (left, gone) = fixed.split_at(fixed.len() / 2);
    for &via in left {
        let mut world = World::new(&setup, false);
        world.play_period(|_| {});
        (gone.iter()).for_each(|&id| world.stations[usize::from(id)].host.crash());
        (0..2).for_each(|_| world.play_period(|_| {}));
        hand_over(&mut world, via, Change::Force(gone[0]), 0, true);
        (0..3).for_each(|_| world.play_period(|_| {}));
        assert_eq!(last_commit(&world, via).epoch, 1, "via {via}");
    }
}
