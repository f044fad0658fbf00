use anyhow::Result;
use quiet_mesh_core::{self as core, Fleet, Placement, insecure_secret};
use quiet_mesh_scenario::{Change, FaultKind};
use quiet_mesh_sim::{Probe, Setup, Sim};

use crate::side::{Side, Trial};

/// Plays a trial's inputs and faults, and returns whether any station committed.
pub fn play(side: &Side, trial: &Trial, probe: &mut impl Probe) -> Result<bool> {
    let scenario = &trial.scenario;
    let fleet = Fleet::new(
        scenario.class.clone(),
        0,
        scenario.roles(),
        side.algorithm.clone(),
    )?;
    let blocks = fleet.timing().blocks_per_run();
    let placement = scenario.places.clone().map(|places| {
        let secret = insecure_secret(side.placement_seed);
        Placement::new(places, scenario.range_m, scenario.drift_m, &secret)
    });
    let mut sim = Sim::new(&Setup {
        fleet,
        mesh: scenario.mesh(),
        placement,
        seed: trial.seed,
    });
    for input in &scenario.inputs {
        let change = match input.change {
            Change::Add(amount) => core::Change::Add(amount),
            Change::Set(value) => core::Change::Set(value),
        };
        let (field, key) = (input.field.clone(), None);
        sim.submit(input.station, 0, &core::Input { field, change, key });
    }
    let block_of = |time: f64| (time * blocks as f64) as u64;
    for block in 0..blocks {
        let mut cuts = Vec::new();
        for fault in &scenario.faults {
            let (start, end) = (block_of(fault.at), fault.until.map_or(blocks, block_of));
            if fault.kind == FaultKind::Cut && (start..end).contains(&block) {
                cuts.push(fault.stations.clone());
            }
            for &id in &fault.stations {
                match fault.kind {
                    FaultKind::Cut => {}
                    FaultKind::Pause if block == end => sim.resume(id),
                    FaultKind::Pause if block == start => sim.pause(id),
                    _ if block == end => sim.restart(id)?,
                    _ if block == start => sim.crash(id),
                    _ => {}
                }
            }
        }
        sim.medium().set_cuts(&cuts);
        sim.step(probe);
    }
    let committed = |id| {
        sim.outcome(id, 0)
            .is_ok_and(|it| it.is_some_and(|it| it.decision.is_some()))
    };
    Ok(scenario.rovers().into_iter().any(committed))
}
