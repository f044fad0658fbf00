//! A cut that heals while the rest of the mesh begins to vote.

use std::sync::Arc;

use quiet_mesh_core::{Census, Role};
use quiet_mesh_scenario::generate;
use quiet_mesh_sim::Sim;
use quiet_mesh_sim::player::setup;
use rayon::prelude::*;

const STATIONS: usize = 400;
const CUT_OFF: usize = 80;
/// The cut heals at each of so many moments, up to the acceptors' turn.
const STEPS: u64 = 23;

/// The members of the run, if all that were never cut off commit it.
fn members_if_healed_at(step: u64) -> Option<usize> {
    let scenario = generate::canyon(STATIONS, 1).scenario;
    let ids = scenario.west_to_east(Role::Rover);
    let (end, rest) = ids.split_at(CUT_OFF);
    let mut sim = Sim::new(&setup(&scenario, Arc::new(Census), step).unwrap());
    let timing = sim.fleet().timing().clone();
    sim.medium().set_cuts(&[end.to_vec()]);
    for _ in 0..timing.backup_slot * step / STEPS / timing.block_slots {
        sim.step(&mut ());
    }
    sim.medium().set_cuts(&[]);
    let run = sim.play_run(&mut ());
    let excluded = |&id| Some(sim.outcome(id, run).unwrap()?.decision?.excluded.len());
    let excluded: Option<Vec<usize>> = rest.iter().map(excluded).collect();
    Some(STATIONS - excluded?[0])
}

#[test]
fn the_rest_commit_whenever_an_end_of_the_canyon_comes_back() {
    let steps = (1..=STEPS).into_par_iter();
    let mut members: Vec<_> = steps.map(members_if_healed_at).collect();
    members.sort_unstable();
    // No run aborts, and the moments tried span the race between the entries and the vote.
    assert_eq!(members.first(), Some(&Some(STATIONS - CUT_OFF)));
    assert_eq!(members.last(), Some(&Some(STATIONS)));
}
