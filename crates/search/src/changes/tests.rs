//! A change, a break and a heal on a long fence, as its stations and its posts see them.

use quiet_mesh_core::{Run, StationId};

use super::operator::Change;
use super::world::World;
use super::{RUNS_TO_MEET, hand_over};
use crate::meshes;

const ROVERS: StationId = 6;

/// The west third of a fence is cut off while the rest commits a new timetable. The station that is given that
/// is the easternmost rover or relay. Returns the tap, and the runs that the fence takes to meet after the heal.
fn break_and_heal(length_m: f64, rovers_on: &[StationId], is_via_rover: bool) -> (Vec<u64>, Run) {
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
    // The heal comes just after a search, so that the next is as far off as it can be.
    (0..6).for_each(|_| world.play_period(|_| {}));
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
    assert!(short > 0 && long <= short + 1, "{short} and {long} runs");
}
