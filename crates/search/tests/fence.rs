//! No run on the fence waits on one station, and none needs what a relay remembers.

use quiet_mesh_core::{Change, PhaseKind, Run, StationId};
use quiet_mesh_search::Action::{self, *};
use quiet_mesh_search::{World, fenced, refit};

const ROVERS: StationId = 12;

fn world(parked: usize, turnaround_slots: u64) -> World {
    let mut setup = fenced(ROVERS.into(), parked, 1000.0, turnaround_slots);
    setup.fleet = refit(&setup.fleet, 0, setup.fleet.roles().to_vec(), true).unwrap();
    let mut world = World::new(&setup);
    (0..ROVERS).for_each(|id| world.act(Offer(id, Change::Add(1 << id))));
    assert!(world.play_calm_run());
    world
}

/// Plays a run, and returns the rovers that did not commit it.
fn aborting(world: &mut World) -> Vec<StationId> {
    let run = world.play_run();
    let outcome = |id| world.sim().outcome(id, run).unwrap();
    Vec::from_iter((0..ROVERS).filter(|&id| outcome(id).is_none_or(|it| it.decision.is_none())))
}

#[test]
fn the_others_commit_while_any_one_station_is_dead_deaf_or_mute() {
    let ailments: [fn(StationId) -> Action; 3] =
        [Crash, |id| Deafen(vec![id]), |id| Mute(vec![id])];
    for (parked, turnaround_slots) in [(0, 1), (2, 3)] {
        let mut world = world(parked, turnaround_slots);
        for station in world.stations() {
            for ailment in ailments.map(|it| it(station)) {
                world.act(ailment.clone());
                let mut others = aborting(&mut world);
                others.retain(|&id| id != station);
                assert_eq!(others, [0; 0], "{ailment:?}");
                world.heal();
            }
        }
        world.assert_sound();
    }
}

#[test]
fn a_run_commits_whenever_its_root_dies() {
    let mut world = world(0, 1);
    let root = world.relays()[0];
    for block in 0..world.sim().fleet().timing().blocks_per_run() {
        (0..block).for_each(|_| world.step());
        world.act(Crash(root));
        assert_eq!(aborting(&mut world), [0; 0], "before block {block}");
        world.heal();
        assert!(world.play_calm_run());
    }
    world.assert_sound();
}

/// On a shorter one, every acceptor hears each cell's entries from its listener.
fn long_fence() -> World {
    let mut world = World::new(&fenced(ROVERS.into(), 0, 4000.0, 1));
    assert!(world.play_calm_run());
    world
}

/// Plays a run in which the `relays` are deaf in each gather and pool, and returns it. They hear the watch and the
/// summons between those, or they would not be bound to a list and could not draft at all.
fn miss_the_gather(world: &mut World, relays: &[StationId]) -> Run {
    let timing = world.sim().fleet().timing().clone();
    let (run, _) = world.sim().next_block();
    let mut slot = 0;
    while let Some(block) = timing.block_at(slot) {
        let is_missed = matches!(block.kind, PhaseKind::Gather | PhaseKind::Pool);
        world.act(Deafen(if is_missed {
            relays.to_vec()
        } else {
            Vec::new()
        }));
        slot = block.first_slot + block.slots;
        world.play_to(slot);
    }
    run
}

#[test]
fn an_acceptor_that_has_missed_the_entries_is_not_the_proposer() {
    let mut world = long_fence();
    for relay in world.relays().to_vec() {
        let run = miss_the_gather(&mut world, &[relay]);
        let decision = world.sim()[0].decision(run);
        assert_eq!(decision.map(|it| it.excluded), Some(vec![]), "{relay}");
    }
    world.assert_sound();
}

#[test]
fn a_run_commits_whichever_relays_at_the_centre_have_lost_the_snapshot() {
    let mut world = world(0, 1);
    let relays = world.relays().to_vec();
    for restarted in 1..1 << 7 {
        for (_, &relay) in (0..7).zip(&relays).filter(|it| restarted >> it.0 & 1 == 1) {
            world.act_all([Crash(relay), Start(relay)]);
        }
        assert_eq!(aborting(&mut world), [0; 0], "{restarted:b}");
    }
    world.assert_sound();
}

