use anyhow::{Result, ensure};
use clap::builder::RangedU64ValueParser;
use quiet_mesh_core::{Catalog, MAX_STATIONS};

use super::{Common, Playing};
use crate::judge::Verdict;
use crate::output::Output;
use crate::pooled::{self, LEAST_WORLDS, Recipe};

use crate::side::Side;
use crate::store::Order;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The stations in each generated mesh
    #[arg(long, value_name = "N", default_value_t = 800, value_parser = within(100, MAX_STATIONS))]
    stations: usize,
    /// The meshes to generate: a third to train on, and the rest to score
    #[arg(long, value_name = "N", default_value_t = 24, value_parser = within(LEAST_WORLDS, 1000))]
    worlds: usize,
    /// How many runs are pooled. Each size is a multiple of the first
    #[arg(long, value_name = "RUNS", default_value = "300,3000", value_delimiter = ',', value_parser = within(1, 100_000))]
    pools: Vec<usize>,

    #[command(flatten)]
    playing: Playing,
    #[command(flatten)]
    common: Common,
}

pub(super) fn within(least: usize, most: usize) -> RangedU64ValueParser<usize> {
    (least as u64..=most as u64).into()
}

impl Args {
    pub(super) fn run(self, catalog: &Catalog) -> Result<bool> {
        let runs = self.pools[0];
        ensure!(
            self.pools.iter().all(|size| size.is_multiple_of(runs)),
            "each size in --pools must be a multiple of the first"
        );
        let recipe = Recipe {
            stations: self.stations,

            settings: &self.playing.with,
            seed: self.playing.seed,
            catalog,
        };
        let worlds = pooled::worlds(&recipe, self.worlds)?;
        let output = Output::claim(&self.common.out)?;
        let sides: Vec<&Side> = worlds.iter().map(|world| &world.side).collect();
        let count = self.pools.iter().max().unwrap_or(&runs) / runs;
        let order = Order::Sums { count, runs };
        let Some(sums) = self
            .common
            .store()?
            .record(&sides, order, self.playing.shard)?
        else {
            return Ok(true);
        };
        let report = pooled::judge(&worlds, &sums, &self.pools)?;
        output.publish(&report, self.common.json)?;
        Ok(report.verdict == Verdict::Pass)
    }
}
