//! Measures how many laps a run needs on the meshes that are hardest for a class.
//!
//! `cargo run --release -p quiet-mesh-sim --example laps -- --help`

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::Parser;
use fixedbitset::FixedBitSet;
use quiet_mesh_air::Delivery;
use quiet_mesh_check::joined_to_quorum;
use quiet_mesh_core::{
    Agreement, Carrier, Census, Change, Event, Fleet, Input, Node, Plan, Run, ScheduleKind, Slot,
    Status, Time, insecure_secret,
};
use quiet_mesh_scenario::generate::{self, Joint};
use quiet_mesh_scenario::{Fault, FaultKind, Scenario};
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
    /// Give every station a priority, and a tally of this many bits. By default most are under 30.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=32))]
    bits: Option<u32>,
    /// Play the faults of this run of the scenario's folder instead.
    #[arg(long)]
    faults_of_run: Option<f64>,
    /// The run's length, in place of the class's.
    #[arg(long)]
    laps: Option<u64>,
    /// Provision planned places.
    #[arg(long)]
    planned: bool,
    /// The share of stations that are down throughout.
    #[arg(long, default_value_t = 0.0)]
    dead: f64,
    /// Restart the whole fleet first, so that every entry is flagged.
    #[arg(long)]
    cold: bool,
    #[arg(long)]
    phased: bool,
    #[arg(long)]
    plain: bool,
    #[arg(long)]
    aloha: bool,
    /// Print each run's progress.
    #[arg(long)]
    trace: bool,
}

/// One run, over the stations that no fault touched and that are joined to a quorum of such.
struct Sample {
    /// The lap by which 99% of them knew of a quorum and held its table.
    decided_lap: Option<u64>,
    floor_laps: f64,
    committed: f64,
    members: f64,
}

/// Floods one bit from every station over the frames that are heard, which no protocol can beat.
/// It also skips the rest of a run once everybody has decided.
struct Floor {
    reached_by: Vec<FixedBitSet>,
    last_news: Slot,
    finished: bool,
}

impl Floor {
    fn new(stations: usize) -> Self {
        let own = |id| {
            let mut bits = FixedBitSet::with_capacity(stations);
            bits.insert(id);
            bits
        };
        Floor {
            reached_by: (0..stations).map(own).collect(),
            last_news: 0,
            finished: false,
        }
    }
}

impl Probe for Floor {
    fn plans(&mut self, block: Block<'_>) {
        if self.finished {
            block.plans.fill(Plan::default());
        }
    }

    fn frame(&mut self, _: Run, delivery: Delivery<'_>, _: &mut [u8]) {
        for &listener in delivery.listeners {
            let pair = [delivery.speaker, listener].map(usize::from);
            if let Ok([speaker, listener]) = self.reached_by.get_disjoint_mut(pair)
                && !speaker.is_subset(listener)
            {
                listener.union_with(speaker);
                self.last_news = delivery.slot;
            }
        }
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    println!(
        "mesh        air s   laps  floor | decided: median  p90   p99  worst | runs at 99%  commits  members"
    );
    for name in &options.meshes {
        let timing = *fleet(&scenario(&options, name, 0)?)?.timing();
        let play = |seed| play(&options, &scenario(&options, name, seed)?, seed);
        let mut samples = (0..options.runs)
            .into_par_iter()
            .filter_map(|seed| play(seed).transpose())
            .collect::<Result<Vec<_>>>()?;
        if samples.is_empty() {
            println!("{name}: no run left a quorum joined");
            continue;
        }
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
            "{:<11} {:>5.0} {:>6} {:>6.0} | {:>15} {:>4} {:>5} {:>6} | {:>10.1}% {:>7.2}% {:>7.2}%",
            name.rsplit('/').next().unwrap_or(name),
            timing.air_seconds(),
            timing.slots_per_run / timing.lap_slots,
            mean(|sample| sample.floor_laps) / 100.0,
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
    class.laps = options.laps;
    class.agreement = if options.phased {
        Agreement::Phased
    } else {
        Agreement::Wave
    };
    if options.plain {
        class.carrier = Carrier::Plain;
    }
    if options.aloha {
        class.schedule = ScheduleKind::Aloha;
    }
    if options.planned {
        scenario.set_places(Some(generate::places(&scenario, 20.0, seed)));
    }
    scenario.runs = 1;
    scenario.inputs = generate::inputs(&scenario, seed);
    scenario.faults = match options.faults_of_run {
        None => generate::faults(&scenario, options.faults, 0..1, seed),
        Some(run) => (scenario.faults.into_iter())
            .filter(|fault| fault.at.floor() == run)
            .map(|fault| Fault {
                at: fault.at - run,
                until: fault.until.map(|until| until - run),
                ..fault
            })
            .collect(),
    };
    for mut fault in generate::faults(&scenario, options.dead, 0..1, !seed) {
        (fault.at, fault.until) = (0.0, None);
        scenario.faults.push(fault);
    }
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

fn play(options: &Options, scenario: &Scenario, seed: u64) -> Result<Option<Sample>> {
    let fleet = fleet(scenario)?;
    let timing = *fleet.timing();
    let mut sim = Sim::new(&Setup {
        fleet,
        mesh: scenario.mesh(),
        placement: scenario.placement(&insecure_secret(seed)),
        seed,
    });
    let mut sound = scenario.rovers();
    for &id in &sound {
        if options.cold {
            sim.restart(id)?;
        }
        if let Some(bits) = options.bits {
            sim.submit(id, 0, &Input::add(1 << (bits - 1)));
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
    let hearers = (0..).zip(scenario.mesh().hearers());
    let links = hearers.flat_map(|(a, row)| row.into_iter().map(move |b| (a, b)));
    let sound = joined_to_quorum(scenario.rovers().len(), &sound, links);
    if sound.is_empty() {
        return Ok(None);
    }
    let mut decided_lap = None;
    let mut floor = Floor::new(timing.stations);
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
        sim.step(&mut floor);
        let statuses = sound
            .iter()
            .filter_map(|&id| sim.node(id).map(Node::status));
        let statuses: Vec<Status> = statuses.collect();
        let decided = statuses.iter().filter(|status| status.decided).count();
        floor.finished |= decided == sound.len();
        if options.trace && block % 8 == 0 && !floor.finished {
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
    Ok(Some(Sample {
        decided_lap,
        floor_laps: floor.last_news as f64 / timing.lap_slots as f64,
        committed: decisions.len() as f64 / sound.len() as f64,
        members: 1.0 - excluded as f64 / sound.len() as f64,
    }))
}