/// A seed of the search once played this, and no longer does.
#[test]
fn a_run_commits_whichever_relay_at_the_centre_alone_has_saved_the_last() {
    let mut world = long_fence();
    let full = quiet_mesh_sim::Disk::new(0, Some(quiet_mesh_sim::WriteFault::Lost));
    let centre = world.relays()[..9].to_vec();
    for holder in centre.clone() {
        let others = || centre.iter().copied().filter(|&it| it != holder);
        world.act_all(others().map(|id| Disk(id, full)));
        assert_eq!(aborting(&mut world), [0; 0]);
        world.act_all(others().map(Crash));
        world.heal();
        assert_eq!(aborting(&mut world), [0; 0], "{holder}");
    }
    world.assert_sound();
}

#[test]
fn rovers_are_members_at_once_however_often_the_whole_fleet_has_lost_power_in_mid_run() {
    let mut world = world(0, 1);
    let timing = world.sim().fleet().timing().clone();
    let start_of = |kind| {
        (0..)
            .find(|&it| timing.block_at(it).unwrap().kind == kind)
            .unwrap()
    };
    // The first of these runs counts each rover, and none hears that.
    let cuts = [PhaseKind::Spread]
        .into_iter()
        .chain([PhaseKind::Gather; 6]);
    world.act_all((0..ROVERS).flat_map(|id| [Crash(id), Start(id)]));
    for kind in cuts {
        world.play_to(start_of(kind));
        world.act_all((0..ROVERS).map(Crash));
        if kind == PhaseKind::Gather {
            world.act_all(world.relays().to_vec().into_iter().map(Crash));
        }
        world.play_run();
        world.heal();
    }
    let run = world.play_run();
    assert_eq!(world.sim()[0].decision(run).unwrap().excluded, [0; 0]);
    world.assert_sound();
}

#[test]
fn a_fleet_that_is_mostly_parked_has_room_for_its_widest_tallies() {
    let mut world: World = World::new(&fenced(130, 100, 12_000.0, 1));
    let wide = |id| (u32::from(id) + 1).wrapping_mul(2_654_435_761);
    (0..130).for_each(|id| world.act(Offer(id, Change::Add(wide(id)))));
    assert!(world.play_calm_run());
}

/// The search seldom finds this, since any rover that has heard the run shows the relays their loss.
#[test]
fn a_run_that_one_rover_has_heard_outlasts_every_relay_while_that_rover_is_off() {
    for (fall, goes_on) in [(Crash as fn(_) -> _, true), (Wipe, false)] {
        let mut world = world(0, 1);
        world.act_all((1..ROVERS).map(Crash));
        world.act(Offer(0, Change::Add(1 << ROVERS)));
        assert!(!aborting(&mut world).contains(&0));
        world.act(Crash(0));
        for relay in world.relays().to_vec() {
            world.act_all([fall(relay), Start(relay)]);
        }
        world.act_all((1..ROVERS).map(Start));
        for _ in 0..3 {
            assert_eq!(!aborting(&mut world).contains(&1), goes_on);
        }
        world.heal();
        assert!((0..3).any(|_| world.play_calm_run()));
        world.assert_sound();
    }
}

/// Nor does it find this, since the gather nearly always brings the newest snapshot.
#[test]
fn acceptors_that_have_missed_a_run_and_then_the_gather_do_not_undo_that_run() {
    let mut world = long_fence();
    // If fewer lack the run, one that holds it proposes.
    let centre = world.relays()[..20].to_vec();
    let full = quiet_mesh_sim::Disk::new(0, Some(quiet_mesh_sim::WriteFault::Lost));
    world.act_all((0..ROVERS).map(|id| Offer(id, Change::Add(1 << id))));
    world.act_all(centre.iter().map(|&id| Disk(id, full)));
    assert_eq!(aborting(&mut world), [0; 0]);
    world.act_all(centre.iter().copied().map(Crash));
    world.heal();
    world.act_all((0..ROVERS).map(Crash));
    miss_the_gather(&mut world, &centre);
    world.act(Start(0));
    assert!((0..3).any(|_| !aborting(&mut world).contains(&0)));
    world.assert_sound();
}
