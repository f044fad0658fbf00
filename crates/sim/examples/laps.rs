//! Measures how many laps a run needs on the meshes that are hardest for a class.
//!
//! `cargo run --release -p quiet-mesh-sim --example laps -- --help`

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::Parser;
use quiet_mesh_core::{
    Agreement, Census, Change, Event, Fleet, Input, Node, Plan, ScheduleKind, Status, Time,
};
use quiet_mesh_scenario::generate::{self, Joint};
use quiet_mesh_scenario::{FaultKind, Scenario};
use quiet_mesh_sim::{Block, Probe, Setup, Sim};
use rayon::prelude::*;

#[derive(Parser)]
struct Options {
    /// `canyon`, `ladder`, `basin`, `SIZExLINKS` for a chain of cliques joined by so many links,
    /// `SIZEs` for one joined through shared stations, or a scenario's folder.
    #[arg(required = true)]
    meshes: Vec<String>,
    #[arg(long, default_value_t = 800)]
    stations: usize,
    /// The class's `max_diameter`. By default, half the stations.
    #[arg(long)]
    hops: Option<usize>,
    #[arg(long, default_value_t = 4)]
    min_cut: usize,
    /// Runs of each mesh, each on a new mesh with new keys.
    #[arg(long, default_value_t = 8)]
    runs: u64,
    /// The share of stations that crash or pause in each run.
    #[arg(long, default_value_t = 0.0)]
    faults: f64,
    /// Give every station the widest input, in place of heavy-tailed tallies.
    #[arg(long)]
    wide: bool,
    /// Restart the whole fleet first, so that every entry is flagged.
    #[arg(long)]
    cold: bool,
    #[arg(long)]
    phased: bool,
    #[arg(long)]
    aloha: bool,
    /// Print each run's progress.
    #[arg(long)]
    trace: bool,
}

/// One run, over the stations that no fault touched.
struct Sample {
    /// The lap by which 99% of them knew of a quorum and held its table.
    decided_lap: Option<u64>,
    committed: f64,
    members: f64,
}

/// Skips the rest of a run once everybody has decided.
struct Silence(bool);

