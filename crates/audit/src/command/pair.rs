//! One mesh against another.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use quiet_mesh_core::{Catalog, ScheduleKind};
use quiet_mesh_scenario::generate::PostPattern;
use quiet_mesh_scenario::{Scenario, metres, schedule_parser};

use super::{Common, Playing, Runs};
use crate::judge::{Verdict, common_runs, judge};
use crate::output::Output;
use crate::posts::lay_out;
use crate::recording::Recording;
use crate::side::{Side, ensure_comparable};
use crate::store::Order;
use crate::taps;

#[derive(Debug, clap::Args)]
#[group(id = "pair")]
pub struct Args {
    /// The first mesh's scenario folder
    scenario_a: PathBuf,
    /// The second mesh's, of the same class
    scenario_b: PathBuf,
    /// A condition for mesh A alone
    #[arg(long, value_name = "KEY=VALUE")]
    with_a: Vec<String>,
    /// A condition for mesh B alone
    #[arg(long, value_name = "KEY=VALUE")]
    with_b: Vec<String>,
    /// Who transmits when [default: the scenarios' own]
    #[arg(long, value_parser = schedule_parser())]
    schedule: Option<ScheduleKind>,
    /// Replace both meshes' posts with this layout over mesh A
    #[arg(long, value_name = "LAYOUT")]
    posts: Option<PostPattern>,
    /// The posts in that layout [default: one for 16 stations, and at most 50]
    #[arg(long, value_name = "N", requires = "posts", value_parser = clap::value_parser!(u8).range(1..))]
    post_count: Option<u8>,
    /// The distance within a pair, along a chain, or from a cluster's centre
    #[arg(long, value_name = "METRES", requires = "posts", value_parser = metres)]
    post_gap: Option<f64>,
    /// Also write every run's features to features.csv
    #[arg(long)]
    export: bool,
}

impl Args {
    pub(super) fn run(
        self,
        playing: &Playing,
        runs: Runs,
        common: &Common,
        catalog: &Catalog,
    ) -> Result<bool> {
        let mut scenarios = [
            Scenario::open(&self.scenario_a, catalog)?.0,
            Scenario::open(&self.scenario_b, catalog)?.0,
        ];
        if let Some(pattern) = self.posts {
            let (layout, count) = (
                pattern.layout(self.post_gap)?,
                self.post_count.map(usize::from),
            );
            let posts = lay_out(&scenarios[0], layout, count, playing.seed);
            scenarios
                .iter_mut()
                .for_each(|scenario| scenario.posts = posts.clone());
        }
        if let Some(schedule) = self.schedule {
            scenarios
                .iter_mut()
                .for_each(|scenario| scenario.class.schedule = schedule);
        }
        let side = |path: &PathBuf, scenario, own: &[String]| {
            let settings = [&playing.with, own].concat();
            Side::new(
                &path.to_string_lossy(),
                scenario,
                &settings,
                playing.seed,
                catalog,
            )
        };
        let [a, b] = scenarios;
        let a = side(&self.scenario_a, a, &self.with_a)?;
        let mut b = side(&self.scenario_b, b, &self.with_b)?;
        b.stand_apart_from(&a);
        ensure_comparable(&a, &b)?;
        let output = Output::claim(&common.out)?;
        let order = Order::Runs(runs.each());
        let Some(heard) = common.store()?.record(&[&a, &b], order, playing.shard)? else {
            return Ok(true);
        };
        let meshes: Vec<Recording> = [a, b]
            .iter()
            .zip(heard)
            .map(|(side, runs)| side.recording(runs))
            .collect();
        conclude(
            [&meshes[0], &meshes[1]],
            runs.train as usize,
            &output,
            self.export,
            common.json,
        )
    }
}

#[derive(Debug, clap::Args)]
pub struct TapArgs {
    /// The scenario that mesh A's taps were recorded from
    scenario_a: PathBuf,
    /// The scenario that mesh B's taps were recorded from
    scenario_b: PathBuf,
    /// Folders of mesh A's taps, recorded with `--tap csv`, each from a seed of its own
    #[arg(long, value_name = "DIR", num_args = 1..)]
    taps_a: Vec<PathBuf>,
    /// Folders of mesh B's taps
    #[arg(long, value_name = "DIR", num_args = 1..)]
    taps_b: Vec<PathBuf>,
    /// Runs of each mesh to train on; the rest are scored [default: a third, and at most 500]
    #[arg(long, value_name = "RUNS")]
    train: Option<usize>,
    /// Only add the taps' features to the recordings, to be scored with others later
    #[arg(long)]
    record_only: bool,
    /// Also write every run's features to features.csv
    #[arg(long)]
    export: bool,
    #[command(flatten)]
    common: Common,
}

impl TapArgs {
    pub(super) fn run(self, catalog: &Catalog) -> Result<bool> {
        let side = |path: &PathBuf| {
            Side::new(
                &path.to_string_lossy(),
                Scenario::open(path, catalog)?.0,
                &[],
                0,
                catalog,
            )
        };
        let (a, b) = (side(&self.scenario_a)?, side(&self.scenario_b)?);
        ensure_comparable(&a, &b)?;
        let (output, store) = (Output::claim(&self.common.out)?, self.common.store()?);
        let a = a.recording(taps::gather(&store, 'a', &a.scenario, &self.taps_a)?);
        let b = b.recording(taps::gather(&store, 'b', &b.scenario, &self.taps_b)?);
        if self.record_only {
            return Ok(true);
        }
        ensure!(
            !taps::share_a_run(&a.runs, &b.runs),
            "the same tap is given for both meshes; record each with a --seed of its own"
        );
        let train = self.train.unwrap_or((common_runs([&a, &b]) / 3).min(500));
        conclude([&a, &b], train, &output, self.export, self.common.json)
    }
}

fn conclude(
    meshes: [&Recording; 2],
    train: usize,
    output: &Output,
    export: bool,
    json: bool,
) -> Result<bool> {
    let report = judge(meshes, train)?;
    if export {
        output.features(&report, meshes)?;
    }
    let page = output.page(&report, meshes)?;
    output.publish(&report, json)?;
    eprintln!("The full report is {}", page.display());
    Ok(report.verdict == Verdict::Pass)
}
