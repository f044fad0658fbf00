//! The fixed stations vote, so a fence commits with any number of rovers on.

use quiet_mesh_core::{MemoryStore, PhaseKind, Role, Stall, StationId};
use quiet_mesh_sim::{Disk, Sim};

use crate::fence::{canyon, counted, decision, fleet, play_until, relays};
use crate::roots::{central, impair, served};

/// Plays a run, and returns how many of the `relays` see it decided.
fn decided(sim: &mut Sim, relays: &[StationId]) -> usize {
    let run = sim.play_run(&mut ());
    let reports = relays
        .iter()
        .filter_map(|&id| sim.node(id)?.status().last_run);
    reports
        .filter(|it| it.run == run && it.stall.is_none())
        .count()
}

#[test]
fn a_fence_counts_any_number_of_rovers() {
    let scenario = canyon(800, 30_000.0, 1);
    let (mut sim, rovers, relays) = (fleet(&scenario), scenario.rovers(), relays(&scenario));
    for on in [800, 30, 1, 0, 1, 800] {
        rovers.iter().for_each(|&id| sim.resume(id));
        rovers[on..].iter().for_each(|&id| sim.pause(id));
        match on {
            0 => assert_eq!(decided(&mut sim, &relays), relays.len()),
            _ => _ = counted(&mut sim, &rovers[..on]),
        }
    }
}

/// Guards have few turns in the waves, and each of these needs every one.
#[test]
fn a_bare_quorum_of_entries_or_of_votes_commits_and_one_fewer_does_not() {
    let scenario = canyon(12, 7_500.0, 1);
    let mut relays = relays(&scenario);
    relays.sort_by_key(|&id| (scenario.stations[usize::from(id)].colour.is_some(), id % 2));
    for (phase, spare) in [
        (PhaseKind::Silence, 0),
        (PhaseKind::Silence, 1),
        (PhaseKind::Spread, 0),
        (PhaseKind::Spread, 1),
    ] {
        let mut sim = fleet(&scenario);
        impair(&mut sim, &scenario, |_, _| 0.1);
        sim.play_run(&mut ());
        play_until(&mut sim, phase);
        for &id in &relays[sim.fleet().quorum() - 1 + spare..] {
            match phase {
                // It started in the run, so it makes no entry, and still passes the others on.
                PhaseKind::Silence => {
                    sim.restart(id).unwrap();
                }
                _ => sim[id].disk = Disk::new(u32::MAX, None),
            }
        }
        assert_eq!(
            decided(&mut sim, &relays),
            spare * relays.len(),
            "{phase:?}"
        );
    }
}

/// The relays in the middle keep their seniority, and miss one proposal or lose their disks.
#[test]
fn acceptors_that_lack_the_newest_snapshot_get_it_from_relays_in_the_same_run() {
    for (rovers, length_m) in [(60, 2_000.0), (800, 30_000.0)] {
        let scenario = canyon(rovers, length_m, 1);
        let (mut sim, rovers, relays) = (fleet(&scenario), scenario.rovers(), relays(&scenario));
        let centre = &central(&scenario)[..relays.len() / 3];
        for are_rovers_on in [false, true] {
            counted(&mut sim, &rovers);
            for &id in centre {
                sim.crash(id);
                sim[id].store = MemoryStore::default();
                sim.restart(id).unwrap();
            }
            if are_rovers_on {
                counted(&mut sim, &rovers);
            } else {
                rovers.iter().for_each(|&id| sim.pause(id));
                assert_eq!(decided(&mut sim, &relays), relays.len());
                rovers.iter().for_each(|&id| sim.resume(id));
            }
        }
    }
}

#[test]
fn each_part_with_no_quorum_tells_its_rovers_who_was_heard_there() {
    let scenario = canyon(90, 12_000.0, 1);
    let (mut sim, relays) = (fleet(&scenario), relays(&scenario));
    counted(&mut sim, &scenario.rovers());
    let (west, east) = (relays.len() * 2 / 5, relays.len() * 3 / 5);
    relays[west..east].iter().for_each(|&id| sim.crash(id));
    let run = sim.play_run(&mut ());
    for (part, down) in [
        (&relays[..west], &relays[west..]),
        (&relays[east..], &relays[..east]),
    ] {
        let here = served(&scenario, down);
        assert!(here.len() > 20);
        for &id in &here {
            let report = sim[id].node.status().last_run.unwrap();
            assert_eq!(
                (decision(&sim, id, run), report.stall),
                (None, Some(Stall::TooFewRelays))
            );
            assert_eq!(report.relays_heard, Some(part.len()));
            assert_eq!(report.relays_needed, sim.fleet().quorum());
            assert_eq!(report.heard, here);
        }
        let report = sim[part[5]].node.status().last_run.unwrap();
        assert_eq!(
            (report.rovers_heard, report.heard),
            (Some(here.len()), vec![]),
            "a relay reads no id"
        );
    }
    assert!(
        scenario
            .ids_of(Role::Rover)
            .iter()
            .all(|&id| decision(&sim, id, run).is_none())
    );
}
