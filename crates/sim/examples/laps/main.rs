//! Measures how much of a run the meshes of a class need, and how many commits they make.
//!
//! `cargo run --release -p quiet-mesh-sim --example laps -- --help`

mod play;
mod scenarios;
mod watch;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use quiet_mesh_check::Share;
use quiet_mesh_core::{Slot, Timing};
use rayon::prelude::*;

use self::play::{Sample, play};
use self::scenarios::scenario;
use self::watch::STAGES;

#[derive(Parser)]
struct Options {
    /// `canyon`, `branched`, `wide`, `hairpins`, `long`, `pass` or `ladder`, which have a ground; `basin`; `SIZExLINKS`
    /// for a chain of cliques joined by so many links, or `SIZEs` for one joined through shared
    /// stations; or a scenario's folder, with its own runs, inputs and faults.
    #[arg(required = true)]
    meshes: Vec<String>,
    #[arg(long, default_value_t = 800)]
    stations: usize,
    /// By default `apertures` with a ground, and `one-speaker` without.
    #[arg(long)]
    schedule: Option<Schedule>,
    /// Fleets of each kind, each with a new mesh and new keys.
    #[arg(long, default_value_t = 8)]
    fleets: u64,
    /// The runs of each fleet.
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// The seed of the first fleet. Each later one takes the next.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The share of rovers that crash or pause in each run, for up to a whole run, as with `simulate --chaos`.
    #[arg(long)]
    chaos: Option<f64>,
    /// Have every rover drive up to so many metres before each run but the first.
    #[arg(long)]
    drive: Option<f64>,
    /// Give every rover a priority, and a tally of this many bits. By default most are under 30.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=32))]
    bits: Option<u32>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Schedule {
    Apertures,
    OneSpeaker,
    Aloha,
}

fn main() -> Result<()> {
    let options = Options::parse();
    println!("Times are seconds of air: the median, the 90th percentile and the worst.");
    for name in &options.meshes {
        let timing = Timing::of(&scenario(&options, name, 0)?.class);
        let samples = (options.seed..options.seed + options.fleets)
            .into_par_iter()
            .map(|seed| play(&options, scenario(&options, name, seed)?, seed))
            .collect::<Result<Vec<_>>>()?;
        println!("{name}: {}", summary(&options, &timing, &samples));
    }
    Ok(())
}

fn summary(options: &Options, timing: &Timing, samples: &[Sample]) -> String {
    let seconds = |slot: Slot| format!("{:.1}", timing.ns_at(slot) as f64 / 1e9);
    let spread = |mut slots: Vec<Option<Slot>>| {
        slots.sort_by_key(|slot| slot.unwrap_or(Slot::MAX));
        let at = |percent: usize| slots[(slots.len() - 1) * percent / 100];
        [50, 90, 100]
            .map(|it| at(it).map_or("never".to_owned(), seconds))
            .join(" ")
    };
    let runs = || samples.iter().flat_map(|sample| &sample.runs);
    let (mut shares, mut short) = ([Share::default(); 4], Vec::new());
    for (seed, Sample { progress, .. }) in (options.seed..).zip(samples) {
        let owed = [progress.commits, progress.members];
        let any_link = progress.with_long_links.as_ref();
        let any_link = any_link.map_or(owed, |it| [it.commits, it.members]);
        for (sum, &share) in shares.iter_mut().zip([owed, any_link].as_flattened()) {
            *sum += share;
        }
        short.extend(progress.short_runs.iter().map(|_| seed));
    }
    let [commits, members, any_commits, any_members] = shares.map(|share| match share.owed {
        0 => "-".to_owned(),
        owed => format!("{:.2}%", 100.0 * share.done as f64 / owed as f64),
    });
    let floors: Vec<_> = samples.iter().map(|sample| sample.floor).collect();
    let stages = STAGES.iter().enumerate().map(|(stage, name)| {
        let [first, most] =
            [0, 99].map(|percent| spread(runs().map(|it| it.reached(stage, percent)).collect()));
        format!("\n  {name} at the first {first} | at 99% {most}")
    });
    format!(
        "{} runs of {} | {commits} of {} commits, {members} members (over any link {any_commits}, \
         {any_members}) | under 99%: seeds {short:?}\n  floor {} | gathered {} | proposed at {}{}",
        runs().count(),
        seconds(timing.slots_per_run),
        shares[0].owed,
        floors[0].map_or("-".to_owned(), |_| spread(floors)),
        spread(runs().map(|run| run.gathered(timing.vote_slot)).collect()),
        seconds(timing.vote_slot),
        stages.collect::<String>(),
    )
}
