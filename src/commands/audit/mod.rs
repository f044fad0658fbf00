//! `audit`: what listening posts learn.

mod generated;
mod output;
mod scenarios;
mod thief;

use std::process::ExitCode;

use anyhow::Result;
use clap::builder::RangedU64ValueParser;
use quiet_mesh_audit::{Conditions, RunCounts};
use quiet_mesh_core::Catalog;

/// Test what listening posts learn of one mesh, or whether they can tell two apart
///
/// Exits 0 when the posts are shown to stay within promise 4, and 1 when they are not.
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true, after_help = Conditions::help())]
pub struct Audit {
    #[command(subcommand)]
    other: Option<Other>,
    #[command(flatten)]
    meshes: Option<scenarios::Meshes>,
    #[command(flatten)]
    playing: Playing,
    #[command(flatten)]
    runs: Runs,
}

#[derive(Debug, clap::Subcommand)]
enum Other {
    /// Tell two meshes apart from taps that `cluster` or `simulate` recorded
    Taps(scenarios::Taps),
    /// Tell many pairs of generated meshes apart, for each deployment of posts
    #[command(after_help = Conditions::help())]
    Pairs(generated::Pairs),
    /// Pool many runs of generated meshes, and look for chokepoints, crashes, density and depth
    #[command(after_help = Conditions::help(), visible_alias = "chokepoints")]
    Pooled(generated::Pooled),
    /// Steal a relay, and guess tallies, sums, coordinators, orders and places with all that it holds
    Thief(thief::Thief),
}

#[derive(Debug, clap::Args)]
struct Playing {
    /// A condition for every mesh (see below)
    #[arg(long, value_name = "KEY=VALUE")]
    with: Vec<String>,
    /// The seed that every run's keys, faults and moves derive from
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, clap::Args)]
struct Runs {
    /// Runs of each mesh to train on [default: 500]
    #[arg(long, value_name = "RUNS", value_parser = count(2))]
    train: Option<usize>,
    /// Fresh runs of each mesh to score [default: 500; for two given meshes 1000, and up to 16000 while
    /// that decides nothing]
    #[arg(long, value_name = "RUNS", value_parser = count(1))]
    test: Option<usize>,
}

impl Runs {
    /// One pair needs more runs for a pass than the median of many does.
    fn counts(self, is_one_pair: bool) -> RunCounts {
        let usual = if is_one_pair { 1000 } else { 500 };
        RunCounts::new(self.train.unwrap_or(500), self.test.unwrap_or(usual))
    }
}

fn count(least: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(least..=100_000)
}

impl Audit {
    pub fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        let kept = match self.other {
            Some(Other::Taps(taps)) => taps.run(catalog)?,
            Some(Other::Pairs(pairs)) => pairs.run(catalog)?,
            Some(Other::Pooled(pooled)) => pooled.run(catalog)?,
            Some(Other::Thief(thief)) => thief.run(catalog)?,
            None => {
                let meshes = self.meshes.expect("clap requires them");
                meshes.run(&self.playing, self.runs, catalog)?
            }
        };
        Ok(ExitCode::from(u8::from(!kept)))
    }
}
