use std::io::{IsTerminal, Write, stderr, stdout};
use std::process::ExitCode;

use anyhow::Context;
use clap::value_parser;
use indicatif::ProgressBar;
use quiet_mesh_core::{MAX_STATIONS, MemoryStore};
use quiet_mesh_search::{Drive, Redb, Sweep, Trial};

#[derive(Debug, clap::Args)]
pub struct Search {
    /// How many seeds to play
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u64).range(1..))]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Play this seed alone, and print every step
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "first_seed", "json"])]
    replay: Option<u64>,
    /// The fleet's rovers [default: drawn for each seed, from 1 to 24]
    #[arg(long, value_parser = value_parser!(u16).range(1..=MAX_STATIONS as i64))]
    stations: Option<u16>,
    /// The runs with faults in each history, before the calm ones
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(1..=1000))]
    runs: u64,
    /// Also change the epoch, and retire and reinstate rovers
    #[arg(long)]
    epochs: bool,
    /// Put the rovers in a fence, whose relays fail too
    #[arg(long)]
    cells: bool,
    /// Also keep a state, and send orders, corrections and clears
    #[arg(long)]
    orders: bool,
    /// The stations' stores
    #[arg(long, value_enum, default_value_t = StoreKind::Memory)]
    store: StoreKind,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum StoreKind {
    /// Whole records in memory, whose writes can be slow or fail
    Memory,
    /// The daemon's own, on a disk that also tears writes; slower
    Redb,
}

impl Search {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let passed = match self.store {
            StoreKind::Memory => self.play::<MemoryStore>()?,
            StoreKind::Redb => self.play::<Redb>()?,
        };
        Ok(ExitCode::from(u8::from(!passed)))
    }

    fn play<D: Drive>(&self) -> anyhow::Result<bool> {
        let trial = Trial {
            seed: self.replay.unwrap_or(self.first_seed),
            stations: self.stations.map(usize::from),
            runs: self.runs,
            epochs: self.epochs,
            cells: self.cells,
            orders: self.orders,
            trace: self.replay.is_some(),
        };
        if trial.trace {
            return replay::<D>(trial);
        }
        let end = (self.first_seed.checked_add(self.seeds))
            .context("`--first-seed` plus `--seeds` is past the last seed")?;
        let bar = ProgressBar::new(self.seeds);
        let tenth = self.seeds.div_ceil(10);
        let sweep = Sweep::of::<D>(trial, self.first_seed..end, || {
            bar.inc(1);
            let done = bar.position();
            if done.is_multiple_of(tenth) && !stderr().is_terminal() {
                eprintln!("{done} of {} seeds", self.seeds);
            }
        });
        bar.finish_and_clear();
        if self.json {
            writeln!(stdout(), "{}", serde_json::to_string_pretty(&sweep)?)?;
        } else {
            writeln!(stdout(), "{sweep}")?;
        }
        if let Some(seed) = sweep.failures.values().map(|it| it.first_seed).min() {
            eprintln!("to replay: {}", self.replay_command(seed));
        }
        Ok(sweep.passed())
    }

    fn replay_command(&self, seed: u64) -> String {
        let stations = self.stations.map(|count| format!(" --stations {count}"));
        let (runs, stations) = (self.runs, stations.unwrap_or_default());
        let store = ["", " --store redb"][usize::from(self.store == StoreKind::Redb)];
        let flags = [
            (self.epochs, " --epochs"),
            (self.cells, " --cells"),
            (self.orders, " --orders"),
        ];
        let flags = String::from_iter(flags.iter().filter(|it| it.0).map(|it| it.1));
        format!("quiet-mesh search --replay {seed} --runs {runs}{stations}{store}{flags}")
    }
}

fn replay<D: Drive>(trial: Trial) -> anyhow::Result<bool> {
    let verdict = trial.play::<D>();
    let failures = verdict.failures();
    let mut out = stdout().lock();
    for line in verdict.trace.iter().chain(&failures) {
        writeln!(out, "{line}")?;
    }
    writeln!(out, "{}", if failures.is_empty() { "PASS" } else { "FAIL" })?;
    Ok(failures.is_empty())
}
