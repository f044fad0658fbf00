//! A clock that steps, with and without the disk that remembers where it was.

use std::sync::Arc;

use quiet_mesh_core::{Census, Fleet, MAX_RUN_JUMP, MemoryStore, Time};
use quiet_mesh_search::clique;
use quiet_mesh_sim::{Host, Setup};

use crate::{at, frame, play_run, restarted, start};

/// A lone rover at the deadline of run 1.
fn after_two_runs() -> (Setup, Host) {
    let setup = clique(1);
    let mut stations = [start(&setup, 0, 1, 10)];
    play_run(&setup, &mut stations, 0);
    play_run(&setup, &mut stations, 1);
    let [station] = stations;
    (setup, station)
}

#[test]
fn a_step_back_means_silence_until_the_clock_has_caught_up() {
    let (setup, station) = after_two_runs();
    for mut station in [restarted(&setup, &station, 2), station] {
        for earlier in [Time::BeforeFirstRun, at(0, 0), at(1, 0)] {
            assert!(!station.advance(earlier));
        }
        assert!(station.advance(at(2, 0)));
    }
}

#[test]
fn the_runs_that_a_step_forward_skipped_are_never_played() {
    let (setup, mut station) = after_two_runs();
    assert!(!station.advance(at(2 + MAX_RUN_JUMP, 0)));
    assert!(station.advance(at(9, 0)));
    assert!(!station.advance(at(2, 0)));
    station.store = MemoryStore::default();
    assert!(!restarted(&setup, &station, 2).advance(at(2, 0)));
}

#[test]
fn an_old_disk_under_an_old_clock_repeats_no_frame() {
    let (setup, mut station) = after_two_runs();
    station.store = MemoryStore::default();
    let sent = |salt| {
        let mut station = restarted(&setup, &station, salt);
        assert!(!station.advance(at(0, 0)), "the keys of run 0 are gone");
        assert!(station.advance(at(1, 0)));
        frame(&setup, &station, 0)
    };
    assert_ne!(sent(2), sent(3));
}

fn lengthen_the_run(setup: &mut Setup) {
    let (mut class, roles) = (setup.fleet.class().clone(), setup.fleet.roles().to_vec());
    class.laps = Some(2_000);
    setup.fleet = Fleet::new(class, 0, roles, Arc::new(Census)).unwrap();
}

#[test]
fn an_abort_stands_though_an_upgrade_lets_the_station_hear_the_rest_of_the_run() {
    let mut setup = clique(5);
    let mut stations = Vec::from_iter((0..5).map(|id| start(&setup, id, 1, 10)));
    play_run(&setup, &mut stations, 0);
    play_run(&setup, &mut stations[..1], 1);
    lengthen_the_run(&mut setup);
    for station in &mut stations {
        *station = restarted(&setup, station, 2);
    }
    for other in &mut stations[1..] {
        other.advance(at(0, setup.fleet.timing().slots_per_run));
    }
    play_run(&setup, &mut stations, 1);
    assert!(stations[1].decision(1).is_some());
    assert_eq!(stations[0].decision(1), None);
}

#[test]
fn a_saved_outcome_stands_though_an_upgrade_has_made_its_run_longer() {
    let mut setup = clique(5);
    let mut stations = Vec::from_iter((0..5).map(|id| start(&setup, id, 1, 10)));
    play_run(&setup, &mut stations, 0);
    let (committed, old) = (stations[0].outcome(0).unwrap(), setup.fleet.clone());
    assert!(committed.as_ref().unwrap().decision.is_some());
    lengthen_the_run(&mut setup);
    let [old, new] = [old.timing(), setup.fleet.timing()];
    assert!(old.slots_per_run < new.cutoff_slot);
    let told = |station: &Host| {
        let mut station = restarted(&setup, station, 2);
        for slot in [old.slots_per_run, new.cutoff_slot, new.slots_per_run] {
            assert!(station.advance(at(0, slot)));
        }
        let outcome = station.outcome(0).unwrap();
        for slot in [0, new.cutoff_slot, new.slots_per_run] {
            assert!(station.advance(at(1, slot)));
        }
        assert!(station.outcome(1).unwrap().is_some());
        outcome
    };
    assert_eq!(told(&stations[0]), committed);
    stations[0].store = MemoryStore::default();
    assert_eq!(told(&stations[0]), None, "a lost commit is no abort");
    let mut station = restarted(&setup, &stations[0], 3);
    assert!(station.advance(at(0, old.slots_per_run)));
    station.call(|node, _| node.save_orders());
    assert_eq!(told(&station), None, "nor at a second start");
    station.store = station.store.log();
    assert_eq!(told(&station), None, "nor once that store is lost too");
}
