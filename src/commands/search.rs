use std::io::{IsTerminal, Write, stderr, stdout};
use std::process::ExitCode;

use anyhow::Context;
use clap::value_parser;
use indicatif::ProgressBar;
use quiet_mesh_core::MemoryStore;
use quiet_mesh_search::{Drive, Sweep, TornStore, Trial};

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
    #[command(flatten)]
    trial: Trial,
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
            StoreKind::Redb => self.play::<TornStore>()?,
        };
        Ok(ExitCode::from(u8::from(!passed)))
    }

    fn play<D: Drive>(&self) -> anyhow::Result<bool> {
        let mut trial = self.trial;
        if let Some(seed) = self.replay {
            (trial.seed, trial.trace) = (seed, true);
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
        let it = self.trial;
        let stations = it.stations.map(|count| format!(" --stations {count}"));
        let (runs, stations) = (it.runs, stations.unwrap_or_default());
        let store = ["", " --store redb"][usize::from(self.store == StoreKind::Redb)];
        let flags = [
            (it.epochs, " --epochs"),
            (it.changes, " --changes"),
            (it.cells, " --cells"),
            (it.orders, " --orders"),
            (it.own_entries, " --own-entries"),
            (it.machines, " --machines"),
            (it.unassuming, " --unassuming"),
            (it.disks, " --disks"),
            (it.lasting, " --lasting"),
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

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::Search;

    #[test]
    fn the_command_to_replay_a_seed_keeps_every_flag_of_its_trial() {
        let flags = quiet_mesh_search::Trial::augment_args(Command::new("trial"));
        let flags = flags
            .get_arguments()
            .filter(|it| !it.get_action().takes_values());
        let flags = Vec::from_iter(flags.map(|it| format!("--{}", it.get_long().unwrap())));
        let command = Search::augment_args(Command::new("search")).no_binary_name(true);
        let search = Search::from_arg_matches(&command.get_matches_from(&flags)).unwrap();
        let line = search.replay_command(1);
        assert!(
            flags.len() >= 6 && flags.iter().all(|it| line.contains(it)),
            "{line}"
        );
    }
}
