//! Measures how many laps a run needs on the meshes that are hardest for a class.
//!
//! `cargo run --release -p quiet-mesh-sim --example laps -- --help`

mod floor;
mod play;
mod scenarios;

use anyhow::Result;
use clap::Parser;
use rayon::prelude::*;

use self::play::{Sample, fleet, play};
use self::scenarios::scenario;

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
    /// The seed of the first run. Each later one takes the next.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The share of stations that crash or pause in each run.
    #[arg(long, default_value_t = 0.0)]
    faults: f64,
    /// Faults last up to a run, as with `cluster --chaos`, and the run before has them too.
    #[arg(long)]
    lasting: bool,
    /// Cut off one end for part of the run.
    #[arg(long)]
    cut: bool,
    /// Give every station a priority, and a tally of this many bits. By default most are under 30.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=32))]
    bits: Option<u32>,
    /// Start from the tallies of so many earlier runs.
    #[arg(long, default_value_t = 0)]
    earlier_runs: u64,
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
    /// Print each run's progress. It suits `--runs 1`.
    #[arg(long)]
    trace: bool,
}

fn main() -> Result<()> {
    let options = Options::parse();
    println!(
        "mesh        air s   laps  floor | decided: median  p90   p99  worst | runs at 99%  commits  members"
    );
    for name in &options.meshes {
        let timing = *fleet(&scenario(&options, name, 0)?)?.timing();
        let play = |seed| play(&options, &scenario(&options, name, seed)?, seed);
        let mut samples = (options.seed..options.seed + options.runs)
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