impl Probe for Silence {
    fn plans(&mut self, block: Block<'_>) {
        if self.0 {
            block.plans.fill(Plan::default());
        }
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    println!(
        "mesh        air s   laps | decided by lap: median  p90   p99  worst | runs at 99%  commits  members"
    );
    for name in &options.meshes {
        let timing = *fleet(&scenario(&options, name, 0)?)?.timing();
        let play = |seed| play(&options, &scenario(&options, name, seed)?, seed);
        let mut samples = (0..options.runs)
            .into_par_iter()
            .map(play)
            .collect::<Result<Vec<_>>>()?;
        samples.sort_by_key(|sample| sample.decided_lap.unwrap_or(u64::MAX));
        let lap = |share: f64| {
            let sample = &samples[((samples.len() - 1) as f64 * share).round() as usize];
            sample
                .decided_lap
                .map_or("-".to_owned(), |lap| lap.to_string())
        };
        let mean = |of: fn(&Sample) -> f64| {
            100.0 * samples.iter().map(of).sum::<f64>() / samples.len() as f64
        };
        println!(
            "{:<11} {:>5.0} {:>6} | {:>22} {:>4} {:>5} {:>6} | {:>10.1}% {:>7.2}% {:>7.2}%",
            name.rsplit('/').next().unwrap_or(name),
            timing.air_seconds(),
            timing.slots_per_run / timing.lap_slots,
            lap(0.5),
            lap(0.9),
            lap(0.99),
            lap(1.0),
            mean(|sample| f64::from(sample.committed.min(sample.members) >= 0.99)),
            mean(|sample| sample.committed),
            mean(|sample| sample.members),
        );
    }
    Ok(())
}

fn scenario(options: &Options, name: &str, seed: u64) -> Result<Scenario> {
    let stations = options.stations;
    let number = |text: &str| {
        text.parse()
            .with_context(|| format!("unknown mesh `{name}`"))
    };
    let mut scenario = match name {
        "canyon" => generate::canyon(stations, seed).scenario,
        "ladder" => generate::ladder(stations, seed),
        "basin" => generate::basin(stations, seed),
        folder if folder.contains('/') => Scenario::load(folder)?,
        _ => match (name.split_once('x'), name.strip_suffix('s')) {
            (Some((size, links)), _) => {
                generate::cliques(stations, number(size)?, Joint::Links(number(links)?), seed)
            }
            (_, Some(size)) => {
                generate::cliques(stations, number(size)?, Joint::SharedStation, seed)
            }
            _ => bail!("unknown mesh `{name}`"),
        },
    };
    scenario.class = generate::class(scenario.stations.len());
    let class = &mut scenario.class;
    class.max_diameter = options.hops.unwrap_or(class.max_diameter);
    class.min_cut = options.min_cut;
    class.agreement = if options.phased {
        Agreement::Phased
    } else {
        Agreement::Wave
    };
    if options.aloha {
        class.schedule = ScheduleKind::Aloha;
    }
    scenario.runs = 1;
    scenario.inputs = generate::inputs(&scenario, seed);
    scenario.faults = generate::faults(&scenario, options.faults, 0..1, seed);
    Ok(scenario)
}

fn fleet(scenario: &Scenario) -> Result<Arc<Fleet>> {
    Ok(Fleet::new(
        scenario.class.clone(),
        0,
        scenario.roles(),
        Arc::new(Census),
    )?)
}

fn play(options: &Options, scenario: &Scenario, seed: u64) -> Result<Sample> {
    let fleet = fleet(scenario)?;
    let timing = *fleet.timing();
    let mut sim = Sim::new(&Setup {
        fleet,
        mesh: scenario.mesh(),
        placement: None,
        seed,
    });
    let mut sound = scenario.rovers();
    for &id in &sound {
        if options.cold {
            sim.restart(id)?;
        }
        if options.wide {
            sim.submit(id, 0, &Input::add(1 << 31));
            let priority = Input {
                field: "priority".to_owned(),
                change: Change::Set(100),
                key: None,
            };
            sim.submit(id, 0, &priority);
        }
    }
    for input in &scenario.inputs {
        if let quiet_mesh_scenario::Change::Add(amount) = input.change {
            sim.submit(input.station, 0, &Input::add(amount));
        }
    }
    sound.retain(|id| {
        scenario
            .faults
            .iter()
            .all(|fault| !fault.stations.contains(id))
    });
    let mut decided_lap = None;
    let mut finished = Silence(false);
    for block in 0..timing.blocks_per_run() {
        let is_now = |time: f64| (time * timing.blocks_per_run() as f64) as u64 == block;
        for fault in &scenario.faults {
            for &id in &fault.stations {
                let is_crash = fault.kind == FaultKind::Crash;
                match (is_now(fault.at), is_crash) {
                    (true, true) => sim.crash(id),
                    (true, false) => sim.pause(id),
                    (false, _) => {}
                }
                match (fault.until.is_some_and(is_now), is_crash) {
                    (true, true) => sim.restart(id)?,
                    (true, false) => sim.resume(id),
                    (false, _) => {}
                }
            }
        }
        sim.step(&mut finished);
        let statuses = sound
            .iter()
            .filter_map(|&id| sim.node(id).map(Node::status));
        let statuses: Vec<Status> = statuses.collect();
        let decided = statuses.iter().filter(|status| status.decided).count();
        finished.0 |= decided == sound.len();
        if options.trace && block % 8 == 0 && !finished.0 {
            let mut entries: Vec<usize> = statuses.iter().map(|status| status.entries).collect();
            entries.sort_unstable();
            println!(
                "seed {seed} lap {}: entries {:?}, {} voted, at most {} votes known, {decided} decided",
                (block + 1) * timing.block_slots / timing.lap_slots,
                [0, 1, 2, 3, 4].map(|quarter| entries[(entries.len() - 1) * quarter / 4]),
                statuses.iter().filter(|status| status.voted).count(),
                statuses
                    .iter()
                    .map(|status| status.votes)
                    .max()
                    .unwrap_or(0),
            );
        }
        if let (None, Time::At { slot, .. }) = (decided_lap, sim.time())
            && 100 * decided >= 99 * sound.len()
        {
            decided_lap = Some(slot / timing.lap_slots);
        }
    }
    let decisions: Vec<_> = (sim.take_events().into_iter())
        .filter_map(|(id, event)| match event {
            Event::Outcome(outcome) if sound.contains(&id) => outcome.decision,
            _ => None,
        })
        .collect();
    assert!(decisions.iter().all(|decision| *decision == decisions[0]));
    let excluded = decisions
        .first()
        .filter(|_| !options.cold)
        .map_or(0, |decision| {
            sound
                .iter()
                .filter(|id| decision.excluded.contains(id))
                .count()
        });
    Ok(Sample {
        decided_lap,
        committed: decisions.len() as f64 / sound.len() as f64,
        members: 1.0 - excluded as f64 / sound.len() as f64,
    })
}
