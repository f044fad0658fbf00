use std::ops::Range;

use quiet_mesh_core::{Change, Role, Run, StationId};
use rand::prelude::*;
use rand_distr::LogNormal;

use super::rng;
use crate::FaultKind::{Crash, Pause};
use crate::script::DEFAULT_FIELD;
use crate::{Fault, Scenario, ScriptedInput};

/// Additions to the tallies for every run. They are heavy-tailed: most rovers find a few samples
/// or none, and a few find hundreds, run after run.
pub fn inputs(scenario: &Scenario, seed: u64) -> Vec<ScriptedInput> {
    let rng = &mut rng("inputs", seed);
    let spread = |sigma| LogNormal::new(0.5, sigma).expect("the deviation is finite");
    let rovers = scenario.rovers();
    let yields: Vec<f64> = rovers.iter().map(|_| spread(1.5).sample(rng)).collect();
    let mut inputs = Vec::new();
    for run in 0..scenario.runs {
        for (&station, usual) in rovers.iter().zip(&yields) {
            // The cap keeps a tally within 32 bits however many runs there are.
            let most = u64::from(u32::MAX) / scenario.runs;
            let found = ((usual * spread(0.8).sample(rng)) as u64).min(most) as u32;
            let input = || ScriptedInput::new(run, station, DEFAULT_FIELD, Change::Add(found));
            inputs.extend((found > 0).then(input));
        }
    }
    inputs
}

/// In each of `runs`, a fresh `share` of the rovers and of the relays crash or pause, and are back before it ends.
pub fn faults(scenario: &Scenario, share: f64, runs: Range<Run>, seed: u64) -> Vec<Fault> {
    let rng = &mut rng("faults", seed);
    let groups = [Role::Rover, Role::Relay].map(|role| scenario.ids_of(role));
    let count = |group: &[StationId]| (share * group.len() as f64).round() as usize;
    let mut faults = Vec::new();
    for run in runs {
        let time = |ticks: u64| (run * 10_000 + ticks) as f64 / 10_000.0;
        let struck = groups
            .iter()
            .flat_map(|it| it.choose_multiple(rng, count(it)));
        for station in struck.copied().collect::<Vec<_>>() {
            let start = rng.random_range(1..9_000);
            let kind = if rng.random_bool(0.5) { Crash } else { Pause };
            faults.push(Fault {
                at: time(start),
                until: Some(time(rng.random_range(start + 1..10_000))),
                kind,
                stations: vec![station],
            });
        }
    }
    faults.sort_by(|a, b| a.at.total_cmp(&b.at));
    faults
}
