use std::path::PathBuf;

use anyhow::{Result, ensure};
use quiet_mesh_core::{Catalog, MAX_STATIONS};
use quiet_mesh_scenario::Scenario;
use rayon::prelude::*;

use super::pooled::within;
use super::{Common, Playing, Runs};
use crate::judge::judge;
use crate::output::Output;
use crate::side::{Side, ensure_comparable};
use crate::store::Order;
use crate::suite::{Case, Meshes, Outcome, Suite, Table};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Which set
    suite: Suite,
    /// The stations in each generated mesh
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = within(32, MAX_STATIONS))]
    stations: usize,
    /// Use these scenarios, which run east from x = 0 and share their class and posts
    #[arg(long, num_args = 3, value_names = ["CANYON", "OTHER", "LADDER"], conflicts_with = "stations")]
    meshes: Option<Vec<PathBuf>>,
    /// Run only the audits with these names
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    only: Vec<String>,
    #[command(flatten)]
    runs: Runs,
    #[command(flatten)]
    playing: Playing,
    #[command(flatten)]
    common: Common,
}

impl Args {
    pub(super) fn run(self, catalog: &Catalog) -> Result<bool> {
        let cases = self.cases(catalog)?;
        let output = Output::claim(&self.common.out)?;
        let pages = cases
            .iter()
            .map(|case| Output::claim(&self.common.out.join(&case.name)));
        let pages: Vec<Output> = pages.collect::<Result<_>>()?;
        let mut sides: Vec<&Side> = cases.iter().flat_map(|case| &case.sides).collect();
        sides.sort_by_key(|side| side.identity());
        sides.dedup_by_key(|side| side.identity());
        let order = Order::Runs(self.runs.each());
        let Some(heard) = self
            .common
            .store()?
            .record(&sides, order, self.playing.shard)?
        else {
            return Ok(true);
        };
        let conclude = |(case, page): (&Case, &Output)| {
            let [a, b] = case.sides.each_ref().map(|side| {
                let index = sides.partition_point(|other| other.identity() < side.identity());
                side.recording(heard[index].clone())
            });
            let report = judge([&a, &b], self.runs.train as usize)?;
            page.page(&report, [&a, &b])?;
            Ok(Outcome {
                name: case.name.clone(),
                expected: case.expected,
                report,
            })
        };
        let table = Table {
            cases: cases
                .par_iter()
                .zip(&pages)
                .map(conclude)
                .collect::<Result<_>>()?,
        };
        output.publish(&table, self.common.json)?;
        Ok(table.as_expected())
    }

    fn cases(&self, catalog: &Catalog) -> Result<Vec<Case>> {
        let Playing { with, seed, .. } = &self.playing;
        let meshes = match &self.meshes {
            Some(paths) => Meshes {
                canyon: Scenario::load(&paths[0])?,
                other: Scenario::load(&paths[1])?,
                ladder: Scenario::load(&paths[2])?,
            },
            None => Meshes::generate(self.stations, *seed),
        };
        ensure!(
            !meshes.canyon.posts.is_empty(),
            "the first mesh has no posts"
        );
        let mut cases = self.suite.cases(&meshes, with, *seed, catalog)?;
        let names: Vec<&str> = cases.iter().map(|case| case.name.as_str()).collect();
        for name in &self.only {
            ensure!(
                names.contains(&name.as_str()),
                "no audit is called {name:?}: try {}",
                names.join(", ")
            );
        }
        cases.retain(|case| self.only.is_empty() || self.only.contains(&case.name));
        for Case { sides: [a, b], .. } in &mut cases {
            b.stand_apart_from(a);
            ensure_comparable(a, b)?;
        }
        Ok(cases)
    }
}
