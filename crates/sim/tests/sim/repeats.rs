//! What a whole fleet sends when it is played twice.

use std::collections::HashSet;
use std::sync::Arc;

use quiet_mesh_core::Census;
use quiet_mesh_scenario::generate;
use quiet_mesh_sim::player::setup;
use quiet_mesh_sim::{Sim, on_frames};

/// The simulator's salts follow from the number of restarts before.
fn frames_after(restarts: usize) -> HashSet<Vec<u8>> {
    // With so many stations, frames of entries have no room to spare.
    let scenario = generate::basin(800, 1);
    let mut sim = Sim::new(&setup(&scenario, Arc::new(Census), 1).unwrap());
    for id in scenario.rovers().repeat(restarts) {
        sim.restart(id).unwrap();
    }
    let mut frames = HashSet::new();
    for _ in 0..8 {
        sim.step(&mut on_frames(|_, frame| _ = frames.insert(frame.to_vec())));
    }
    frames
}

#[test]
fn no_frame_of_the_first_start_is_sent_again() {
    let first = frames_after(1);
    assert!(first.len() > 5_000);
    assert_eq!(first.intersection(&frames_after(2)).count(), 0);
    assert!(first == frames_after(1), "the control: the same salts");
}

#[test]
fn a_large_fleet_sends_the_same_frames_on_one_thread_and_on_many() {
    let scenario = generate::fenced_canyon(1_850, 30_000.0, 1);
    assert!(scenario.stations.len() >= 2_000, "too few to use threads");
    let play = || {
        let mut sim = Sim::new(&setup(&scenario, Arc::new(Census), 1).unwrap());
        let mut frames = blake3::Hasher::new();
        sim.play_run(&mut on_frames(|_, frame| _ = frames.update(frame)));
        assert!(sim.outcome(0, 0).unwrap().unwrap().decision.is_some());
        frames.finalize()
    };
    // On a pool's thread, the simulator uses no other.
    assert_eq!(play(), rayon::scope(|_| play()));
}
