use anyhow::Result;
use quiet_mesh_cluster::time_of;
use quiet_mesh_core::{Input, MemoryStore, StationId, insecure_secret};
use quiet_mesh_scenario::{Change, Fault, FaultKind};
use quiet_mesh_sim::{Power, Probe, Setup, Sim};

use crate::conditions::Secret;
use crate::side::{Side, Trial};

/// Plays a trial's inputs and faults, and returns whether any station committed.
pub fn play(side: &Side, trial: &Trial, probe: &mut impl Probe) -> Result<bool> {
    let scenario = &trial.scenario;
    let mut setup = Setup {
        mesh: scenario.mesh(),
        seed: trial.seed,
        ..side.setup.clone()
    };
    if side.conditions.secret == Secret::Fresh {
        setup.placement = scenario.placement(&insecure_secret(!trial.seed));
    }
    let mut sim = Sim::new(&setup);
    for input in &scenario.inputs {
        let change = match input.change {
            Change::Add(amount) => quiet_mesh_core::Change::Add(amount),
            Change::Set(value) => quiet_mesh_core::Change::Set(value),
        };
        let (field, key) = (input.field.clone(), None);
        sim.submit(input.station, 0, &Input { field, change, key });
    }
    let timing = *sim.fleet().timing();
    let mut before: Vec<&Fault> = Vec::new();
    for _ in 0..timing.blocks_per_run() {
        let now = sim.time();
        let holds = |fault: &&Fault| {
            let start = time_of(fault.at, &timing);
            now == start || now > start && fault.until.is_none_or(|end| now < time_of(end, &timing))
        };
        let faults: Vec<&Fault> = scenario.faults.iter().filter(holds).collect();
        if faults != before {
            let touched = before
                .iter()
                .chain(&faults)
                .filter(|fault| fault.kind != FaultKind::Cut);
            impose(&mut sim, touched.flat_map(|fault| &fault.stations), &faults)?;
        }
        before = faults;
        sim.step(probe);
    }
    for rover in scenario.rovers() {
        if sim
            .outcome(rover, 0)?
            .is_some_and(|outcome| outcome.decision.is_some())
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Puts the air and `stations` under these faults and no others.
fn impose<'a>(
    sim: &mut Sim,
    stations: impl Iterator<Item = &'a StationId>,
    faults: &[&Fault],
) -> Result<()> {
    let cuts = faults.iter().filter(|fault| fault.kind == FaultKind::Cut);
    sim.medium()
        .set_cuts(&cuts.map(|cut| cut.stations.clone()).collect::<Vec<_>>());
    for &id in stations {
        let suffers = |kind| {
            faults
                .iter()
                .any(|it| it.kind == kind && it.stations.contains(&id))
        };
        // In a fleet's first run, an older store is an empty one.
        let loses_store = suffers(FaultKind::Wipe) || suffers(FaultKind::Rollback);
        if loses_store || suffers(FaultKind::Crash) {
            sim.crash(id);
            if loses_store {
                *sim.store_mut(id) = MemoryStore::default();
            }
            continue;
        }
        if sim.node(id).is_none() {
            sim.restart(id)?;
        }
        match (suffers(FaultKind::Pause), sim.power(id)) {
            (true, _) => sim.pause(id),
            (false, Power::Paused) => sim.resume(id),
            (false, _) => {}
        }
    }
    Ok(())
}
