//! A whole fleet that starts twice from the same disks, under the same clock.

use std::collections::HashSet;
use std::sync::Arc;

use quiet_mesh_core::{Census, Run};
use quiet_mesh_scenario::generate;
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::player::setup;
use quiet_mesh_sim::{Probe, Sim};

#[derive(Default)]
struct Frames(HashSet<Vec<u8>>);

impl Probe for Frames {
    fn frame(&mut self, _: Run, _: Reception<'_>, frame: &mut [u8]) {
        self.0.insert(frame.to_vec());
    }
}

/// The simulator's salts follow from the number of restarts before.
fn frames_after(restarts: usize) -> HashSet<Vec<u8>> {
    // With so many stations, frames of entries have no room to spare.
    let scenario = generate::basin(800, 1);
    let mut sim = Sim::new(&setup(&scenario, Arc::new(Census), 1).unwrap());
    for id in scenario.rovers().repeat(restarts) {
        sim.restart(id).unwrap();
    }
    let mut frames = Frames::default();
    (0..8).for_each(|_| sim.step(&mut frames));
    frames.0
}

#[test]
fn no_frame_of_the_first_start_is_sent_again() {
    let first = frames_after(1);
    assert!(first.len() > 5_000);
    assert_eq!(first.intersection(&frames_after(2)).count(), 0);
    assert!(first == frames_after(1), "the control: the same salts");
}
