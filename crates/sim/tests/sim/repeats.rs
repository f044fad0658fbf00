//! A whole fleet that starts twice from the same disks, under the same clock.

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
