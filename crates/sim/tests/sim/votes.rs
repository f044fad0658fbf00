//! The fixed stations vote, so a fence commits with any number of rovers on.

use quiet_mesh_core::{Catalog, MemoryStore, PhaseKind, Stall, StationId};
use quiet_mesh_sim::{Disk, Sim, player};

use crate::fence::{canyon, counted, decision, fleet, play_until, relays};
use crate::fleets::{order, resolve};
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

/// Guards have few turns in the waves, and every one of them is needed here.
#[test]
fn a_bare_quorum_of_entries_or_of_votes_commits_and_one_fewer_does_not() {
    let scenario = canyon(12, 7_500.0, 1);
    let mut relays = relays(&scenario);
    relays.sort_by_key(|&id| (scenario.stations[usize::from(id)].colour.is_some(), id % 2));
    for (phase, stall) in [
        (PhaseKind::Silence, Stall::TooFewRelays),
        (PhaseKind::Spread, Stall::TooFewVotes),
    ] {
        for (short, stall) in [(0, None), (1, Some(stall))] {
            let mut sim = fleet(&scenario);
            impair(&mut sim, &scenario, |_, _| 0.1);
            sim.play_run(&mut ());
            play_until(&mut sim, phase);
            // These stay on the air, and pass on what the others say.
            for &id in &relays[sim.fleet().quorum() - short..] {
                sim[id].disk = Disk::new(u32::MAX, None);
            }
            sim.play_run(&mut ());
            let stalls = relays
                .iter()
                .map(|&id| sim[id].node.status().last_run.unwrap().stall);
            assert_eq!(Vec::from_iter(stalls), vec![stall; relays.len()]);
        }
    }
}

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
            assert!(here.iter().all(|it| report.heard.contains(it)));
            assert!(
                served(&scenario, &[part, &relays[west..east]].concat())
                    .iter()
                    .all(|it| !report.heard.contains(it))
            );
        }
        let report = sim[part[5]].node.status().last_run.unwrap();
        assert!(report.rovers_heard >= Some(here.len()));
        assert_eq!(report.heard, [0; 0], "a relay reads no id");
    }
}

#[test]
fn a_camp_whose_relays_have_restarted_needs_no_rover_s_blobs() {
    let mut scenario = canyon(40, 1_000.0, 40);
    let algorithm = resolve(Catalog::default(), "census orders");
    scenario.class.fit(&*algorithm);
    let mut sim = Sim::new(&player::setup(&scenario, algorithm, 1).unwrap());
    // Half of the rovers miss the newest snapshot, and two runs then abort.
    sim.play_run(&mut ());
    sim.medium().set_cuts(&[(0..20).collect()]);
    sim.play_run(&mut ());
    relays(&scenario).iter().for_each(|&id| sim.crash(id));
    (0..2).for_each(|_| _ = sim.play_run(&mut ()));
    (relays(&scenario).iter()).for_each(|&id| sim.restart(id).unwrap());
    sim.medium().set_cuts(&[]);
    // Every cell grants its blobs to the one with an order, which then dies.
    sim.order(3, order("go", None, 16)).unwrap();
    play_until(&mut sim, PhaseKind::Blobs);
    sim.crash(3);
    let run = sim.play_run(&mut ());
    let count = |id| Some(decision(&sim, id, run)?.result["count"].take());
    assert!((0..40).all(|id| id == 3 || count(id) == Some(40.into())));
}

#[test]
fn a_long_fence_that_has_lost_every_disk_recovers_from_its_rovers_at_once() {
    let scenario = canyon(800, 30_000.0, 1);
    let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
    counted(&mut sim, &rovers);
    for id in relays(&scenario) {
        sim[id].store = MemoryStore::default();
        sim.restart(id).unwrap();
    }
    assert_eq!(counted(&mut sim, &rovers).result["follows"], 0);
}
